package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.Program.PATIENCE;
import static io.ledgerwatch.cli.Program.awaitLoad;
import static io.ledgerwatch.cli.Program.ownState;
import static io.ledgerwatch.cli.Program.processesOf;
import static io.ledgerwatch.cli.Program.run;
import static io.ledgerwatch.cli.Program.start;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.OpenEnded;
import io.ledgerwatch.report.Report;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** However a run on a user's cluster ends, its faults end too. This one is a file, {@code held}. */
class LeftoversIT {
  @TempDir Path dir;
  private OwnEtcd etcd;

  @BeforeEach
  void startEtcd() throws Exception {
    Program.assumeInstalled("etcd", "etcdctl");
    etcd = new OwnEtcd(dir, "http");
    assertThat(rows()).isEmpty();
  }

  @AfterEach
  void stopEtcd() throws Exception {
    if (etcd != null) {
      etcd.close();
    }
  }

  @Test
  void aSignalWaitsForASlowUndoAndThePrefixIsFreed() throws Exception {
    plan("touch held", "sleep 11; rm held");
    try (var launcher = start(dir, "run plan.toml --out run")) {
      awaitFile("held");
      launcher.process().destroy();
      assertThat(launcher.status()).isEqualTo(3);
    }
    assertThat(dir.resolve("held")).doesNotExist();
    assertThat(rows()).contains("owner").doesNotContain("in-use");
  }

  @Test
  void aKilledLaunchersCommandIsAwaitedAndThenUndone() throws Exception {
    plan("touch begun; sleep 4; touch held", "rm held && touch undone");
    try (var launcher = start(dir, "run plan.toml --out run")) {
      awaitFile("begun");
      launcher.process().destroyForcibly();
      await().atMost(PATIENCE).until(() -> launcher.errors().contains("Ended the faults"));
    }
    assertThat(dir.resolve("undone")).exists();
    assertThat(dir.resolve("held")).doesNotExist();
  }

  @Test
  void whatNobodyCouldEndIsToldAndCleanEndsItButCollectDoesNotPass() throws Exception {
    plan("touch held", "if mkdir undoing; then kill -9 $PPID; fi; false");
    try (var launcher = start(dir, "run plan.toml --out run")) {
      awaitFile("held");
      OpenEnded.finish(dir.resolve("run"));
      assertThat(launcher.status()).isEqualTo(137);
      await()
          .atMost(PATIENCE)
          .until(() -> launcher.errors().contains("in force on member-1. To end it, run"));
    }
    assertThat(dir.resolve("run/report.json")).content().contains("in force on member-1");
    var failing = run(dir, "clean plan.toml --out run");
    assertThat(failing.status()).isEqualTo(3);
    assertThat(failing.output()).contains("still be in force on member-1");

    plan("touch held", "rm held");
    assertThat(run(dir, "clean plan.toml").status()).isZero();
    assertThat(dir.resolve("held")).doesNotExist();
    assertThat(rows()).isEmpty();

    assertThat(run(dir, "collect run --out all").status()).isEqualTo(3);
    assertThat(Report.read(dir.resolve("all")).reasons())
        .extracting(Reason::code)
        .containsExactly(ReasonCode.UNFINISHED);
  }

  @Test
  void cleanEndsWhatADeletedRunLeftAndSaysSoUntilItHas() throws Exception {
    plan("touch held", "false");
    try (var launcher = start(dir, "run plan.toml --out run")) {
      awaitFile("held");
      launcher.process().destroy();
      assertThat(launcher.status()).isEqualTo(3);
    }
    PathUtils.deleteDirectory(dir.resolve("run"));
    var first = run(dir, "clean plan.toml");
    assertThat(first.status()).isEqualTo(3);
    assertThat(first.output()).contains("may still be in force on member-1");
    plan("touch held", "rm held");
    assertThat(run(dir, "clean plan.toml --out run").status()).isZero();
    assertThat(dir.resolve("held")).doesNotExist();
    assertThat(dir.resolve("user-state/ledgerwatch/owing")).isEmptyDirectory();
  }

  @Test
  void aKilledLaunchersFaultIsEndedThoughItsFolderIsGone() throws Exception {
    plan("kill -STOP $PPID; mv run elsewhere; kill -9 $PPID; sleep 3; touch held", "rm held");
    try (var launcher = start(dir, "run plan.toml --out run")) {
      await().atMost(PATIENCE).until(() -> launcher.errors().contains("Ended the faults"));
    }
    assertThat(dir.resolve("held")).doesNotExist();
    assertThat(dir.resolve("run/state")).doesNotExist();
  }

  @Test
  void noRunGetsThePathOfALiveOneWhichStopsOnceItsFolderIsAnothers() throws Exception {
    plan("touch held", "rm held");
    Path run = dir.resolve("run");
    try (var launcher = start(dir, "run plan.toml --out run")) {
      awaitFile("held");
      signal("STOP", launcher);
      Files.move(run, dir.resolve("deleted"));
      Files.createSymbolicLink(dir.resolve("link"), dir);
      try (var second = start(dir, "run --out link/run", ownState(dir.resolve("other")))) {
        assertThat(second.status()).isEqualTo(2);
        assertThat(second.errors()).contains("still uses");
      }
      // A run in another container would see none of the first one's processes.
      Files.writeString(Files.createDirectories(run.resolve("state")).resolve("id"), "1");
      Files.writeString(run.resolve("report.json"), "the next run's");
      signal("CONT", launcher);
      assertThat(launcher.status()).isEqualTo(3);
      assertThat(launcher.output()).contains("was deleted");
    }
    assertThat(run.resolve("report.json")).hasContent("the next run's");
    try (var files = Files.walk(run)) {
      assertThat(files.map(file -> run.relativize(file).toString()))
          .containsExactlyInAnyOrder("", "state", "state/id", "report.json");
    }
    assertThat(dir.resolve("held")).doesNotExist();
    assertThat(rows()).doesNotContain("in-use");
  }

  @Test
  void cleanLeavesThePrefixToARunThatIsOnlySuspended() throws Exception {
    assertThat(rowsAfterCleanBesideASuspendedRun(dir)).contains("in-use");
  }

  @Test
  void soDoesAnotherUsersClean() throws Exception {
    assertThat(rowsAfterCleanBesideASuspendedRun(dir.resolve("other"))).contains("in-use");
  }

  @Test
  void aKilledRunsPrefixNeedsForceOnlyWhereNeitherItsLauncherNorItsFolderIsInSight()
      throws Exception {
    plan("true", "true");
    try (var launcher = start(dir, "run plan.toml --out run --set faults=[]")) {
      awaitLoad(dir.resolve("run"));
      assertThat(launcher.process().isAlive()).isTrue();
    }
    await().atMost(PATIENCE).until(() -> processesOf(dir.resolve("run")).isEmpty());
    String key = "ledgerwatch/marker/0004194304";
    String here = etcd.ask("get --print-value-only " + key).strip();
    String elsewhere = here.replaceFirst(" [0-9]+", " 7");
    Map<String, String> stranger = ownState(dir.resolve("other"));

    hold(key, elsewhere);
    try (var refused = start(dir, "clean plan.toml", stranger)) {
      assertThat(refused.status()).isEqualTo(2);
      assertThat(refused.errors()).contains("--force");
    }
    assertThat(rows()).contains("in-use", "account/");
    assertThat(start(dir, "clean plan.toml --force", stranger).status()).isZero();
    assertThat(rows()).isEmpty();

    hold(key, here);
    assertThat(start(dir, "clean plan.toml", stranger).status()).isZero();
    hold(key, elsewhere);
    assertThat(run(dir, "clean plan.toml").status()).isZero();
    assertThat(rows()).isEmpty();
  }

  private void hold(String key, String mark) throws Exception {
    etcd.ask("put ledgerwatch/owner ledgerwatch");
    Program.start(dir, "etcdctl", "--endpoints=" + etcd.address(), "put", key, mark).expect(0);
  }

  private void signal(String signal, io.ledgerwatch.cli.Program launcher) throws Exception {
    List<String> kill = new ArrayList<>(List.of("sh", "-c", "kill -s $0 $@", signal));
    kill.add(Long.toString(launcher.process().pid()));
    processesOf(dir.resolve("run")).forEach(node -> kill.add(Long.toString(node.pid())));
    new ProcessBuilder(kill).start().waitFor();
  }

  private String rowsAfterCleanBesideASuspendedRun(Path home) throws Exception {
    plan("true", "true");
    try (var launcher = start(dir, "run plan.toml --out run --set faults=[]")) {
      awaitLoad(dir.resolve("run"));
      signal("STOP", launcher);
      start(dir, "clean plan.toml", ownState(home)).status();
      Path away = Files.move(dir.resolve("run"), dir.resolve("away"));
      start(dir, "clean plan.toml", ownState(home)).status();
      Files.move(away, dir.resolve("run"));
      String rows = rows();

      signal("CONT", launcher);
      launcher.process().destroy();
      launcher.status();
      return rows;
    }
  }

  private void plan(String hold, String undo) throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        duration = "10m"
        bank = {accounts = 100, total = 10000}
        load = {workers = 4, rate = 300}
        pass = {min_load = 0}
        faults = [{at = "0s", action = "hold", target = "member"}]
        store = {kind = "etcd", endpoints = ["%s"], commands = {hold = '%s', undo-hold = '%s'}}
        """
            .formatted(etcd.address(), hold, undo));
  }

  private String rows() throws Exception {
    return etcd.ask("get --prefix --keys-only ledgerwatch/");
  }

  private void awaitFile(String name) {
    await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve(name)));
  }
}
