package io.ledgerwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.wire.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class RunIT {
  private static final String SMALL = "run --out run --set load.rate=300 --set load.skew=0";

  @TempDir Path dir;

  @Test
  void aBadPlanOrAUsedFolderStartsNothing() throws Exception {
    Files.writeString(dir.resolve("plan.toml"), "[bank]\nacounts = 5\n");
    Program badPlan = Program.run(dir, "run plan.toml --out run");
    assertThat(badPlan.status()).isEqualTo(2);
    assertThat(badPlan.errors()).contains("plan.toml:2: bank.acounts");
    assertThat(dir.resolve("run")).doesNotExist();

    Path earlier = Files.createDirectory(dir.resolve("run")).resolve("report.json");
    Files.writeString(earlier, "last night");
    assertThat(Program.run(dir, SMALL).status()).isEqualTo(2);
    Files.createSymbolicLink(
        Files.createDirectory(dir.resolve("home")).resolve("link"), earlier.getParent());
    assertThat(Program.run(dir, "run --out home/link/../run").status()).isEqualTo(2);
    assertThat(earlier.getParent().toFile().list()).containsExactly("report.json");
    assertThat(earlier).hasContent("last night");
  }

  @Test
  void numbersHaveTheSameDigitsInEveryLocale() throws Exception {
    Files.writeString(dir.resolve("plan.toml"), "[bank\n");
    Map<String, String> persian = Map.of("JAVA_TOOL_OPTIONS", "-Duser.language=fa");
    try (Program check = Program.start(dir, "check plan.toml", persian)) {
      assertThat(check.status()).isEqualTo(2);
      assertThat(check.errors()).contains("plan.toml:1:");
    }
  }

  @Test
  void aCleanStorePassesUnderFaultsAndItsHistoryAddsUpToItsBalances() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "12s"
        bank = {accounts = 1000, total = 100_003}
        load = {workers = 8}
        harness = {keep_log = true}
        pass = {min_load = 0.3}
        faults = [
          {at = "1s", action = "kill", target = "worker-1", for = "1s"},
          {at = "2s", action = "partition", target = "leader", for = "3s"},
          {at = "3s", action = "wipe", target = "log-2", for = "1s"},
          {at = "5s", action = "pause", target = "auditor-3", for = "1s"},
        ]
        """);
    Path run = dir.resolve("run");
    Program balances;
    try (Program launcher = Program.start(dir, SMALL + " plan.toml")) {
      Program.awaitLoad(run);
      balances = Program.run(dir, "balances run --copy replica-1");
      assertThat(launcher.status()).as(launcher.output()).isZero();
      assertThat(launcher.output()).endsWith(" verified transfers/s\n");
    }
    Report report = Report.read(run);
    assertThat(report.faults())
        .extracting(AppliedFault::action)
        .containsExactly("kill", "partition", "wipe", "pause");
    assertThat(Program.processesOf(run)).isEmpty();

    long version = Long.parseLong(balances.errors().replaceAll("\\D", ""));
    long[] expected = LongStream.range(0, 1000).map(account -> account < 3 ? 101 : 100).toArray();
    List<JsonNode> history =
        Program.run(dir, "history run").output().lines().map(Json.MAPPER::readTree).toList();
    assertThat(history).hasSize((int) report.transfers().recorded());
    for (JsonNode transfer : history) {
      if (transfer.get("version").isString() && transfer.get("version").asLong() <= version) {
        expected[transfer.get("from").asInt()] -= transfer.get("amount").asLong();
        expected[transfer.get("to").asInt()] += transfer.get("amount").asLong();
      }
    }
    assertThat(balances.output().lines())
        .containsExactlyElementsOf(
            LongStream.range(0, 1000).mapToObj(i -> i + "," + expected[(int) i]).toList());
  }

  @Test
  void noNodeOutlivesAKilledLauncherEvenIfItIsPausedOrWasRestartedFromOutside() throws Exception {
    Path run = dir.resolve("run");
    try (Program launcher = Program.start(dir, SMALL + " --set duration=5m")) {
      await().atMost(Program.PATIENCE).until(() -> Files.exists(run.resolve("nodes.json")));
      JsonNode before = Program.node(run, "log-1");
      ProcessHandle.of(before.get("pid").asLong()).orElseThrow().destroyForcibly();
      await()
          .atMost(Program.PATIENCE)
          .until(() -> !Program.node(run, "log-1").get("alive").asBoolean());
      Process restarted =
          new ProcessBuilder(before.get("command").valueStream().map(JsonNode::asString).toList())
              .start();
      await()
          .atMost(Program.PATIENCE)
          .until(() -> Program.node(run, "log-1").get("pid").asLong() == restarted.pid());
      String pids = restarted.pid() + " " + Program.node(run, "commit-1").get("pid");
      assertThat(new ProcessBuilder("sh", "-c", "kill -s STOP " + pids).start().waitFor()).isZero();
      assertThat(launcher.process().isAlive()).isTrue();
    }
    await().atMost(Program.PATIENCE).until(() -> Program.processesOf(run).isEmpty());
    assertThat(Report.read(run).exitStatus()).isEqualTo(3);
  }

  @Test
  void noPausedNodeOutlivesALauncherThatIsKilledWithItsReaper() throws Exception {
    Path run = dir.resolve("run");
    try (Program launcher = Program.start(dir, SMALL + " --set duration=5m")) {
      Program.awaitLoad(run);
      pause(Program.node(run, "log-1").get("pid").asLong());
      killReaper(launcher);
    }
    await().atMost(Program.PATIENCE).until(() -> Program.processesOf(run).isEmpty());
  }

  @Test
  void norIfEveryNodeIsPaused() throws Exception {
    Path run = dir.resolve("run");
    try (Program launcher = Program.start(dir, SMALL + " --set duration=5m")) {
      Program.awaitLoad(run);
      killReaper(launcher);
      for (ProcessHandle node : Program.processesOf(run)) {
        pause(node.pid());
      }
    }
    try {
      await().atMost(Program.PATIENCE).until(() -> Program.processesOf(run).isEmpty());
    } finally {
      Program.processesOf(run).forEach(ProcessHandle::destroyForcibly);
    }
  }

  private static void pause(long pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -s STOP " + pid).start().waitFor()).isZero();
  }

  private static void killReaper(Program launcher) {
    ProcessHandle reaper =
        launcher
            .process()
            .children()
            .filter(child -> child.info().commandLine().orElse("").contains("ledgerwatch-reaper"))
            .findFirst()
            .orElseThrow();
    reaper.destroyForcibly();
    reaper.onExit().join();
  }

  @Test
  void anInterruptIsInconclusive() throws Exception {
    Path run = dir.resolve("run");
    try (Program launcher = Program.start(dir, SMALL + " --set duration=5m")) {
      await().atMost(Program.PATIENCE).until(() -> Files.exists(run.resolve("nodes.json")));
      launcher.process().destroy();
      assertThat(launcher.status()).isEqualTo(3);
    }
    assertThat(Program.processesOf(run)).isEmpty();
    assertThat(Program.run(dir, "collect run --out all").status()).isEqualTo(3);
    for (Path folder : List.of(run, dir.resolve("all"))) {
      assertThat(Report.read(folder).reasons())
          .extracting(Reason::code)
          .contains(ReasonCode.INTERRUPTED);
    }
  }

  @Test
  void threeBugsInOneAccountLeaveNoCopyOut() throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "3s"
        bank = {accounts = 1000, total = 100_000}
        load = {workers = 8}
        bugs = [
          {name = "skipped-replica-entry", at = "1s"},
          {name = "skipped-stream-entry", at = "1s"},
          {name = "silent-corruption", copy = "primary", at = "1s"},
        ]
        """);
    assertThat(Program.run(dir, SMALL + " plan.toml").status()).isEqualTo(1);
    List<JsonNode> planted =
        Files.readAllLines(dir.resolve("run/planted.jsonl")).stream()
            .map(Json.MAPPER::readTree)
            .toList();
    assertThat(
            Json.MAPPER
                .readTree(dir.resolve("run/report.json"))
                .get("violations")
                .valueStream()
                .flatMap(
                    one ->
                        one.get("copies")
                            .valueStream()
                            .map(copy -> copy + " at " + one.get("first_bad_commit"))))
        .hasSize(3)
        .containsExactlyInAnyOrderElementsOf(
            planted.stream().map(one -> one.get("copy") + " at " + one.get("version")).toList());
  }

  @Test
  void aRunWhoseBugNeverStruckDoesNotPass() throws Exception {
    String lateBug = " --set duration=1s --set pass.min_load=0 --set bugs.0.name=bit-rot";
    assertThat(Program.run(dir, SMALL + lateBug).status()).isEqualTo(3);
    assertThat(Report.read(dir.resolve("run")).reasons())
        .extracting(Reason::code)
        .containsExactly(ReasonCode.BUG_NEVER_STRUCK);
  }
}
