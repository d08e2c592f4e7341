package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.AdditionalAnswers.answerVoid;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.ArgumentMatchers.anyBoolean;
import static org.mockito.ArgumentMatchers.anyInt;
import static org.mockito.ArgumentMatchers.anyLong;
import static org.mockito.Mockito.doAnswer;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;
import static org.mockito.Mockito.withSettings;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.AuditStatus;
import io.ledgerwatch.harness.facts.CloseWork;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.facts.HistoryCoverage;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.harness.reads.AreaReading;
import io.ledgerwatch.harness.reads.Question;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.reads.Suspicion;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.harness.search.Searches;
import io.ledgerwatch.wire.CallException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which heartbeat is the last, and when a close is given up. The plan allows a pause of 60 s. */
class ClosingTest {
  private static final int AT_ONCE = 0;
  private static final int LOST_CAUSE = 10;
  private static final int MAX_PAUSE = 60;

  private final Close close = new Close();
  private Closing closing = close.closing();
  private final Audit audit = mock(Audit.class, withSettings().stubOnly());
  private final AuditStatus standing = mock(AuditStatus.class, withSettings().stubOnly());
  private final Searches searches = mock(Searches.class, withSettings().stubOnly());

  /** The heartbeats at which a snapshot was ordered. */
  private final List<Heartbeat> snapshots = new ArrayList<>();

  private boolean takesHeartbeats = true;
  private boolean hasSnapshots = true;
  private boolean needsSnapshot;
  private boolean joined = true;
  private boolean idle = true;
  private boolean knowsLosses = true;
  private boolean forked;

  /** How far the audit says that it has got. */
  private Consumer<WorkDone> work = done -> {};

  private boolean inheritsTheLast;
  private boolean snapshotsRest;
  private Ending ending;

  ClosingTest() {
    when(audit.standing()).thenReturn(standing);
    when(audit.progress()).then(call -> close.keeper.facts().progress());
    when(audit.mark(any(), anyInt(), anyBoolean()))
        .then(
            call -> {
              if (call.<Boolean>getArgument(2)) {
                snapshots.add(call.getArgument(0));
              }
              return takesHeartbeats;
            });
    when(audit.closesAt(any())).then(call -> inheritsTheLast);
    doAnswer(answerVoid((WorkDone done) -> work.accept(done))).when(audit).tell(any());
    doAnswer(call -> snapshotsRest = call.getArgument(0)).when(audit).restSnapshots(anyBoolean());
    when(standing.hasSnapshotFrom(anyLong())).then(call -> hasSnapshots);
    when(standing.needsSnapshotFrom(anyLong(), anyBoolean())).then(call -> needsSnapshot);
    when(standing.hasJoined(anyLong())).then(call -> joined);
    when(standing.waitingFor(anyLong())).then(call -> hasSnapshots ? "" : "replica-2");
    when(searches.idle()).then(call -> idle);
    when(searches.knowsLosses()).then(call -> knowsLosses);
    closing.takeUp(audit);
  }

  /** Does what a leader does for so long, and returns the whole seconds until an ending. */
  private int run(double seconds) {
    int millis = 0;
    for (; millis < 1000 * seconds && ending == null; millis += 200) {
      OptionalLong wanted = closing.wantedLastHeartbeat();
      close.run(0.2);
      acknowledge(wanted);
      boolean moving = closing.getsOn(audit, searches);
      close.keeper.learn(
          Facts.of(Phase.CLOSING, close.keeper.facts().clock().waited(200, 200, moving)));
      ending = closing.ending(audit, searches, forked).orElse(null);
    }
    return millis / 1000;
  }

  private void acknowledge(OptionalLong wanted) {
    closing.mark(audit, searches, new Heartbeats.Acknowledged(close.heartbeat(), 1), wanted);
  }

  private void replaceTheLeader() {
    close.lead();
    closing = close.closing();
    closing.takeUp(audit);
  }

  /** Like {@link #run}, with a new leader after every five seconds. */
  private int runWithNewLeaders(Runnable afterEach) {
    int seconds = run(5);
    while (ending == null && seconds < 1000) {
      replaceTheLeader();
      afterEach.run();
      seconds += run(5);
    }
    return seconds;
  }

  private CloseWork saved() {
    return close.keeper.facts().part(CloseWork.NONE);
  }

  private long now() {
    return close.keeper.facts().clock().waitedMillis();
  }

  private void findALoss(boolean exact) {
    LossExhibit.Fork fork = new LossExhibit.Fork(new Heartbeat(2, 2, 0), Heartbeat.NONE);
    Exhibit loss = new LossExhibit(fork, null, 0, 0, 1, new Finding.Lost(0, 0, exact), List.of());
    close.keeper.file(List.of(loss), Check.HEARTBEAT, Instant.EPOCH, List.of());
  }

  private void ruleOut(ReasonCode code) {
    close.keeper.ruleOutPass(new Reason(code, "No."));
  }

  private void assertGivesUp(int after, ReasonCode... why) {
    assertThat(run(1000)).isEqualTo(after);
    assertThat(ending.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(ending.reasons()).extracting(Reason::code).containsExactly(why);
  }

  @Test
  void aPassRestsOnASnapshotAtOneLastHeartbeat() {
    needsSnapshot = true;
    run(1);
    assertThat(ending).isEqualTo(Close.PASS);
    assertThat(snapshots).hasSize(1);
    assertThat(closing.logIsFinal()).isTrue();
    assertThat(close.keeper.facts().skipped()).isEmpty();
  }

  @Test
  void onlyAHeartbeatThatWasSentAfterTheLogClosedFollowsAllTransfers() {
    findALoss(true);
    Heartbeats.Acknowledged early = new Heartbeats.Acknowledged(Heartbeat.NONE.next(0, 0), 1);
    closing.mark(audit, searches, early, closing.wantedLastHeartbeat());
    assertThat(snapshots).hasSize(1);

    close.run(1);
    assertThat(closing.wantedLastHeartbeat()).isPresent();
    acknowledge(closing.wantedLastHeartbeat());
    assertThat(snapshots).hasSize(2);
    assertThat(closing.wantedLastHeartbeat()).isEmpty();
  }

  @Test
  void theLastHeartbeatComesAfterAFaultThatIsSlowToStrike() {
    acknowledge(closing.wantedLastHeartbeat());
    close.run(1);
    acknowledge(closing.wantedLastHeartbeat());
    assertThat(snapshots).hasSize(1);
    FaultRecords deeds = FaultRecords.NONE;
    for (int second = 0; second < 5; second++) {
      deeds = deeds.beat();
      close.keeper.learn(Facts.of(deeds));
      assertThat(closing.getsOn(audit, searches)).isTrue();
      run(1);
    }
    assertThat(ending).isNull();
    assertThat(snapshots).hasSize(1);
    run(3);
    assertThat(ending).isEqualTo(Close.PASS);
    assertThat(snapshots).hasSize(2);
  }

  @Test
  void aReadThatIsStillInDoubtBarsAPass() {
    when(audit.hasUnjudgedReads(anyLong())).thenReturn(true);
    assertGivesUp(MAX_PAUSE, ReasonCode.CLOSING_INCOMPLETE);
    assertThat(closing.logIsFinal()).isTrue();
  }

  @Test
  void suchAReadDoesNotHoldUpAFail() {
    when(audit.hasUnjudgedReads(anyLong())).thenReturn(true);
    findALoss(true);
    assertGivesUp(AT_ONCE);
  }

  @Test
  void aHeartbeatThatTheAuditDoesNotTakeIsNotTheLast() {
    takesHeartbeats = false;
    assertGivesUp(MAX_PAUSE, ReasonCode.CLOSING_INCOMPLETE);
  }

  @Test
  void aHeartbeatThatWasSentBeforeTheLogClosedIsNotTheLast() {
    OptionalLong early = closing.wantedLastHeartbeat();
    close.run(0.5);
    acknowledge(early);
    OptionalLong wanted = closing.wantedLastHeartbeat();
    assertThat(wanted).hasValue(100);

    close.counts = new Counts(100, 1, 0, 0);
    close.run(0.5);
    acknowledge(wanted);
    assertThat(snapshots).isEmpty();
    assertThat(closing.wantedLastHeartbeat()).hasValue(101);
  }

  @Test
  void aNewAuditNeedsANewLastHeartbeat() {
    close.lagWindows = 1000;
    run(1);
    assertThat(closing.wantedLastHeartbeat()).isEmpty();
    closing.takeUp(audit);
    assertThat(closing.wantedLastHeartbeat()).hasValue(100);
  }

  @Test
  void anotherSnapshotIsOrderedWhileACopyLacksTheLast() {
    close.lagWindows = 1000;
    run(1);
    assertThat(snapshots).hasSize(1);
    needsSnapshot = true;
    run(0.2);
    assertThat(snapshots).hasSize(2);
  }

  @Test
  void aLogThatStaysOpenIsSealedAndWhatThereIsGetsChecked() {
    close.openStreams = 1;
    run(1.4);
    assertThat(closing.sealsEveryStream()).isFalse();
    run(1.4);
    assertThat(closing.sealsEveryStream()).isTrue();
    assertThat(snapshots).isEmpty();
    run(2);
    assertThat(snapshots).hasSize(1);
    assertThat(closing.logIsFinal()).isFalse();
    assertGivesUp(MAX_PAUSE - 2, ReasonCode.CLOSING_INCOMPLETE);
    assertThat(ending.reasons().get(0).text())
        .endsWith(
            "waited for the intent log. The open transfers of 1 streams could not be settled with the store.");
  }

  @Test
  void aFindingIsLookedForOnEveryCopyWithoutWaitingForTheLog() {
    close.openStreams = 1;
    findALoss(true);
    run(0.2);
    assertThat(snapshots).hasSize(1);
  }

  @Test
  void theLogIsNotFinalWhileAWorkerHasMoreToSay() {
    close.handingIn = true;
    run(2);
    assertThat(closing.logIsFinal()).isFalse();
  }

  @Test
  void aWitnessThatIsGoneBarsNothing() {
    close.workerUp = false;
    run(6);
    assertThat(ending).isEqualTo(Close.PASS);
  }

  @Test
  void aSuspicionThatItLeftOpenDoes() {
    close.workerUp = false;
    Question question = new Question.NoBalance(new Row(How.LATER_READ, 1, 0, null, null), 0);
    close.keeper.learn(
        Facts.of(Suspicions.NONE.with(new Suspicion("worker-1", 1, null, 0, question))));

    assertGivesUp(MAX_PAUSE, ReasonCode.UNSETTLED_READ);
  }

  static Stream<Object[]> waits() {
    return Stream.of(
        waits(AT_ONCE, "nothing", it -> {}),
        waits(LOST_CAUSE, "the log's count", it -> it.close.openStreams = 1),
        waits(LOST_CAUSE, "a copy", it -> it.hasSnapshots = false),
        waits(LOST_CAUSE, "the ledger check", it -> it.joined = false),
        waits(LOST_CAUSE, "the slots", it -> it.knowsLosses = false),
        waits(MAX_PAUSE, "a search", it -> it.idle = false));
  }

  private static Object[] waits(int seconds, String what, Consumer<ClosingTest> change) {
    return new Object[] {seconds, Named.of(what, change)};
  }

  @ParameterizedTest
  @MethodSource("waits")
  void aRunThatHasFailedWaitsSoLongFor(int seconds, Consumer<ClosingTest> change) {
    findALoss(true);
    change.accept(this);
    assertThat(run(1000)).isEqualTo(seconds);
    assertThat(ending.verdict()).isNotEqualTo(Verdict.PASS);
  }

  @Test
  void afterAForkNoWindowIsWaitedFor() {
    findALoss(true);
    forked = true;
    hasSnapshots = false;
    assertGivesUp(AT_ONCE);
  }

  @Test
  void afterAForkACopyThatCannotBeReadIsNoFaultOfTheLog() {
    findALoss(true);
    forked = true;
    takesHeartbeats = false;
    knowsLosses = false;
    assertGivesUp(LOST_CAUSE);
  }

  @Test
  void afterAForkALogThatStaysOpenIsStillNamed() {
    findALoss(true);
    forked = true;
    knowsLosses = false;
    close.openStreams = 1;
    assertGivesUp(LOST_CAUSE, ReasonCode.CLOSING_INCOMPLETE);
  }

  /** A worker reads a copy that lacks one of its commits for 15 s. */
  @Test
  void aFailedRunOutwaitsAWorkerThatReadsALostCommitBack() {
    findALoss(true);
    close.handingIn = true;
    assertThat(run(15)).isEqualTo(15);
    close.handingIn = false;
    run(0.2);
    assertThat(closing.getsOn(audit, searches)).isTrue();
    assertGivesUp(AT_ONCE);
  }

  @Test
  void aWorkerThatNeverFinishesIsNamed() {
    close.handingIn = true;
    assertGivesUp(MAX_PAUSE, ReasonCode.CLOSING_INCOMPLETE);
    assertThat(ending.reasons().get(0).text()).contains("waited for a worker");
  }

  @Test
  void noWorkerIsNamedWhileTheLogStaysOpen() {
    close.handingIn = true;
    close.openStreams = 1;
    run(3.2);
    assertGivesUp(MAX_PAUSE, ReasonCode.CLOSING_INCOMPLETE);
    assertThat(ending.reasons().get(0).text()).doesNotContain("waited for a worker");
  }

  @Test
  void norIfAllHaveFinished() {
    takesHeartbeats = false;
    assertGivesUp(MAX_PAUSE, ReasonCode.CLOSING_INCOMPLETE);
    assertThat(ending.reasons().get(0).text()).doesNotContain("waited for a worker");
  }

  @Test
  void aLossIsWorthTheLongWaitOnlyWhileItCanStillBeCounted() {
    findALoss(false);
    knowsLosses = false;
    assertThat(run(2 * LOST_CAUSE)).isEqualTo(2 * LOST_CAUSE);
    ruleOut(ReasonCode.RECORDS_LOST);
    assertGivesUp(AT_ONCE);
  }

  @Test
  void aFailedCheckWaitsForItsExhibits() {
    close.keeper.suspect(Check.TOTAL, 1);
    assertGivesUp(LOST_CAUSE);
  }

  @Test
  void aFailedCheckThatIsExplainedDoesNot() {
    close.keeper.suspect(Check.TOTAL, 1);
    findALoss(true);
    assertGivesUp(AT_ONCE);
  }

  @Test
  void norDoesAnObstacle() {
    ruleOut(ReasonCode.LOAD_LOST);
    assertGivesUp(AT_ONCE);
  }

  @Test
  void aCloseThatOnlySeemsToMoveEndsToo() {
    close.lagWindows = 100_000;
    work = done -> done.add("back and forth", 1 + now() / 200 % 2);

    assertGivesUp(MAX_PAUSE, ReasonCode.CLOSING_INCOMPLETE);
  }

  @Test
  void windowsAfterTheLastHeartbeatAreNoProgress() {
    close.lagWindows = 100_000;
    work = done -> done.through("history", close.heartbeat().ordinal());

    assertGivesUp(MAX_PAUSE, ReasonCode.CLOSING_INCOMPLETE);
  }

  @Test
  void aLongItemThatGetsOnIsWaitedFor() {
    close.lagWindows = 100_000;
    work = done -> done.add("pieces", Math.min(20, now() / 50_000));

    assertThat(run(2000)).isEqualTo(1000 + MAX_PAUSE);
  }

  @Test
  void theDeadlineHoldsThoughEachLeaderDoesTheSameWorkAgain() {
    close.lagWindows = 100_000;
    long[] ledSince = {0};
    work =
        done ->
            done.add("pieces", (now() - ledSince[0]) / 1000)
                .through("history", close.heartbeat().ordinal());

    assertThat(runWithNewLeaders(() -> ledSince[0] = now())).isBetween(MAX_PAUSE, MAX_PAUSE + 10);
    assertThat(ending.reasons()).extracting(Reason::code).contains(ReasonCode.CLOSING_INCOMPLETE);
  }

  @Test
  void aNewLeaderHasTheTimeToDoALongItemAgain() {
    close.lagWindows = 100_000;
    work = done -> done.add("pieces", now() / 1000);
    run(200);
    replaceTheLeader();
    work = done -> done.add("pieces", Math.min(300, now() / 1000 - 200));

    assertThat(run(1000)).isEqualTo(300 + MAX_PAUSE);
  }

  @Test
  void whatANewLeaderCannotDoGetsOnlyTheRestOfTheTime() {
    close.lagWindows = 100_000;
    run(40);
    replaceTheLeader();

    assertGivesUp(MAX_PAUSE - 39, ReasonCode.CLOSING_INCOMPLETE);
  }

  @ParameterizedTest
  @CsvSource({"2000, 1", "6000, 0"})
  void oneThatComesTooLateFirstLearnsTheReason(long lateMillis, int seconds) {
    close.lagWindows = 100_000;
    run(MAX_PAUSE);
    RunClock later = close.keeper.facts().clock().waited(lateMillis, lateMillis, false);
    close.keeper.learn(Facts.of(Phase.CLOSING, later));
    replaceTheLeader();

    assertGivesUp(seconds, ReasonCode.CLOSING_INCOMPLETE);
  }

  @Test
  void aNewLeaderOfAFailedRunGetsItsOwnShortWait() {
    findALoss(true);
    hasSnapshots = false;
    run(LOST_CAUSE - 1);
    replaceTheLeader();

    assertGivesUp(LOST_CAUSE + 1, ReasonCode.CLOSING_INCOMPLETE);
  }

  @Test
  void aFurtherSnapshotIsWorthItsTime() {
    close.lagWindows = 100_000;
    run(20);
    needsSnapshot = true;
    run(0.2);
    needsSnapshot = false;
    work =
        done ->
            done.add("pieces", Math.min(100, done.window() > saved().horizon() ? now() / 1000 : 0));

    assertThat(run(1000)).isBetween(80 + 39, 80 + 41);
  }

  @Test
  void aCopyThatNeverServesASnapshotDoesNotKeepAFailedRunGoing() {
    findALoss(true);
    close.lagWindows = 100_000;
    hasSnapshots = false;
    needsSnapshot = true;

    assertThat(run(1000)).isBetween(LOST_CAUSE, LOST_CAUSE + 1);
  }

  @Test
  void aNewLeaderGoesOnToTheSameLastHeartbeat() {
    close.lagWindows = 1000;
    run(1);
    inheritsTheLast = true;
    replaceTheLeader();
    close.lagWindows = 0;
    run(5);

    assertThat(ending).isEqualTo(Close.PASS);
    assertThat(snapshots).hasSize(1);
  }

  @Test
  void norDoesItCheckOneAgainThatHasBeenVerified() {
    close.lastWord = new CompletableFuture<>();
    run(2);
    replaceTheLeader();
    run(5);

    assertThat(ending).isEqualTo(Close.PASS);
    assertThat(snapshots).hasSize(1);
  }

  @Test
  void butALeaderThatKnewOfNoCloseCannotHaveVerifiedIt() {
    close.lagWindows = 1000;
    run(1);
    close.lagWindows = 0;
    close.run(1);
    replaceTheLeader();
    closing.getsOn(audit, searches);
    assertThat(saved().last().verified()).isFalse();
    run(5);

    assertThat(ending).isEqualTo(Close.PASS);
    assertThat(snapshots).hasSize(2);
  }

  @Test
  void aVerifiedLastHeartbeatServesOnlyWithItsProgress() {
    close.lagWindows = 1000;
    run(1);
    close.keeper.learn(Facts.of(new CloseWork(saved().last().asVerified(), Map.of())));
    replaceTheLeader();
    run(1);

    assertThat(snapshots).hasSize(2);
  }

  static Stream<Named<Consumer<ClosingTest>>> laterEvents() {
    return Stream.of(
        Named.of("a transfer", it -> it.close.counts = new Counts(100, 1, 0, 0)),
        Named.of("a fault", it -> it.close.keeper.learn(Facts.of(FaultRecords.NONE.beat()))),
        Named.of("a fork", it -> it.findALoss(false)));
  }

  @ParameterizedTest
  @MethodSource("laterEvents")
  void aSavedLastHeartbeatDoesNotServeAfter(Consumer<ClosingTest> event) {
    close.lagWindows = 1000;
    run(1);
    event.accept(this);
    inheritsTheLast = true;
    replaceTheLeader();
    run(4);

    assertThat(snapshots.size()).isGreaterThan(1);
  }

  @Test
  void aFaultThatTheSavedLastHeartbeatFollowedIsNotAwaitedAgain() {
    close.lagWindows = 1000;
    close.keeper.learn(Facts.of(FaultRecords.NONE.beat()));
    run(4);
    inheritsTheLast = true;
    replaceTheLeader();
    close.lagWindows = 0;

    assertThat(run(5)).isZero();
    assertThat(snapshots).hasSize(1);
  }

  @Test
  void aRivalsLastHeartbeatDoesNotServeIfItPrecedesAFaultThatIsLongOver() {
    close.keeper.learn(Facts.of(FaultRecords.NONE.beat()));
    closing.getsOn(audit, searches);
    close.run(3);
    close.keeper.learn(Facts.of(CloseWork.NONE.naming(close.heartbeat(), 100, 0)));
    inheritsTheLast = true;

    closing.takeUp(audit);

    assertThat(closing.wantedLastHeartbeat()).hasValue(100);
  }

  @Test
  void theTimeInWhichTheLogWasOpenIsNoWaitForASilentWorker() {
    close.workerUp = false;
    close.openStreams = 1;
    run(10);
    close.openStreams = 0;
    replaceTheLeader();

    assertThat(run(10)).isEqualTo(4);
  }

  @Test
  void aLogWithNoQuorumIsNotBlamedOnTheStore() {
    close.whole = false;
    close.openStreams = 1;
    run(1000);

    assertThat(ending.reasons().get(0).text()).endsWith("waited for the intent log.");
  }

  @Test
  void aFaultThatIsStillAtWorkIsProgress() {
    close.lagWindows = 1000;
    run(2);
    close.keeper.learn(Facts.of(FaultRecords.NONE.beat()));

    assertThat(closing.getsOn(audit, searches)).isTrue();
  }

  @Test
  void theFaultsOfAFailedRunAreNoProgress() {
    findALoss(true);
    hasSnapshots = false;
    run(2);
    close.keeper.learn(Facts.of(FaultRecords.NONE.beat()));

    assertThat(closing.getsOn(audit, searches)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theWaitForASilentNodeIsNotBegunAgain(boolean isAWorker) {
    close.workerUp = !isAWorker;
    close.lastWord = isAWorker ? close.lastWord : new CompletableFuture<>();
    run(3.6);
    replaceTheLeader();

    run(1.4);
    assertThat(ending).isNull();
    run(1);
    assertThat(ending).isEqualTo(Close.PASS);
  }

  @Test
  void aWorkerThatWasBusyGetsTheWholeWaitOfANewLeader() {
    close.handingIn = true;
    run(10);
    close.workerUp = false;
    replaceTheLeader();
    run(0.8);
    replaceTheLeader();

    assertThat(run(10)).isEqualTo(4);
    assertThat(ending).isEqualTo(Close.PASS);
  }

  @Test
  void eachSettlementAndEachPartOfASearchOrABacklogIsProgress() {
    close.openStreams = 1;
    close.counts = new Counts(100, 100, 2, 0);
    run(5);
    assertThat(closing.getsOn(audit, searches)).isFalse();

    close.counts = new Counts(100, 101, 1, 0);
    close.run(0.2);
    assertThat(closing.getsOn(audit, searches)).isTrue();

    doAnswer(call -> call.<WorkDone>getArgument(0).add("searches", 1)).when(searches).tell(any());
    assertThat(closing.getsOn(audit, searches)).isTrue();

    AreaReading area =
        new AreaReading("a", List.of(), 0, 0, 0, 300_000, 0, 0, 0, 0, 0, 0, 0, null, 1);
    close.keeper.learn(Facts.of(new Reading(List.of(area), 0, 0)));
    assertThat(closing.getsOn(audit, searches)).isTrue();
  }

  @Test
  void noRoutineSnapshotDelaysTheLastOne() {
    close.lagWindows = 1000;
    acknowledge(closing.wantedLastHeartbeat());
    assertThat(snapshotsRest).isTrue();

    run(1);
    assertThat(snapshotsRest).isFalse();

    close.keeper.learn(Facts.of(FaultRecords.NONE.beat()));
    run(1);
    assertThat(snapshotsRest).isFalse();
  }

  @Test
  void aFailedRunTakesNoneThatNoSearchNeeds() {
    findALoss(true);
    hasSnapshots = false;
    close.openStreams = 1;
    run(1);
    assertThat(snapshotsRest).isFalse();

    close.openStreams = 0;
    run(1);
    assertThat(snapshotsRest).isTrue();

    idle = false;
    run(0.2);
    assertThat(snapshotsRest).isFalse();
  }

  @Test
  void whatAProofLackedIsTheReason() {
    close.keeper.learn(Facts.of(HistoryCoverage.NONE));
    assertGivesUp(MAX_PAUSE, ReasonCode.HISTORY_LOST);
  }

  @Test
  void repliesThatNeverComeAreTheReason() {
    close.workerUp = false;
    close.tails.remove("b");
    close.seal(Outcome.ABORTED);
    assertGivesUp(MAX_PAUSE, ReasonCode.REPLIES_LOST);
  }

  @Test
  void aCopyThatStaysBehindIsNamed() {
    ruleOut(ReasonCode.LOAD_LOST);
    hasSnapshots = false;
    assertGivesUp(LOST_CAUSE, ReasonCode.CLOSING_INCOMPLETE);
    assertThat(ending.reasons().get(0).text()).endsWith("waited for replica-2.");
  }

  @Test
  void anAuditorThatStaysSilentIsWaitedForAndThenBarsNothing() {
    close.lastWord = new CompletableFuture<>();
    close.lagWindows = 1000;
    run(1);
    close.lagWindows = 0;

    assertThat(run(10)).isEqualTo(4);
    assertThat(closing.stillMillis()).isBetween(3500L, 4500L);
    assertThat(ending).isEqualTo(Close.PASS);
  }

  @Test
  void oneThatIsDownIsNotWaitedFor() {
    close.lastWord =
        CompletableFuture.failedFuture(
            new CallException(CallException.Kind.NOT_DELIVERED, 0, "down"));

    run(1.5);
    assertThat(ending).isEqualTo(Close.PASS);
  }

  @Test
  void aLastCallThatAnObjectionCutsShortListsNobody() {
    close.lastWord = new CompletableFuture<>();
    run(2);
    ruleOut(ReasonCode.HISTORY_LOST);

    assertGivesUp(AT_ONCE);
    assertThat(close.keeper.facts().skipped()).isEmpty();
  }

  @Test
  void aPassNamesTheNodesForWhichNobodySpokeAtTheClose() {
    close.lastWord = new CompletableFuture<>();
    close.answered = Set.of("log-1");
    close.keeper.learn(Witnesses.testified("log-2"));

    run(30);

    assertThat(ending).isEqualTo(Close.PASS);
    assertThat(close.keeper.facts().skipped())
        .singleElement()
        .asString()
        .startsWith("Nobody spoke for auditor-2, log-3 at the close.");
  }

  @Test
  void butNoAuditorWhoseLauncherHasReadItsDisk() {
    close.lastWord = new CompletableFuture<>();
    close.keeper.learn(Witnesses.testified("auditor-2"));

    run(30);

    assertThat(ending).isEqualTo(Close.PASS);
    assertThat(close.keeper.facts().skipped()).isEmpty();
  }
}
