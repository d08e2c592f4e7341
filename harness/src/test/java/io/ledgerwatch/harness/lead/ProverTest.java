package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.facts.Exercise;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.HistoryCoverage;
import io.ledgerwatch.harness.facts.Proof;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.worker.Holdup;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each test takes one thing away from a close that passes. */
class ProverTest {
  private final Close close = new Close();

  @Test
  void aCloseThatHasEverythingPassesAndSaysWhatItVerified() {
    assertThat(close.finish(1)).contains(Close.PASS);
    assertThat(close.keeper.facts().part(Proof.NONE).ends()).isEqualTo(close.ends);
  }

  static Stream<Named<Consumer<Close>>> lacks() {
    return Stream.of(
        Named.of("a log that is whole", it -> it.whole = false),
        Named.of("closed streams", it -> it.openStreams = 1),
        Named.of("a last heartbeat", it -> it.beating = false),
        Named.of("checks through it", it -> it.lagWindows = 1_000),
        Named.of("the order to stop", it -> it.stopped = false),
        Named.of("a worker's replies", it -> it.handingIn = true),
        Named.of("a check that passed", it -> it.keeper.suspect(Check.TOTAL, 1)),
        Named.of("records", it -> it.losses = List.of("Lost.")),
        Named.of(
            "an undisputed log",
            it ->
                it.disputes =
                    List.of(new Dispute(Close.told(1), Close.settled(1, Outcome.ABORTED)))));
  }

  @ParameterizedTest
  @MethodSource("lacks")
  void nothingPassesWithout(Consumer<Close> change) {
    change.accept(close);
    assertThat(close.finish(8)).isEmpty();
  }

  @Test
  void anIngredientThatNeverWorkedAndTooFewTransfersEachBarAPass() {
    close.keeper.learn(Exercise.owing(List.of("vacuum", "merge", "reindex"), 101));
    close.keeper.learn(Exercise.failed("merge", 1, "busy"));
    close.keeper.learn(Exercise.failed("reindex", 1, "no member takes writes"));
    close.keeper.learn(Exercise.failed("reindex", 3, "no lock"));
    close.keeper.learn(Exercise.failed("reindex", 2, "timed out"));
    close.keeper.learn(Exercise.worked("merge"));

    assertThat(close.finish(2).orElseThrow().reasons().toString())
        .contains("\"reindex\" failed every time: no lock", "\"vacuum\" never ran", "100 transfers")
        .doesNotContain("merge");
  }

  @Test
  void aLoadThatHasDoneAllThatItOwesPasses() {
    close.keeper.learn(Exercise.owing(List.of("vacuum"), 100));
    close.keeper.learn(Exercise.worked("vacuum"));

    assertThat(close.finish(2)).contains(Close.PASS);
  }

  @Test
  void aTrickleIsTooLittleLoadAtTheHighestRateToo() {
    Close trickle =
        new Close(bank -> Specs.lasting(Specs.of(bank, 1, 0, 1, 1, 1), Duration.ofHours(1)));

    assertThat(trickle.finish(1).orElseThrow().reasons())
        .extracting(Reason::code)
        .containsExactly(ReasonCode.TOO_LITTLE_LOAD);
  }

  @ParameterizedTest
  @CsvSource({
    "10, Workers waited for a free receipt slot for 10% of the time. A round took 200 ms",
    "9, The store set the pace"
  })
  void tooLittleLoadSaysWhatTheWorkersWaitedForIfThatTookLong(int percent, String text) {
    close.counts = new Counts(79, 21, 0, 0);
    close.verified = 79;
    close.holdup = new Holdup(Holdup.Cause.SLOTS, percent, 200, 200, 400, 21);

    assertThat(close.finish(1).orElseThrow().reasons())
        .singleElement()
        .satisfies(reason -> assertThat(reason.text()).contains(text).doesNotContain("accounts"));
  }

  static Stream<Object[]> gaps() {
    return Stream.of(
        new Object[] {new Counts(100, 0, 1, 0), 100, ReasonCode.UNKNOWN_OUTCOMES},
        new Object[] {new Counts(100, 0, 0, 0), 99, ReasonCode.RECORDS_LOST},
        new Object[] {new Counts(100, 0, 0, 0), 101, ReasonCode.RECORDS_LOST},
        new Object[] {new Counts(79, 21, 0, 0), 79, ReasonCode.TOO_LITTLE_LOAD});
  }

  @ParameterizedTest
  @MethodSource("gaps")
  void countsThatDoNotAddUpEndTheRunAndBindEveryLeader(
      Counts counts, int verified, ReasonCode code) {
    close.counts = counts;
    close.verified = verified;

    Ending ending = close.finish(1).orElseThrow();

    assertThat(ending.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(ending.reasons()).extracting(Reason::code).containsExactly(code);
    assertThat(close.obstacles()).contains(code);
  }

  @Test
  void theLeastLoadIsEnough() {
    close.counts = new Counts(80, 20, 0, 0);
    close.verified = 80;
    assertThat(close.finish(1)).contains(Close.PASS);
  }

  @ParameterizedTest
  @CsvSource({"99, INCONCLUSIVE", "100, PASS"})
  void aLoadThatWentOnLongerNeedsMore(int committed, Verdict verdict) {
    long millis = close.spec.duration().toMillis() * 5 / 4;
    RunClock clock =
        new RunClock(millis, Instant.EPOCH, millis, 0, millis, 0, 0, List.of(), List.of(), null);
    close.keeper.learn(Facts.of(Phase.LOAD, clock));
    close.counts = new Counts(committed, 100 - committed, 0, 0);
    close.verified = committed;
    assertThat(close.finish(1).orElseThrow().verdict()).isEqualTo(verdict);
  }

  @Test
  void aDoubtOfAnyPartIsWaitedForAndNamed() {
    close.keeper.learn(Facts.of(HistoryCoverage.NONE));

    assertThat(close.finish(2)).isEmpty();
    assertThat(close.prover.owed())
        .extracting(Reason::code)
        .containsExactly(ReasonCode.HISTORY_LOST);
  }

  @Test
  void aStatusFromBeforeTheCloseDoesNotCloseTheLog() {
    close.run(0.5);
    close.polling = false;
    close.startClosing();

    assertThat(close.prover.recorded()).isEqualTo(Prover.OPEN);
  }

  @Test
  void aHeartbeatFromBeforeTheLastTransferIsNotTheLast() {
    close.beating = false;
    close.run(0.5);
    close.prover.lastIs(1, close.counts.recorded() - 1);
    assertThat(close.finish(2)).isEmpty();

    close.prover.lastIs(1, Prover.OPEN);
    close.openStreams = 1;
    close.run(0.5);
    assertThat(close.prover.isLastCurrent()).isFalse();
  }

  @Test
  void theLogIsCountedOnceMoreAfterTheLastHeartbeat() {
    close.beating = false;
    close.finish(1);
    close.polling = false;
    close.prover.lastIs(1, close.counts.recorded());
    assertThat(close.finish(1)).isEmpty();

    close.polling = true;
    assertThat(close.finish(1)).contains(Close.PASS);
  }

  @Test
  void aLogThatCountsFewerCommitsThanItOnceDidHasLostRecords() {
    close.openStreams = 1;
    close.counts = new Counts(101, 0, 0, 0);
    close.run(0.5);
    close.counts = new Counts(100, 0, 0, 0);
    close.run(0.5);
    assertThat(close.obstacles()).as("a node that is behind may count fewer").isEmpty();

    close.openStreams = 0;
    close.whole = false;
    close.run(0.5);
    assertThat(close.obstacles()).isEmpty();

    close.whole = true;
    assertThat(close.finish(1)).isEmpty();
    assertThat(close.obstacles()).containsExactly(ReasonCode.RECORDS_LOST);
  }

  @Test
  void aMarkMustLieInsideItsStream() {
    Transfer last = Close.told(99);
    close.keeper.learn(Witnesses.told(List.of(), List.of(last)));
    assertThat(close.finish(1)).contains(Close.PASS);

    Close other = new Close();
    other.keeper.learn(Witnesses.told(List.of(), List.of(Close.told(100))));
    assertThat(other.finish(1)).isEqualTo(Optional.empty());
    assertThat(other.obstacles()).containsExactly(ReasonCode.RECORDS_LOST);
  }

  @Test
  void aPassWaitsForEachAuditorsLastWord() {
    close.lastWord = new CompletableFuture<>();
    assertThat(close.finish(3)).isEmpty();

    close.lastWord = CompletableFuture.completedFuture(null);
    assertThat(close.finish(0.6)).contains(Close.PASS);
  }
}
