package io.ledgerwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.cli.process.Clocks;
import io.ledgerwatch.cli.process.Disks;
import io.ledgerwatch.cli.process.Jvm;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.SlowDisk;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole runs under the faults that need this machine's help, and runs in which things go wrong. */
class FaultsIT {
  private static final String RUN = "run plan.toml --out run";
  private static final String SMALL =
      """
      bank = {accounts = 1000, total = 100_000}
      load = {workers = 8, rate = 100}
      """;

  @TempDir Path dir;

  private Path plan(String toml) throws IOException {
    Files.writeString(dir.resolve("plan.toml"), SMALL + toml);
    return dir.resolve("run");
  }

  private static void needs(Optional<String> lack) {
    assumeTrue(System.getenv("CI") != null || lack.isEmpty(), () -> "needs " + lack.orElse(""));
  }

  private static Optional<String> sh(String script, Object argument) {
    return Shell.failure(script, List.of(argument.toString()));
  }

  private static void needsEtcd() {
    needs(sh("command -v \"$1\" >/dev/null || { echo \"$1\"; exit 1; }", "etcd"));
  }

  private void assertNoMounts() throws IOException {
    assertThat(Files.readString(Path.of("/proc/mounts"))).doesNotContain(dir.toString());
  }

  @Test
  void theReferenceStorePassesUnderEveryAction() throws Exception {
    needs(Disks.lack().or(SlowDisk::lack).or(() -> Clocks.lack(Jvm.program())));
    Path run =
        plan(
            """
            duration = "10s"
            pass.min_load = 0.1
            store.commands.greet = 'echo "hello $LEDGERWATCH_NODE"'
            faults = [
              {at = "0s", action = "clock", target = "store", share = "1/2", by = "-1h", for = "6s"},
              {at = "1s", action = "failover"},
              {at = "3s", action = "slow", target = "store-leader", for = "1s"},
              {at = "3s", action = "slow", what = "disk", target = "commit", delay = "20ms", for = "1s"},
              {at = "4s", action = "partition", direction = "inbound", target = "store-leader", for = "1s"},
              {at = "5s", action = "restore", target = "replica-1", back = "3s"},
              {at = "5s", action = "corrupt", target = "replica-2"},
              {at = "5s", action = "greet", target = "follower"},
              {at = "8s", action = "power-loss", target = "store"},
            ]
            """);
    Program launcher = Program.run(dir, RUN);
    assertThat(launcher.status()).as(launcher.output() + launcher.errors()).isZero();
    assertThat(Report.read(run).faults()).hasSize(9);
    assertThat(run.resolve("logs/follower-1-commands.log")).content().contains("hello follower-1");
    assertThat(run.resolve("data/commit-1")).isNotEmptyDirectory();
    assertNoMounts();
  }

  @Test
  void etcdPassesWhenItsLeaderLosesPowerAndThePassSaysWhatItCovered() throws Exception {
    needsEtcd();
    needs(Disks.lack());
    Path run =
        plan(
            """
            duration = "8s"
            pass.min_load = 0.1
            store.kind = "etcd"
            faults = [
              {at = "1s", action = "failover"},
              {at = "1s", action = "power-loss", target = "store-leader"},
              {at = "6s", action = "slow", target = "member", share = "1/3", for = "1s"},
            ]
            """);
    Program launcher = Program.run(dir, RUN);
    assertThat(launcher.status()).as(launcher.output() + launcher.errors()).isZero();
    List<AppliedFault> faults = Report.read(run).faults();
    assertThat(faults)
        .extracting(AppliedFault::action)
        .containsExactly("failover", "power-loss", "slow");
    assertThat(faults.get(1).nodes()).hasSize(1).isNotEqualTo(faults.get(0).nodes());
    assertThat(launcher.output())
        .contains("Ledgerwatch's own follower", "3 applied")
        .containsPattern("replica-2 +.*etcd 3\\.");
  }

  @Test
  void aCrashOfTheStoreAndAFailedCommandAreNamedAndAKilledLauncherLeavesNoMount() throws Exception {
    needsEtcd();
    needs(Disks.lack());
    Path run =
        plan(
            """
            duration = "5m"
            store.kind = "etcd"
            store.commands = {abort = 'kill -s ABRT $LEDGERWATCH_PID', typo = 'dokcer kill db'}
            faults = [
              {at = "0s", action = "abort", target = "member-2"},
              {at = "0s", action = "typo", target = "member-1"},
              {at = "4m", action = "power-loss", target = "member"},
            ]
            """);
    try (Program launcher = Program.start(dir, RUN)) {
      Program.awaitLoad(run);
      await().atMost(Program.PATIENCE).until(() -> Report.read(run).reasons().size() == 3);
      assertThat(Files.readString(Path.of("/proc/mounts"))).contains(run + "/data/member-3");
      assertThat(launcher.output()).contains("store-crashed");

      String member = Program.node(run, "member-1").get("address").asString();
      String twice = "['%s','%s']".formatted(member, member.replace("127.0.0.1", "localhost"));
      String keys =
          " --set store.options.ca_file=%1$s/cert.pem --set store.options.cert_file=%1$s/cert.pem --set store.options.key_file=%1$s/key.pem"
              .formatted(run.resolve("data/login"));
      try (Program same =
          Program.start(
              dir,
              "run plan.toml --out same --set faults=[] --set store.endpoints=" + twice + keys)) {
        assertThat(same.status()).isEqualTo(2);
        assertThat(same.errors()).contains("are the same member");
      }
    }
    assertThat(Report.read(run).reasons())
        .extracting(Reason::text)
        .anySatisfy(text -> assertThat(text).contains("member-2 ended with status", "SIGABRT"))
        .anySatisfy(
            text ->
                assertThat(text).contains("typo member-1", "status 127", "member-1-commands.log"));
    assertThat(run.resolve("logs/member-1-commands.log")).content().contains("dokcer: not found");
    await()
        .atMost(Program.PATIENCE)
        .until(() -> run.resolve("state/disks").toFile().list().length == 0);
    // The reaper, which empties that folder, has yet to sweep and exit.
    await().atMost(Program.PATIENCE).until(() -> Program.processesOf(run).isEmpty());
    assertNoMounts();
  }

  @Test
  void aRefusedRunSaysWhyGivesNoVerdictAndLeavesItsFolderFree() throws Exception {
    needsEtcd();
    Path run = plan("store = {kind = 'etcd', settings = {no-such-flag = 1}}");
    Program launcher = Program.run(dir, RUN);
    assertThat(launcher.status()).isEqualTo(2);
    assertThat(launcher.errors()).contains("did not start", "no-such-flag");
    assertThat(launcher.output()).doesNotContain("INCONCLUSIVE");
    assertThat(run).isEmptyDirectory();

    for (String bad :
        List.of(
            "faults=[{at='1s',action='kill',target='member-4'}]",
            "faults=[{at='1s',action='clock',target='member'}]",
            "load.style=locking")) {
      Program check = Program.run(dir, "check --set store.kind=etcd --set " + bad);
      assertThat(check.status()).as(bad).isEqualTo(2);
    }
  }

  @Test
  void afterAViolationTheHookRunsOnceAndTheStoreStaysUpUntilAnInterrupt() throws Exception {
    Path run =
        plan(
            """
            duration = "3s"
            bugs = [{name = "lost-update", at = "1s"}]
            hooks.on_violation = 'grep "^ledgerwatch_violations" "$1/metrics.prom"'
            """);
    try (Program launcher = Program.start(dir, RUN + " --keep-store")) {
      await().atMost(Program.PATIENCE).until(() -> launcher.output().contains("stays up"));
      assertThat(Report.read(run).ended()).isTrue();
      assertThat(run.resolve("logs/on_violation.log")).hasContent("ledgerwatch_violations 1.0");
      assertThat(Program.run(dir, "balances run --copy primary").output()).hasLineCount(1000);
      launcher.process().destroy();
      assertThat(launcher.status()).isEqualTo(1);
    }
    assertThat(Program.processesOf(run)).isEmpty();
  }

  @Test
  void aFullDiskIsNamedAndAViolationOnItIsStillAFail() throws Exception {
    needs(Disks.lack());
    Path run =
        plan(
            """
            duration = "5m"
            pass.max_pause = "3s"
            bugs = [{name = "lost-update", at = "1s"}]
            hooks.on_violation = 'while [ -e "$1/state/running" ] && [ $((i += 1)) -lt 50 ]; do cat /dev/zero >>"$1/filler"; sleep 0.1; done'
            """);
    assertThat(sh("mkdir \"$1\" && mount -t tmpfs -o size=256m none \"$1\"", run)).isEmpty();
    try {
      Program launcher = Program.run(dir, RUN);
      assertThat(launcher.status()).as(launcher.output() + launcher.errors()).isEqualTo(1);
      Report report = Report.read(run);
      assertThat(report.ended()).isTrue();
      assertThat(run.resolve(report.violations().get(0).evidence())).isNotEmptyFile();

      assertThat(sh("cat /dev/zero >>\"$1/filler\"", run)).isPresent();
      Program next = Program.run(dir, "run plan.toml --out run/next");
      assertThat(next.status()).isEqualTo(2);
      assertThat(next.errors()).contains("is full");
    } finally {
      assertThat(sh("umount \"$1\"", run)).isEmpty();
    }
  }
}
