package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.ArgumentMatchers.anyBoolean;
import static org.mockito.ArgumentMatchers.anyInt;
import static org.mockito.ArgumentMatchers.anyLong;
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
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.facts.HistoryCoverage;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.reads.Question;
import io.ledgerwatch.harness.reads.Suspicion;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.harness.search.Searches;
import io.ledgerwatch.wire.CallException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Which heartbeat is the last, and when a close is given up. The plan allows a pause of 60 s. */
class ClosingTest {
  private static final int AT_ONCE = 0;
  private static final int LOST_CAUSE = 10;
  private static final int MAX_PAUSE = 60;

  private final Close close = new Close();
  private final Closing closing = close.closing();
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
  private boolean moving;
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
    when(standing.hasSnapshotFrom(anyLong())).then(call -> hasSnapshots);
    when(standing.needsSnapshotFrom(anyLong(), anyBoolean())).then(call -> needsSnapshot);
    when(standing.hasJoined(anyLong())).then(call -> joined);
    when(standing.waitingFor(anyLong())).then(call -> hasSnapshots ? "" : "replica-2");
    when(searches.idle()).then(call -> idle);
    when(searches.knowsLosses()).then(call -> knowsLosses);
  }

  /** Does what a leader does for so long, and returns the whole seconds until an ending. */
  private int run(double seconds) {
    int millis = 0;
    for (; millis < 1000 * seconds && ending == null; millis += 200) {
      OptionalLong wanted = closing.wantedLastHeartbeat();
      close.run(0.2);
      acknowledge(wanted);
      close.keeper.learn(
          Facts.of(Phase.CLOSING, close.keeper.facts().clock().waited(200, 200, moving)));
      ending = closing.ending(audit, searches, forked).orElse(null);
    }
    return millis / 1000;
  }

  private void acknowledge(OptionalLong wanted) {
    closing.mark(audit, new Heartbeats.Acknowledged(close.heartbeat(), 1), wanted);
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
    closing.mark(audit, early, closing.wantedLastHeartbeat());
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
      long headway = closing.headway(audit, searches);
      deeds = deeds.beat();
      close.keeper.learn(Facts.of(deeds));
      assertThat(closing.headway(audit, searches)).isNotEqualTo(headway);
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
    closing.forgetLastHeartbeat();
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
    assertGivesUp(MAX_PAUSE - 5, ReasonCode.CLOSING_INCOMPLETE);
    assertThat(ending.reasons().get(0).text()).endsWith("waited for the intent log.");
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
    long headway = closing.headway(audit, searches);
    close.handingIn = false;
    run(0.2);
    assertThat(closing.headway(audit, searches)).isNotEqualTo(headway);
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
    moving = true;
    assertGivesUp(10 * MAX_PAUSE, ReasonCode.CLOSING_INCOMPLETE);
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
    long headway = closing.headway(audit, searches);
    close.lagWindows = 0;

    assertThat(run(10)).isEqualTo(4);
    assertThat(closing.headway(audit, searches)).isGreaterThan(headway);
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
