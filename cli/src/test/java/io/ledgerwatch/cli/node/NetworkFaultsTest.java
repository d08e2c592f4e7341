package io.ledgerwatch.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NetworkFaultsTest {
  @ParameterizedTest
  @CsvSource({
    "bridge, 3, 1",
    "bridge, 5, 4 0 1",
    "ring, 3, ''",
    "ring, 4, 0",
    "ring, 5, 4 0",
    "ring, 7, 5 6"
  })
  void aPartialIsolationLeavesTheNextMemberOrANeighbouringMajority(
      String shape, int members, String cutOff) {
    Effect effect =
        new Effect(Action.ISOLATE, "isolate", shape, Duration.ZERO, null, Effect.TIMEOUT);
    List<String> group = IntStream.range(0, members).mapToObj(String::valueOf).toList();

    assertThat(String.join(" ", effect.cutsOff("2", group))).isEqualTo(cutOff);
  }

  @Test
  void isolatedMembersReachTheHarnessAndNeitherEachOtherNorTheManager() {
    Plan plan =
        PlanFile.quick().set("faults=[{at='1s', action='isolate', target='store-standby'}]").plan();
    List<NetworkFault> cut =
        NetworkFault.of(
                plan.faults().get(0).effect(), List.of("commit-1", "commit-2"), Topology.of(plan))
            .toList();
    List<NetworkFault> cuts = NetworkFault.parse(NetworkFault.format(cut));
    List<String> all =
        List.of(
            "commit-1",
            "commit-2",
            "commit-3",
            NetworkFault.MANAGER,
            "worker-1",
            "auditor-1",
            "gateway-1");
    assertThat(all)
        .filteredOn(node -> NetworkFault.drops(cuts, "commit-1", node))
        .isEqualTo(all.subList(1, 4));
    assertThat(all)
        .filteredOn(node -> NetworkFault.drops(cuts, node, "commit-1"))
        .isEqualTo(all.subList(1, 4));
  }

  @Test
  void aCutDropsBothWaysButNotWithinItOrToALauncher(@TempDir Path dir) throws IOException {
    RunFolder folder = new RunFolder(dir);
    Files.createDirectories(folder.state());
    RunFolder.replace(
        folder.cuts(), NetworkFault.format(List.of(NetworkFault.around(List.of("a", "b")))));
    Set<String> nodes = Set.of("a", "b", "c", "d");
    NetworkFaults inside = new NetworkFaults(folder, "a", nodes);
    NetworkFaults outside = new NetworkFaults(folder, "c", nodes);

    assertThat(List.of("b", "c", "launcher"))
        .filteredOn(inside::allows)
        .containsOnly("b", "launcher");
    assertThat(List.of("a", "d")).filteredOn(outside::allows).containsOnly("d");

    RunFolder.replace(folder.cuts(), NetworkFault.format(List.of()));
    inside.refresh();
    assertThat(inside.allows("c")).isTrue();
  }

  @Test
  void aOneWayCutDropsOneDirectionAndADelayDropsNothing(@TempDir Path dir) throws IOException {
    RunFolder folder = new RunFolder(dir);
    Files.createDirectories(folder.state());
    List<NetworkFault> cuts =
        List.of(
            new NetworkFault(List.of("a"), Effect.INBOUND, 0),
            new NetworkFault(List.of("c"), Effect.NETWORK, 70));
    RunFolder.replace(folder.cuts(), NetworkFault.format(cuts));
    NetworkFaults a = new NetworkFaults(folder, "a", Set.of("a", "b", "c"));
    NetworkFaults b = new NetworkFaults(folder, "b", Set.of("a", "b", "c"));

    assertThat(List.of(a.allows("b"), b.hears("a"), b.allows("c"), b.hears("c")))
        .containsOnly(true);
    assertThat(List.of(a.hears("b"), b.allows("a"))).containsOnly(false);
    assertThat(List.of(b.delayMillis("c"), b.delayMillis("a"))).containsExactly(70L, 0L);
  }
}
