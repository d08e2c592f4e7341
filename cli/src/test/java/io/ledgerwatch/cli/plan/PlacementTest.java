package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.launch.Preflight;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static PlanFile fleetOf(int hosts) {
    String names =
        IntStream.range(0, hosts).mapToObj(i -> "'h" + i + "'").collect(Collectors.joining(","));
    return PlanFile.of("fleet", "fleet.hosts = [" + names + "]");
  }

  private static Placement place(Plan plan) {
    return Placement.of(Topology.of(plan), plan.fleet());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 12, 23, 24, 30, 100, 1000})
  void placesEveryNodeOnceAndSpreadsEachGroup(int hosts) {
    Plan plan = fleetOf(hosts).set("harness.log_groups=2").plan();
    Placement placement = place(plan);
    Collection<List<Node>> machines = placement.byHost().values();

    assertThat(machines.stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(Topology.of(plan).nodes());
    assertThat(placement.addresses().values()).doesNotHaveDuplicates();
    for (List<Node> nodes : machines) {
      assertThat(nodes.stream().filter(node -> node.role() != Node.Role.STORAGE).map(Node::group))
          .doesNotHaveDuplicates();
      if (hosts >= 6) {
        assertThat(nodes.stream().map(Node::side).distinct()).hasSizeLessThan(2);
      }
    }
    if (machines.stream().anyMatch(nodes -> nodes.size() > 1)) {
      assertThat(machines).noneMatch(List::isEmpty);
    }
  }

  @Test
  void everyHostHasANodeAndFromTwentyThreeHostsOnOnlyOne() {
    for (int hosts = 1; hosts <= 320; hosts++) {
      int most = hosts < 23 ? Integer.MAX_VALUE : 1;
      assertThat(place(fleetOf(hosts).plan()).byHost().values())
          .as(hosts + " hosts")
          .allMatch(nodes -> !nodes.isEmpty() && nodes.size() <= most);
    }
  }

  @Test
  void aThousandHostsGetOneNodeEachAndAWorkerNodeForEveryWorker() {
    Plan plan = fleetOf(1000).set("bank.accounts=200_000_000").plan();
    Preflight.check(plan);
    assertThat(plan.harness().workerNodes()).isEqualTo(400);
    assertThat(place(plan).byHost().values()).allMatch(nodes -> nodes.size() == 1);
  }
}
