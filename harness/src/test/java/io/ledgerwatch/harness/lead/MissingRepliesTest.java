package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.Mockito.mock;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.Proof;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.log.Settlements;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is heard at the close, and when a run may pass without a reply. */
class MissingRepliesTest {
  private final Close close = new Close();

  @Test
  void anUndisturbedStoreExcusesThemAndTheyAreCounted() {
    close.run(2);
    close.seal(Outcome.ABORTED);

    assertThat(close.finish(2)).contains(Close.PASS);
    assertThat(close.keeper.facts().part(Proof.NONE).unheard())
        .isEqualTo(Settlements.of(List.of(Close.settled(99, Outcome.ABORTED))));
  }

  @Test
  void aNewLeaderExcusesThemIfTheStoreWasNeverDisturbed() {
    close.run(2);
    close.seal(Outcome.ABORTED);
    close.lead();

    assertThat(close.finish(2)).contains(Close.PASS);
  }

  @Test
  void aCrashWhileTheTransfersWereOpenBarsAPass() {
    close.run(2);
    close.lagWindows = 1_000;
    close.tails.put("b", "recovered");
    close.run(2);
    close.seal(Outcome.ABORTED);
    close.run(0.2);
    close.lagWindows = 0;

    assertLost();
  }

  @Test
  void aCrashThatOnlyTheLastReadingShowsBarsAPass() {
    close.run(2);
    close.tails.put("b", "recovered");
    close.seal(Outcome.ABORTED);

    assertLost();
  }

  @Test
  void aNewLeaderCannotTellWhenTheTransfersWereOpen() {
    close.run(2);
    close.tails.put("b", "recovered");
    close.run(2);
    close.seal(Outcome.ABORTED);
    close.lead();

    assertLost();
  }

  @Test
  void aStatusThatIsNotWholeDoesNotShowThatTheTransfersWereOpen() {
    close.run(2);
    close.whole = false;
    close.run(0.2);
    close.tails.put("b", "recovered");
    close.run(2);
    close.whole = true;
    close.seal(Outcome.ABORTED);

    assertLost();
  }

  @Test
  void aCrashBeforeTheyWereMadeOrAfterTheyWereExcusedDoesNot() {
    close.run(1);
    close.tails.put("a", "recovered");
    close.run(2);
    close.seal(Outcome.ABORTED);
    close.run(1);
    close.tails.put("a", "recovered again");

    assertThat(close.finish(2)).contains(Close.PASS);
  }

  @Test
  void aSettlementAsCommittedHidesNoLoss() {
    close.run(2);
    close.tails.put("b", "recovered");
    close.seal(Outcome.COMMITTED);

    assertThat(close.finish(2)).contains(Close.PASS);
  }

  @Test
  void anAdapterThatCannotTellIsToldWhatToAdd() {
    close.tails.put("a", "");
    close.run(2);
    close.seal(Outcome.ABORTED);

    assertLost();
    assertThat(close.keeper.facts().obstacles().get(0).text()).contains("Store.state");
  }

  @Test
  void aMemberThatNeverAnswersExcusesNothing() {
    close.tails.remove("b");
    close.run(2);
    close.seal(Outcome.ABORTED);

    assertThat(close.finish(8)).isEmpty();
  }

  @Test
  void aReplyThatIsKnownToHaveOutlivedTheQuorumBarsAPass() {
    close.run(2);
    close.keeper.learn(Witnesses.told(List.of(new TransferId(Close.STREAM, 99)), List.of()));
    close.seal(Outcome.COMMITTED);

    assertLost();
  }

  @Test
  void aWitnessThatIsGoneIsWaitedForAndThenBarsNothing() {
    close.workerUp = false;
    close.answered = Set.of("log-1", "log-2");

    assertThat(close.finish(3)).isEmpty();
    assertThat(close.finish(2)).contains(Close.PASS);
  }

  @Test
  void theWaitForAWitnessBeginsWhenTheLogIsClosed() {
    close.workerUp = false;
    close.openStreams = 1;
    close.finish(5);
    close.openStreams = 0;

    assertThat(close.finish(3)).isEmpty();
  }

  @Test
  void aWorkerThatComesBackIsInTheStatusThatCounts() {
    close.workerUp = false;
    close.beating = false;
    close.finish(5);
    close.polling = false;
    close.workerUp = true;
    close.finish(0.5);

    assertThat(close.witnesses.isOver()).isFalse();
  }

  @Test
  void aLogNodeIsAWitnessToo() {
    close.answered = Set.of("log-1", "log-2");
    assertThat(close.finish(2)).isEmpty();
  }

  @Test
  void whatALauncherHandsInIsInTheStatusThatCounts() {
    close.workerUp = false;
    close.finish(2);
    close.polling = false;
    close.keeper.learn(Witnesses.testified("worker-1"));
    close.witnesses.call(true);
    assertThat(close.finish(1)).isEmpty();

    close.polling = true;
    assertThat(close.finish(0.5)).contains(Close.PASS);
  }

  @Test
  void aWitnessThatSpeaksAfterItWasGivenUpIsInTheStatusThatCounts() {
    close.workerUp = false;
    close.beating = false;
    close.finish(5);
    assertThat(close.witnesses.isOver()).isTrue();

    close.polling = false;
    close.keeper.learn(Witnesses.testified("worker-1"));
    close.finish(0.5);
    assertThat(close.witnesses.isOver()).isFalse();
  }

  @Test
  void repliesThatAPassNeedsAreWaitedForUntilTheirDiskIsRead() {
    close.stopped = false;
    close.run(2);
    close.workerUp = false;
    close.tails.put("b", "recovered");
    close.seal(Outcome.ABORTED);
    close.run(2);

    assertThat(close.finish(20)).isEmpty();
    assertThat(close.obstacles()).isEmpty();
    assertThat(close.witnesses.isOver()).isFalse();

    close.unheard = List.of();
    close.keeper.learn(Witnesses.testified("worker-1"));
    assertThat(close.finish(1)).contains(Close.PASS);
  }

  @Test
  void aLossIsCountedExactlyOnlyIfEveryStreamIsVouchedFor() {
    close.run(2);
    LossExhibit.Fork fork = new LossExhibit.Fork(new Heartbeat(9, 1, 5), new Heartbeat(3, 2, 1));
    Exhibit loss = new LossExhibit(fork, null, 0, 1, 5, new Finding.Lost(0, 0, true), List.of());
    close.keeper.file(List.of(loss), Check.HEARTBEAT, Instant.EPOCH, List.of());
    close.finish(1);
    assertThat(close.keeper.facts().loss().orElseThrow().lost().exact()).isTrue();

    close.tails.put("b", "restored");
    close.seal(Outcome.COMMITTED);
    close.finish(1);
    assertThat(close.keeper.facts().loss().orElseThrow().lost().exact()).isFalse();
  }

  @Test
  void aLossWithNoCrashVoidsTheExcuseOfWhatIsNotVerified() {
    close.run(2);
    close.seal(Outcome.ABORTED);
    close.run(1);
    assertThat(close.unheard).allMatch(Closure::excused);
    LossExhibit.Fork fork = new LossExhibit.Fork(new Heartbeat(9, 1, 5), new Heartbeat(3, 2, 1));
    Exhibit loss = new LossExhibit(fork, null, 0, 1, 5, new Finding.Lost(0, 0, true), List.of());
    close.keeper.file(List.of(loss), Check.HEARTBEAT, Instant.EPOCH, List.of());
    close.finish(1);
    assertThat(close.keeper.facts().loss().orElseThrow().lost().exact()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anElectionBeforeTheyWereRecordedBarsNothingThoughTheAuditIsNotPastIt(boolean allAnswer) {
    close.run(2);
    close.lagWindows = 1_000;
    close.ends = Map.of(Close.STREAM, 99L);
    close.answered = allAnswer ? close.answered : Set.of("log-1", "log-2");
    close.tails.put("b", "elected");
    close.run(0.6);
    close.ends = Map.of(Close.STREAM, 100L);
    close.answered = Set.of("log-1", "log-2", "log-3");
    close.seal(Outcome.ABORTED);
    close.run(0.2);
    close.lagWindows = 0;
    assertThat(close.finish(3).isPresent()).isEqualTo(allAnswer);
  }

  @Test
  void aPartOfTheLogDoesNotTellWhatWasSentAfterAnElection() {
    close.whole = false;
    elect("elected");
    close.whole = true;
    assertNotExcused(List.of(Close.settled(99, Outcome.ABORTED)));
  }

  @Test
  void norDoesAStatusThatWasAskedForBeforeIt() {
    close.run(2);
    long askedAt = close.term().nanoTime();
    close.polling = false;
    elect("elected");
    close.missing.take(close.status().join(), askedAt, 0);
    close.polling = true;
    assertNotExcused(List.of(Close.settled(99, Outcome.ABORTED)));
  }

  @Test
  void aStoreThatHasNoTokenMayHaveHadAnElectionAtAnyTime() {
    elect("");
    assertNotExcused(List.of(Close.settled(99, Outcome.ABORTED)));
  }

  @Test
  void aStreamWithNothingOpenIsNotKnownToHaveSentOnlyLater() {
    elect("elected");
    assertNotExcused(List.of());
  }

  @Test
  void afterALossAnExcuseHoldsForAllButAbortsThatAreNotVerified() {
    Closure aborted = sealed(Outcome.ABORTED).excuse();
    assertThat(isUnvouched(sealed(Outcome.COMMITTED), Facts.NONE)).isTrue();
    assertThat(isUnvouched(sealed(Outcome.COMMITTED).excuse(), Facts.NONE)).isFalse();
    assertThat(isUnvouched(aborted, Facts.NONE)).isTrue();
    assertThat(isUnvouched(aborted.retire(mock(Cursor.class)), Facts.NONE)).isFalse();
    assertThat(isUnvouched(aborted, verifiedBelow(99))).isTrue();
    assertThat(isUnvouched(aborted, verifiedBelow(100))).isFalse();
  }

  private static Closure sealed(Outcome outcome) {
    return Closure.of(Close.STREAM, 1000, List.of(Close.settled(99, outcome)));
  }

  private static Facts verifiedBelow(long sequence) {
    Join.Floor floor = new Join.Floor(sequence, new long[0]);
    Join.State join = new Join.State(Map.of(Close.STREAM, floor), Map.of(), 0, 0);
    return Facts.of(new Progress(new Heartbeat(1, 0, 0), 1, Map.of("a", 1L), Tally.ZERO, join));
  }

  private boolean isUnvouched(Closure closure, Facts facts) {
    close.unheard = List.of(closure);
    return !MissingReplies.unvouched(close.status().join(), facts).isEmpty();
  }

  /** A member's token changes while the log has 99 intents, and the audit stays before that. */
  private void elect(String token) {
    close.run(2);
    close.lagWindows = 1_000;
    close.ends = Map.of(Close.STREAM, 99L);
    close.tails.put("b", token);
    close.run(0.6);
  }

  private void assertNotExcused(List<Transfer> open) {
    close.ends = Map.of(Close.STREAM, 100L);
    close.unheard = List.of(Closure.of(Close.STREAM, 1000, open));
    close.run(1);
    assertThat(close.unheard).noneMatch(Closure::excused);
  }

  private void assertLost() {
    assertThat(close.finish(3)).isEmpty();
    assertThat(close.obstacles()).containsExactly(ReasonCode.REPLIES_LOST);
    assertThat(close.witnesses.isOver()).isTrue();
  }
}
