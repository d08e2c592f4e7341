package io.ledgerwatch.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.Via;
import io.ledgerwatch.cli.process.Meter;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The node here is {@code tail -f}: a real process that does nothing. */
class InjectorTest {
  private static final String SILENT = "\"$LEDGERWATCH_RUN/$LEDGERWATCH_NODE.silent\"";

  @TempDir Path dir;
  private final List<AppliedFault> reported = new ArrayList<>();
  private final List<String> failed = new ArrayList<>();
  private volatile @Nullable String leader;
  private RunFolder folder;
  private Supervisor supervisor;
  private NodeProcess node;
  private FaultRecordBook book;
  private Plan plan;
  private boolean oneEndpoint;
  private Duration patience = Duration.ofSeconds(2);
  private List<String> replicas = List.of();

  private Injector start(String toml) throws IOException {
    plan =
        PlanFile.of(
                "plan", toml.replace("STOP", "touch " + SILENT).replace("START", "rm -f " + SILENT))
            .plan();
    Topology topology = Topology.of(plan);
    folder = new RunFolder(dir);
    supervisor = new Supervisor(folder);
    List<String> program = List.of("tail", "-f", folder.log("log-1").toString());
    node =
        new NodeProcess(
            folder,
            topology.target("log-1").get(0),
            "",
            folder.data("log-1"),
            NodeProcess.Program.always(program));
    supervisor.start(List.of(node));
    book = new FaultRecordBook(folder, plan);
    return injector();
  }

  private Injector injector() {
    Injector.Listener listener =
        new Injector.Listener(
            reported::add, failed::add, text -> {}, reason -> {}, (who, at) -> {});
    return new Injector(plan, Topology.of(plan), supervisor, new Leader(), true, book, listener);
  }

  /** A new launcher, which has only what the last one left on disk. */
  private Injector restartAt(long millis) throws IOException {
    book.close();
    book = new FaultRecordBook(folder, plan);
    Leftovers.end(folder, plan, book, line -> {});
    Injector injector = injector();
    injector.joinAt(millis - 4000, millis);
    advance(injector, millis);
    return injector;
  }

  private FaultObligations dues() {
    return new FaultObligations(plan, dir, book.known());
  }

  private static void advance(Injector injector, long millis) {
    injector.advance(millis, "", true);
    injector.settle();
  }

  private final class Leader implements MemberProbe {
    @Override
    public Optional<String> leader() {
      return Optional.ofNullable(Files.exists(dir.resolve("switched")) ? "member-2" : leader);
    }

    @Override
    public void failover(String old) {
      throw new IllegalStateException("no standby is left");
    }

    /** A member is silent while it has a file of that name. */
    @Override
    public Optional<String> life(String member) {
      return Optional.of(Files.exists(dir.resolve(member + ".restarted")) ? "second" : "first")
          .filter(life -> !Files.exists(dir.resolve(member + ".silent")));
    }

    @Override
    public List<String> replicas() {
      return replicas;
    }

    /** A member stands still while it has a file of that name. */
    @Override
    public Optional<Long> newest(String member) {
      return life(member)
          .map(life -> Files.exists(dir.resolve(member + ".behind")) ? 0 : System.nanoTime());
    }

    @Override
    public Optional<String> serverBehind(String member) {
      return Optional.of(Files.exists(dir.resolve("moved")) ? "the standby" : "the primary");
    }

    @Override
    public boolean hasOneEndpoint() {
      return oneEndpoint;
    }

    @Override
    public Duration patience() {
      return patience;
    }
  }

  private Injector onLog1(String... faults) throws IOException {
    return start("faults = [{target='log-1'," + String.join("},{target='log-1',", faults) + "}]");
  }

  @AfterEach
  void stop() throws IOException {
    book.close();
    supervisor.close();
    assertThat(node.alive()).isFalse();
  }

  private boolean paused() {
    Meter meter = new Meter();
    meter.sample(List.of(node));
    return meter.stopped().contains("log-1");
  }

  @Test
  void aNodeIsBackWhenTheLastOfItsFaultsEnds() throws IOException {
    Injector injector =
        onLog1("at='1s', action='pause', for='9s'", "at='2s', action='kill', for='1s'");
    advance(injector, 1000);
    await().until(this::paused);
    advance(injector, 2000);
    advance(injector, 9999);
    node.awaitDeath();
    assertThat(node.alive()).isFalse();
    advance(injector, 10_000);
    assertThat(node.alive()).isTrue();
    assertThat(paused()).isFalse();
    assertThat(reported)
        .last()
        .isEqualTo(new AppliedFault(1, "pause", List.of("log-1"), 1000, 10_000L, ""));
  }

  @Test
  void onlyAPauseOfAWorkerThatWasToEndIsEndedEarly() throws IOException {
    Injector injector =
        start(
            """
            faults = [
              {at='1s', action='pause', target='worker-1', for='9s'},
              {at='1s', action='pause', target='worker-2'},
              {at='1s', action='pause', target='log-1', for='9s'},
            ]""");
    advance(injector, 1000);
    assertThat(injector.wakeWorkers()).containsExactly("worker-1");
    assertThat(injector.down()).containsExactlyInAnyOrder("worker-2", "log-1");
  }

  @Test
  void aNodeThatWasKilledFromOutsideStaysDead() throws IOException {
    Injector injector = onLog1("at='1s', action='kill', for='1s'");
    node.kill();
    node.awaitDeath();
    advance(injector, 1000);
    advance(injector, 2000);
    assertThat(node.alive()).isFalse();
    assertThat(reported).isEmpty();
    assertThat(failed).singleElement().asString().contains("log-1 had died already");
  }

  @Test
  void aWipeEmptiesTheDiskAndAPartitionOutlastsIt() throws IOException {
    Injector injector =
        onLog1("at='1s', action='wipe', for='1s'", "at='1s', action='partition', for='5s'");
    Files.writeString(folder.data("log-1").resolve("segment"), "intents");
    advance(injector, 1000);
    advance(injector, 2000);
    assertThat(folder.data("log-1")).isEmptyDirectory();
    assertThat(node.alive()).isTrue();
    assertThat(folder.cuts()).hasContent("log-1");
    advance(injector, 6000);
    assertThat(folder.cuts()).isEmptyFile();
  }

  @Test
  void aRestoreGoesBackAsFarAsPlannedThoughItsCopyWasTakenLate() throws IOException {
    Injector injector = onLog1("at='4s', action='restore', back='2s'");
    advance(injector, 4000);
    Files.writeString(folder.data("log-1").resolve("segment"), "intents");
    advance(injector, 5999);
    assertThat(reported).isEmpty();
    advance(injector, 6000);
    assertThat(folder.data("log-1")).isEmptyDirectory();
  }

  private Injector restoring(String backup) throws IOException {
    return start(
        """
        faults = [{at='6s', action='restore', target='member-1', back='5s'}]
        store = {kind = 'etcd', endpoints = ['a:1'], commands = {backup = '%s', restore = 'echo back; STOP', restart = 'START'}}
        """
            .formatted(backup));
  }

  @Test
  void nothingIsRestoredFromABackupThatFailed() throws IOException {
    try (Injector injector = restoring("echo no room; false")) {
      advance(injector, 1000);
      advance(injector, 6000);
    }
    assertThat(folder.log("member-1")).hasContent("no room");
    assertThat(reported).isEmpty();
    assertThat(failed).first().asString().contains("not prepared");
  }

  @Test
  void aRestoreGoesBackAsFarAsPlannedThoughItsBackupIsSlow() throws IOException {
    try (Injector injector = restoring("until [ -e $LEDGERWATCH_RUN/go ]; do sleep 0.05; done")) {
      injector.advance(1000, "", true);
      injector.advance(9000, "", true);
      Files.createFile(dir.resolve("go"));
      injector.settle();
      advance(injector, 13_999);
      assertThat(reported).isEmpty();
      advance(injector, 14_000);
      assertThat(reported).extracting(AppliedFault::atMillis).containsExactly(14_000L);
    }
  }

  @Test
  void aFaultThatWaitsForAnothersCommandIsTimedFromItsOwn() throws IOException {
    try (Injector injector =
        start(
            """
            faults = [{at='1s', action='chore', target='member-1'},
                      {at='2s', action='slow', target='member-1', for='3s'}]
            [store]
            kind = 'etcd'
            endpoints = ['a:1']
            commands = {chore = 'until [ -e $LEDGERWATCH_RUN/go ]; do sleep 0.05; done', slow = 'true', undo-slow = 'true'}
            """)) {
      injector.advance(1000, "", true);
      injector.advance(2000, "", true);
      injector.advance(10_000, "", true);
      Files.createFile(dir.resolve("go"));
      injector.settle();
      advance(injector, 12_999);
      advance(injector, 13_000);
      assertThat(reported)
          .last()
          .extracting(AppliedFault::action, AppliedFault::atMillis, AppliedFault::untilMillis)
          .containsExactly("slow", 10_000L, 13_000L);
    }
  }

  @Test
  void aSecretIsMaskedWhileItsCommandRunsInALogThatIsPrivate() throws IOException {
    try (Injector injector =
        start(
            """
            faults = [{at='1s', action='blurt', target='log-1'}]
            store.commands.blurt = 'cd $LEDGERWATCH_RUN; cat state/secret; until [ -e go ]; do sleep 0.05; done'
            """)) {
      Files.writeString(folder.secret(), "hunter2");
      injector.advance(1000, "", true);
      Path log = folder.log("log-1-commands");
      try {
        await()
            .atMost(Duration.ofSeconds(50))
            .untilAsserted(() -> assertThat(log).hasContent("*******"));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(log)))
            .isEqualTo("rw-------");
      } finally {
        Files.createFile(dir.resolve("go"));
      }
    }
  }

  @Test
  void aHostThatRejoinsSkipsWhatIsOverAndTakesUpWhatLasts() throws IOException {
    Injector injector = onLog1("at='1s', action='wipe', for='1s'", "at='1s', action='partition'");
    injector.joinAt(20_000, 24_000);
    advance(injector, 24_000);
    assertThat(reported).extracting(AppliedFault::action).containsExactly("partition");
  }

  @Test
  void aRecurrenceThatIsStillInLineAtTheEndIsWrittenDownAsSkipped() throws IOException {
    try (Injector injector =
        start(
            """
            faults = [{at='1s', action='upkeep', target='log-1', every='1s'}]
            store.commands.upkeep = 'cd $LEDGERWATCH_RUN; until [ -e go ]; do sleep 0.05; done'
            """)) {
      injector.advance(2000, "", true);
      injector.auditEnded();
      Files.createFile(dir.resolve("go"));
    }
    assertThat(book.of(2).values()).singleElement().matches(FaultRecord::wasSkipped);
  }

  @Test
  void aFaultThatWasMissedOrIsAnotherHostsDoesNotCount() throws IOException {
    Injector injector =
        start(
            """
            faults = [{at='1s', action='kill', target='log-1', for='1s'},
                      {at='9s', action='kill', target='log-2', for='1s'}]""");
    injector.joinAt(5000, 9000);
    advance(injector, 9000);
    assertThat(reported).isEmpty();
    assertThat(dues().unproven(FaultObligationsTest.clock(10_000, 0, 0))).hasSize(2);

    book.note(FaultRecords.of(List.of(FaultRecord.begun(1, 2, "log-2", 9001, 0).seen(""))));
    advance(injector, 10_000);
    assertThat(reported)
        .containsExactly(new AppliedFault(2, "kill", List.of("log-2"), 9001, null, ""));
    assertThat(dues().unproven(FaultObligationsTest.clock(10_000, 0, 0)))
        .singleElement()
        .asString()
        .contains("faults[0]", "not applied");
  }

  @Test
  void aFaultThatFellDueWhileEveryHostWasDownIsDatedWhenItStruck() throws IOException {
    Injector injector = onLog1("at='25s', action='pause', for='2s'");
    injector.postpone(30_000);
    injector.joinAt(46_000, 50_000);
    for (long millis = 50_000; millis <= 60_000; millis += 1000) {
      advance(injector, millis);
    }
    assertThat(reported)
        .last()
        .isEqualTo(new AppliedFault(1, "pause", List.of("log-1"), 55_000, 57_000L, ""));
  }

  @Test
  void aPartitionThatTheNodesCannotBeToldOfIsNoFault() throws IOException {
    Injector injector = onLog1("at='1s', action='partition', for='5s'");
    Files.createDirectories(folder.cuts().resolve("in the way"));
    advance(injector, 1000);
    assertThat(reported).isEmpty();
    assertThat(injector.down()).isEmpty();
    assertThat(failed).singleElement().asString().contains("partition log-1", "not applied");
  }

  @Test
  void aRestartEndsWhatWasInForceAndAppliesAgainOnlyWhatStillLasts() throws IOException {
    Injector first =
        start(
            """
            faults = [{at='1s', action='chore', target='member-1', every='2s'},
                      {at='1s', action='pause', target='member-2', for='60s'}]
            [store]
            kind = 'etcd'
            endpoints = ['a:1', 'b:2']
            [store.commands]
            chore = 'echo $LEDGERWATCH_FAULT'
            pause = 'grep -c OWED "$LEDGERWATCH_RUN/state/deeds.jsonl"; STOP'
            resume = 'echo resumed; START'
            """);
    advance(first, 7000);
    assertThat(dues().inForce(node -> true))
        .singleElement()
        .asString()
        .contains("on member-2", "clean");

    Injector second = restartAt(9000);
    assertThat(dir.resolve("member-2.silent")).exists();
    assertThat(second.down()).containsExactly("member-2");
    assertThat(folder.log("member-1")).hasContent("1\n3\n5\n7\n9");
    restartAt(10_000);
    restartAt(61_000).close();
    assertThat(folder.log("member-2")).content().matches("1\nresumed\n(\\d+\nresumed\n){2}");
    assertThat(dues().inForce(node -> true)).isEmpty();
    assertThat(dues().unproven(FaultObligationsTest.clock(10_000, 0, 0))).isEmpty();
    assertThat(failed).isEmpty();
  }

  @Test
  void aRestartKeepsAWipedNodeDownAndDoesNotWipeItAgain() throws IOException {
    advance(onLog1("at='1s', action='wipe', for='60s'"), 1000);
    node.restart();
    Path caughtUp = Files.writeString(folder.data("log-1").resolve("segment"), "intents");
    Injector second = restartAt(20_000);
    node.awaitDeath();
    assertThat(caughtUp).exists();
    advance(second, 61_000);
    assertThat(node.alive()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "after='ready',"})
  void aReplacementEndsWhatItHearsThatTheLostHostApplied(String after) throws IOException {
    try (Injector injector =
        start(
            """
            faults = [{%s at='1s', action='pause', target='member-2', for='2s'}]
            store = {kind = 'etcd', endpoints = ['a:1', 'b:2'], commands = {pause = 'echo again', resume = 'echo resumed'}}
            """
                .formatted(after))) {
      FaultRecord heard =
          FaultRecord.begun(0, 1, "member-2", 1000, 0).with(FaultRecord.Undo.OWED).seen("");
      book.note(FaultRecords.of(List.of(heard)));
      injector.joinAt(20_000, 24_000);
      advance(injector, 24_000);
      assertThat(folder.log("member-2")).hasContent("resumed");
      assertThat(reported).last().extracting(AppliedFault::untilMillis).isEqualTo(24_000L);
    }
  }

  @Test
  void aUsersClusterIsReachedThroughItsCommandsAndLeftWhole() throws IOException {
    try (Injector injector =
        start(
            """
            faults = [{at='1s', action='kill', target='member-2'}]
            [store]
            kind = 'etcd'
            endpoints = ['a:1', 'b:2; exit 1']
            commands = {kill = 'echo "down $1 $2"; STOP', restart = 'echo "up $2"'}
            """)) {
      advance(injector, 1000);
    }
    assertThat(folder.log("member-2")).hasContent("down b:2; exit 1 2\nup 2");
  }

  @Test
  void aCommandThatFailsIsToldWithItsFaultAndTheLogOfItsOwnWords() throws IOException {
    try (Injector injector =
        start(
            """
            faults = [
              {at='1s', action='kill', target='member-1', for='1s'},
              {at='1s', action='pause', target='member-2', for='1s'},
              {at='50s', action='pause', target='member-2'}]
            [store]
            kind = 'etcd'
            endpoints = ['a:1', 'b:2']
            commands = {kill = 'echo expired key; exit 4', restart = 'true', pause = 'STOP', resume = 'false'}
            """)) {
      advance(injector, 1000);
      advance(injector, 2000);
      assertThat(failed)
          .satisfiesExactly(
              text ->
                  assertThat(text)
                      .contains("kill member-1 at 1s", "not applied", "status 4", "member-1.log")
                      .doesNotContain("expired key"),
              text ->
                  assertThat(text)
                      .contains("pause member-2 at 1s", "not ended", "commands.resume"));
      assertThat(reported)
          .containsExactly(new AppliedFault(2, "pause", List.of("member-2"), 1000, null, ""));
      assertThat(folder.log("member-1")).content().contains("expired key");
      assertThat(injector.neverBegun()).singleElement().asString().contains("faults[2]");
    }
  }

  /** Applies one fault to the first member of a user's cluster, and ends it. */
  private void strike(String action, String commands) throws IOException {
    leader = "member-1";
    try (Injector injector =
        start(
            """
            faults = [{at='1s', action='%s', target='store-leader', for='1s'}]
            store = {kind = 'etcd', endpoints = ['a:1', 'b:2'], commands = {%s}}
            """
                .formatted(action, commands))) {
      advance(injector, 0);
      while (!injector.neverBegun().isEmpty()) {
        advance(injector, 1000);
      }
      advance(injector, 2000);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "pause", "wipe", "power-loss", "restore", "corrupt", "failover"})
  void aCommandThatChangesNothingIsNoFault(String action) throws IOException {
    strike(action, action + " = 'true', restart = 'true', resume = 'true'");
    assertThat(reported).isEmpty();
    assertThat(failed).singleElement().asString().contains("not applied", "status 0, but");
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void aFailoverThatIsRefusedAtFirstIsOrderedAgain(String refusal) throws IOException {
    String script = "cd \"%s\"; if mkdir asked; then %s; else mkdir switched; fi";
    strike("failover", "failover = '" + script.formatted(dir, refusal) + "'");
    assertThat(failed).isEmpty();
    assertThat(reported).extracting(AppliedFault::number).containsOnly(1);
  }

  @Test
  void aFailoverThatMovesTheLeadersAddressToAnotherServerIsOrderedOnce() throws IOException {
    strike("failover", "failover = 'cd \"%s\"; echo order >>orders; touch moved'".formatted(dir));
    assertThat(failed).isEmpty();
    assertThat(reported).extracting(AppliedFault::number).containsOnly(1);
    assertThat(dir.resolve("orders")).hasContent("order");
  }

  @Test
  @KnownIssue(
      value = "a rejoin takes up no fault that has after or until",
      failsWith = "what is down after the rejoin")
  void aRestartTakesUpALastingFaultThatCameAfterAnother() throws IOException {
    Injector first =
        start(
            """
            faults = [{at='1s', action='chore', target='member-1'},
                      {at='1s', after='previous', action='pause', target='member-2', for='60s'}]
            store = {kind = 'etcd', endpoints = ['a:1', 'b:2'], commands = {chore = 'true', pause = 'STOP', resume = 'START'}}
            """);
    for (long millis = 1000; millis <= 7000; millis += 1000) {
      advance(first, millis);
    }
    assertThat(first.down()).containsExactly("member-2");

    try (Injector second = restartAt(9000)) {
      assertThat(second.down()).as("what is down after the rejoin").contains("member-2");
    }
  }

  @Test
  void aFailoverThatALoneEndpointsServiceHasAcceptedIsNotOrderedAgain() throws IOException {
    oneEndpoint = true;
    strike("failover", "failover = 'cd \"%s\"; echo order >>orders'".formatted(dir));
    assertThat(failed).singleElement().asString().contains("no other server took the writes");
    assertThat(dir.resolve("orders")).hasContent("order");
  }

  @Test
  void killingADeadMemberIsNoFault() throws IOException {
    Files.createFile(dir.resolve("member-1.silent"));
    strike("kill", "kill = 'true', restart = 'true'");
    assertThat(reported).isEmpty();
    assertThat(failed).singleElement().asString().contains("member-1 had died already");
  }

  @Test
  void aMemberThatItsSupervisorRestartsAtOnceWasKilled() throws IOException {
    strike("kill", "kill = 'touch $LEDGERWATCH_RUN/member-1.restarted', restart = 'true'");
    assertThat(failed).isEmpty();
    assertThat(reported).extracting(AppliedFault::detail).containsOnly("");
  }

  @Test
  void aMemberThatItsSupervisorBringsBackIsKilledAgainAndItsPauseIsEnded() throws IOException {
    try (Injector injector =
        start(
            """
            faults = [
              {at='1s', action='kill', target='member-1'},
              {at='2s', action='kill', target='member-1'},
              {at='3s', action='pause', target='member-1', for='1s'}]
            [store]
            kind = 'etcd'
            endpoints = ['a:1']
            commands = {kill = 'echo kill; STOP', pause = 'echo pause; STOP', resume = 'echo resume'}
            """)) {
      for (int millis = 1000; millis <= 4000; millis += 1000) {
        advance(injector, millis);
        Files.deleteIfExists(dir.resolve("member-1.silent"));
      }
      assertThat(folder.log("member-1")).hasContent("kill\nkill\npause\nresume");
      assertThat(failed).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"START", "START; echo no such process; false"})
  void aPauseIsResumedThoughAKillShouldHaveEndedIt(String resume) throws IOException {
    try (Injector injector =
        start(
            """
            faults = [
              {at='1s', action='pause', target='member-1', for='5s'},
              {at='2s', action='kill', target='member-1', for='1s'}]
            [store]
            kind = 'etcd'
            endpoints = ['a:1']
            commands = {pause = 'STOP', resume = '%s', kill = 'true', restart = 'true'}
            """
                .formatted(resume))) {
      advance(injector, 1000);
      advance(injector, 2000);
    }
    assertThat(dir.resolve("member-1.silent")).doesNotExist();
    assertThat(failed).isEmpty();
  }

  @Test
  void aKillThatItsSupervisorHasEndedHoldsUpNoRestart() throws IOException {
    try (Injector injector =
        start(
            """
            faults = [
              {at='1s', action='kill', target='member-1'},
              {at='2s', action='wipe', target='member-1', for='1s'}]
            store = {kind = 'etcd', endpoints = ['a:1'], commands = {kill = 'STOP', wipe = 'STOP', restart = 'START'}}
            """)) {
      advance(injector, 1000);
      Files.delete(dir.resolve("member-1.silent"));
      advance(injector, 2000);
      advance(injector, 3000);
      assertThat(dir.resolve("member-1.silent")).doesNotExist();
    }
  }

  @Test
  void aChangeOfLeaderIsNoFailoverIfEveryOrderFailed() throws IOException {
    leader = "member-1";
    try (Injector injector =
        start(
            """
            faults = [{at='1s', action='failover'}]
            store = {kind = 'etcd', endpoints = ['a:1', 'b:2'], commands = {failover = 'STOP; exit 255'}}
            """)) {
      await()
          .pollInSameThread()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                injector.advance(1000, "", true);
                return Files.exists(dir.resolve("member-1.silent"));
              });
      leader = "member-2";
      injector.settle();
    }
    assertThat(reported).isEmpty();
    assertThat(failed).singleElement().asString().contains("status 255");
  }

  @Test
  void theCloseWaitsForNoRecurrenceOfAFaultThatHasStruck() throws IOException {
    try (Injector injector =
        start(
            """
            faults = [{at='1s', action='upkeep', target='log-1', every='1s'}]
            [store.commands]
            upkeep = 'cd $LEDGERWATCH_RUN; while [ -e hold ]; do sleep 0.05; done'
            """)) {
      advance(injector, 1000);
      Files.createFile(dir.resolve("hold"));
      injector.advance(3000, "", true);
      injector.advance(5000, "", false);
      boolean applying = injector.applying();
      Files.delete(dir.resolve("hold"));
      assertThat(applying).isFalse();
    }
  }

  @Test
  void aFaultThatStrikesAfterTheLastAuditIsUndoneAndDoesNotCount() throws IOException {
    try (Injector injector =
        start(
            """
            faults = [{at='1s', action='upkeep', target='log-1'}]
            [store.commands]
            upkeep = 'cd $LEDGERWATCH_RUN; touch begun; until [ -e go ]; do sleep 0.05; done'
            undo-upkeep = 'touch $LEDGERWATCH_RUN/undone'
            """)) {
      injector.advance(1000, "", true);
      await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(dir.resolve("begun")));
      injector.advance(2000, "", false);
      assertThat(injector.applying()).isTrue();
      injector.auditEnded();
      Files.createFile(dir.resolve("go"));
    }
    assertThat(dir.resolve("undone")).exists();
    assertThat(reported).isEmpty();
    assertThat(dues().unproven(FaultObligationsTest.clock(10_000, 0, 0)))
        .singleElement()
        .asString()
        .contains("was not applied");
  }

  @Test
  void aMemberThatRestartedAndAnswersWasNotPaused() throws IOException {
    strike("pause", "pause = 'touch $LEDGERWATCH_RUN/member-1.restarted', resume = 'true'");
    assertThat(reported).isEmpty();
    assertThat(failed).singleElement().asString().contains("not applied", "went on answering");
  }

  @Test
  void aFaultLastsUntilItIsSeen() throws IOException {
    strike("pause", "pause = '(sleep 0.3; STOP) &', resume = 'START'");
    assertThat(failed).isEmpty();
    assertThat(reported).hasSize(2);
    assertThat(dir.resolve("member-1.silent")).doesNotExist();
  }

  /** The prefix stands in for a host: it logs the step that it is sent, and then runs more. */
  private Injector onHosts(String more, String... faults) throws IOException {
    return start(
        """
        faults = [{target='member-1',%s}]
        [store]
        kind = 'etcd'
        endpoints = ['127.0.0.1:1', '127.0.0.2:1', '127.0.0.3:1']
        host.data = '/data'
        commands.start = 'true'
        commands.via = '''echo $(sed -n 's/^exec .* ledgerwatch \\([a-z-]*\\) .*/\\1/p') $LEDGERWATCH_KEEP; %s; :'''
        """
            .formatted(String.join("},{target='member-1',", faults), more));
  }

  @Test
  void ofTwoBuiltInCutsOnOneMemberEachEndsAtItsOwnTime() throws IOException {
    Injector injector =
        onHosts(
            ":", "at='1s', action='partition', for='2s'", "at='2s', action='isolate', for='3s'");

    LongStream.of(1000, 2000, 3000).forEach(millis -> advance(injector, millis));
    assertThat(folder.log("member-1")).hasContent("partition\nisolate\nheal isolate");
    assertThat(book.known().inForce()).hasSize(1);

    advance(injector, 5000);
    assertThat(folder.log("member-1")).content().endsWith("heal isolate\nheal\n");
    assertThat(book.known().inForce()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"full-disk", "slow", "packet-loss"})
  void aMemberThatABuiltInFaultHasSilencedCanBeKilled(String first) throws IOException {
    try (Injector injector =
        onHosts("STOP", "at='1s', action='" + first + "'", "at='2s', action='kill'")) {
      advance(injector, 1000);
      advance(injector, 2000);

      assertThat(failed).isEmpty();
      assertThat(folder.log("member-1")).hasContent(first + "\nkill");
    }
  }

  @Test
  void aBridgeOverIdleLinksIsAppliedAndTheReportSaysSo() throws IOException {
    String idle = "[ -z \"$LEDGERWATCH_PEERS\" ] || exit " + Via.NO_TRAFFIC;
    try (Injector injector = onHosts(idle, "at='1s', action='isolate', shape='bridge'")) {
      advance(injector, 1000);
    }

    assertThat(failed).isEmpty();
    assertThat(reported.get(0).text()).contains("it sent nothing over the links that were cut");
  }

  @Test
  void aBridgeThatMeetsNoPacketOfTheLeaderHasFailed() throws IOException {
    leader = "member-1";
    String idle = "[ -z \"$LEDGERWATCH_FAULT\" ] || exit " + Via.NO_TRAFFIC;
    try (Injector injector = onHosts(idle, "at='1s', action='isolate', shape='bridge'")) {
      advance(injector, 1000);
    }

    assertThat(failed).singleElement().asString().contains("reach each other in another way");
    assertThat(reported).isEmpty();
  }

  @Test
  void aBuiltInFaultCountsFromItsEffectAndThenLastsAsPlanned() throws IOException {
    String slowPrefix =
        "until [ -e $LEDGERWATCH_RUN/go ]; do sleep 0.01; done; echo fault $LEDGERWATCH_FAULT has been in force for 500 ms";
    try (Injector injector = onHosts(slowPrefix, "at='1s', action='partition', for='2s'")) {
      injector.advance(1000, "", true);
      await().until(() -> !book.known().inForce().isEmpty());
      injector.advance(9000, "", true);
      Files.createFile(dir.resolve("go"));
      injector.settle();
      advance(injector, 10_499);
      assertThat(injector.down()).containsExactly("member-1");
      advance(injector, 10_500);
    }

    assertThat(reported)
        .last()
        .extracting(AppliedFault::atMillis, AppliedFault::untilMillis)
        .containsExactly(8500L, 10_500L);
  }

  @ParameterizedTest
  @ValueSource(strings = {", for='60s'", ""})
  void aFaultThatItsHostFindsOverAlreadyBarsAPassAndEndsWhenItWasLastSeen(String length)
      throws IOException {
    String lapsed = "[ \"$LEDGERWATCH_EXPECTED\" != partition ] || exit " + Via.LAPSED;
    try (Injector injector = onHosts(lapsed, "at='1s', action='partition'" + length)) {
      advance(injector, 1000);
      advance(injector, 61_000);
    }

    assertThat(failed).singleElement().asString().contains("not in force for all of its time");
    assertThat(reported).last().extracting(AppliedFault::untilMillis).isEqualTo(1000L);
    assertThat(book.known().inForce()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMemberThatIsSlowToListenAgainHasUntilTheRunsEnd(boolean comesUp) throws IOException {
    String down =
        "if [ $LEDGERWATCH_FAULT ]; then STOP; elif [ -e $LEDGERWATCH_RUN/member-1.silent ]; then exit %d; fi"
            .formatted(Via.NOT_UP);
    try (Injector injector = onHosts(down, "at='1s', action='kill', for='1s'")) {
      advance(injector, 1000);
      advance(injector, 2000);
      assertThat(failed).isEmpty();
      if (comesUp) {
        Files.delete(dir.resolve("member-1.silent"));
      }
    }

    assertThat(failed).hasSize(comesUp ? 0 : 1).allMatch(text -> text.contains("does not listen"));
    assertThat(book.known().inForce()).hasSameSizeAs(failed);
  }

  @ParameterizedTest
  @CsvSource({
    "partition, member-2, nothing, false",
    "isolate, member-1, nothing, false",
    "isolate, member-2, member-2.behind, false",
    "partition, member-2, member-1.silent, true",
    "isolate, member-2, member-1.behind, true",
    "isolate, member-1, member-2.behind, true"
  })
  void aTeamsOwnCutCountsOnceItsMemberIsSeenToBeCutOff(
      String action, String leads, String effect, boolean counts) throws IOException {
    replicas = List.of("member-1", "member-2");
    leader = leads;
    patience = Duration.ofSeconds(counts ? 60 : 2);

    try (Injector injector =
        start(
            """
            faults = [{at='1s', action='%1$s', target='member-1', for='1s'}]
            store = {kind = 'etcd', endpoints = ['a:1', 'b:2'], commands = {%1$s = 'touch $LEDGERWATCH_RUN/%2$s', heal = 'true'}}
            """
                .formatted(action, effect))) {
      advance(injector, 1000);
      advance(injector, 2000);
    }

    assertThat(failed).hasSize(counts ? 0 : 1).allMatch(text -> text.contains("went on answering"));
    assertThat(reported).hasSize(counts ? 2 : 0).allMatch(fault -> !fault.text().contains("ran"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"slow", "clock"})
  @KnownIssue(
      value =
          "a team's own command that slows a member or shifts its clock is not checked for an effect",
      failsWith = "not to be empty")
  void aTeamsOwnCommandThatDoesNothingBarsAPass(String action) throws IOException {
    strike(action, "%1$s = 'true', undo-%1$s = 'true'".formatted(action));
    assertThat(failed).isNotEmpty();
  }

  @Test
  void aBuiltInKillEndsInTheReportWhenTheMemberAnswersThroughAnotherFault() throws IOException {
    try (Injector injector =
        onHosts(
            "STOP",
            "at='1s', action='packet-loss', for='90s'",
            "at='2s', action='kill', for='60s'")) {
      LongStream.of(1000, 2000, 3000).forEach(millis -> advance(injector, millis));
      Files.delete(dir.resolve("member-1.silent"));

      await().until(() -> book.of(2).values().stream().allMatch(one -> one.untilMillis() != null));
      assertThat(book.of(2).values()).extracting(FaultRecord::untilMillis).containsExactly(3000L);
    }
  }

  @Test
  void aKillEndsInTheReportWhenASupervisorHasTheMemberBack() throws IOException {
    try (Injector injector =
        start(
            """
            faults = [{at='1s', action='kill', target='member-1', for='60s'}]
            store = {kind = 'etcd', endpoints = ['a:1', 'b:2'], commands = {kill = 'STOP', restart = 'echo up'}}
            """)) {
      advance(injector, 1000);
      advance(injector, 3000);
      Files.delete(dir.resolve("member-1.silent"));
      await().until(() -> book.of(1).values().stream().allMatch(one -> one.untilMillis() != null));
      advance(injector, 61_000);
    }

    assertThat(reported).last().extracting(AppliedFault::untilMillis).isEqualTo(3000L);
    assertThat(folder.log("member-1")).hasContent("up");
    assertThat(failed).isEmpty();
  }

  @Test
  void ofAPartitionOfAGatewayOnlyTheCommandIsKnown() throws IOException {
    strike("partition", "partition = 'true', heal = 'true'");
    assertThat(failed).isEmpty();
    assertThat(reported).allSatisfy(fault -> assertThat(fault.text()).contains("the command ran"));
    assertThat(reported).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"partition, heal", "kill, restart", "pause, resume", "slow, undo-slow"})
  void aFaultWhoseCommandFailedIsUndoneAllTheSame(String action, String undo) throws IOException {
    strike(action, "%s = 'STOP; exit 255', %s = 'START'".formatted(action, undo));
    assertThat(failed).singleElement().asString().contains("status 255");
    assertThat(dir.resolve("member-1.silent")).doesNotExist();
  }

  @Test
  void aFaultOfTheStoresLeaderWaitsUntilThereIsOneAndThenLastsAsPlanned() throws IOException {
    try (Injector injector =
        start(
            """
            faults = [{at='6s', action='restore', target='store-leader', for='2s'}]
            [store]
            kind = 'etcd'
            endpoints = ['a:1', 'b:2']
            commands = {backup = 'echo copy', restore = 'echo back $LEDGERWATCH_MILLIS; STOP', restart = 'echo up'}
            """)) {
      advance(injector, 1000);
      advance(injector, 6000);
      assertThat(injector.neverBegun()).singleElement().asString().contains("no leader");
      leader = "member-2";
      await()
          .until(
              () -> {
                advance(injector, 9000);
                return !reported.isEmpty();
              });
      advance(injector, 10_999);
      assertThat(injector.down()).containsExactly("member-2");
      advance(injector, 11_000);
    }
    assertThat(folder.log("member-1")).hasContent("copy");
    assertThat(folder.log("member-2")).hasContent("copy\nback 5000\nup");
    assertThat(failed).isEmpty();
  }

  /** Patroni clones a member only into a folder with nothing in it. */
  @Test
  void aWipeLeavesNoFolderBehind() throws IOException {
    Injector injector = onLog1("at='1s', action='wipe'");
    Files.createDirectories(folder.data("log-1").resolve("data/base"));
    Path outside = Files.createFile(Files.createDirectory(dir.resolve("other")).resolve("kept"));
    Files.createSymbolicLink(folder.data("log-1").resolve("data/link"), dir.resolve("other"));
    Files.createSymbolicLink(folder.data("log-1").resolve("link"), dir.resolve("other"));
    advance(injector, 1000);
    assertThat(folder.data("log-1")).isEmptyDirectory();
    assertThat(outside).exists();
  }

  @Test
  void anActionThatTheUserNamesRunsOnAnyNodeAndIsUndone() throws IOException {
    Injector injector =
        start(
            """
            faults = [{at='1s', action='squeeze', target='log-1', for='1s'}]
            store.commands.squeeze = 'echo $LEDGERWATCH_PID > "$LEDGERWATCH_DATA/mark"'
            store.commands.undo-squeeze = 'rm "$LEDGERWATCH_DATA/mark"'
            """);
    advance(injector, 1000);
    assertThat(folder.data("log-1").resolve("mark")).hasContent(Long.toString(node.pid()));
    advance(injector, 2000);
    assertThat(folder.data("log-1")).isEmptyDirectory();
  }
}
