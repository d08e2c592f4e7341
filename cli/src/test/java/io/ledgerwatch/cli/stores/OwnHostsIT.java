package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Via;
import io.ledgerwatch.wire.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The built-in faults, on hosts that are network namespaces. */
class OwnHostsIT {
  private static final Path EXAMPLES = Program.ROOT.resolve("examples/own-hosts");

  @TempDir Path dir;

  @BeforeEach
  void installed() {
    assumeTrue(System.getProperty("user.name").equals("root"), "namespaces need root");
    Program.assumeInstalled("etcd", "etcdctl", "curl", "ip", "nft");
  }

  @Test
  void eachFaultIsSeenFromOutsideAndEndsByItselfOnceItsLeaseRunsOut() throws Exception {
    String plan =
        Files.readString(EXAMPLES.resolve("etcd.toml"))
            .replace("/run/lab/disk-$2/etcd", dir + "/data-$2");
    Via via = PlanFile.of("plan", plan).plan().store().via().orElseThrow();
    for (Via.Step step : Via.STEPS) {
      Files.writeString(dir.resolve(step.command()), via.script(step.command()));
      Files.writeString(dir.resolve(step.undo()), via.script(step.undo()));
    }
    Files.writeString(dir.resolve("probe"), via.script("probe"));
    Files.writeString(
        dir.resolve("expire"),
        via.script("renew").replace("lease=" + Via.LEASE.toSeconds(), "lease=0"));
    String observer = Path.of("src/test/resources/own-hosts.sh").toAbsolutePath().toString();

    String seen = inTheLab("etcd", "sh", observer, dir.toString()).expect(0);

    assertThat(seen.lines().filter(line -> line.startsWith("ended "))).hasSize(12);
    assertThat(seen).contains("undone", "healed in part", "killed twice", "held down", "corrupted");
    assertThat(seen).contains("filled twice", "filled while down", "not started while full");
    assertThat(seen).contains("matches no\\cfile");
    assertThat(seen)
        .contains("leads to 192.0.2.2:2379: it leads to 192.0.2.1:2379", "published member etcd");
  }

  @Test
  void patroniElectsAnotherLeaderWhenItsLeaderIsKilledThroughSsh() throws Exception {
    Program.assumeInstalled("patroni", "psql", "sshd", "ssh", "jq");
    String faults =
        "faults=[{at='1s',action='kill',target='store-leader',until='leader-changed',for='90s'}]";

    inTheLab("patroni", run("patroni.toml", faults)).expect(0);

    JsonNode report = Json.MAPPER.readTree(dir.resolve("run/report.json"));
    assertThat(report.get("faults").findValuesAsString("action")).containsExactly("kill");
    assertThat(report.get("warnings").toString()).doesNotContain("ran out");
  }

  @Test
  void aFolderThatIsNotTheMembersIsRefusedBeforeTheLoad() throws Exception {
    Path other = Files.writeString(dir.resolve("theirs"), "kept");
    String[] run =
        run(
            "etcd.toml",
            "store.host.may_destroy_data=true",
            "store.host.data=" + dir,
            "faults=[{at='1s',action='wipe',target='member-2'}]");

    assertThat(inTheLab("etcd", run).expect(2))
        .contains("member-2 cannot have \"wipe\"", "the member's own folder");
    assertThat(other).exists();
  }

  private String[] run(String plan, String... settings) {
    List<String> words =
        new ArrayList<>(
            List.of(
                Program.ROOT.resolve("ledgerwatch").toString(),
                "run",
                EXAMPLES.resolve(plan).toString(),
                "--out",
                dir.resolve("run").toString()));
    for (String setting :
        List.of("duration=4s", "load.rate=50", "pass.min_load=0.1", "harness.worker_nodes=1")) {
      words.addAll(List.of("--set", setting));
    }
    List.of(settings).forEach(setting -> words.addAll(List.of("--set", setting)));
    return words.toArray(String[]::new);
  }

  private Program inTheLab(String store, String... command) throws Exception {
    List<String> words =
        new ArrayList<>(
            List.of(
                "env",
                "STORE=" + store,
                "XDG_STATE_HOME=" + dir,
                EXAMPLES.resolve("lab.sh").toString()));
    words.addAll(List.of(command));
    return Program.start(dir, words.toArray(String[]::new));
  }
}
