package io.ledgerwatch.harness.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.check.Stage;
import io.ledgerwatch.harness.sim.engine.Specs;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A store that takes 30,000 a second, an audit that takes no time, and readers with a limit. */
class ReadPaceTest {
  private static final int STORE_RATE = 30_000;
  private static final int TICK_MILLIS = 50;

  private final Throttle throttle =
      new Throttle(Specs.of(new Bank(1, 100, 1000, 0, 5), 2, 0, 2, 1, 3), Pace.NONE, 0);
  private double storeRate = STORE_RATE;
  private long millis;
  private double committed;
  private long lateSteps;
  private boolean passesOver;
  private long behindMillis;
  private long longestBehindMillis;

  @Test
  void theLoadIsLoweredBeforeAReaderWouldLeaveRowsOut() {
    run(20, STORE_RATE, true);

    assertThat(run(120, 18_000, true)).isBetween(14_000.0, 18_000.0);
    assertThat(longestBehindMillis).isLessThan(5000);
    assertThat(throttle.pace(0, 0).setBy()).isEqualTo(Pace.Setter.AUDIT);
    assertThat(throttle.pace(0, 0).slowestStage()).isEqualTo("reads of single rows");
    run(40, STORE_RATE, true);
    assertThat(run(10, STORE_RATE, true)).as("once they keep up").isGreaterThan(0.99 * STORE_RATE);
  }

  @Test
  void theLoadIsBackSoonOnceWhatSlowedTheReadersIsGone() {
    run(20, STORE_RATE, true);
    passesOver = true;
    run(30, 8000, true);
    run(12, STORE_RATE, true);
    assertThat(run(2, STORE_RATE, true)).isGreaterThan(0.99 * STORE_RATE);
  }

  @Test
  void aTurnInWhichTheLoadWaitedIsNotTakenForWhatTheReadersCarry() {
    run(20, STORE_RATE, true);
    storeRate = 2000;
    run(2, 0, true);
    storeRate = STORE_RATE;
    assertThat(run(4, STORE_RATE, true)).isGreaterThan(0.5 * STORE_RATE);
  }

  @Test
  void aCutThatDoesNotHelpIsGivenBack() {
    run(20, STORE_RATE, true);

    assertThat(run(300, 0, true)).isGreaterThan(0.95 * STORE_RATE);
  }

  @Test
  void readersThatPassCommitsOverAtHalfTheLoadGetLessStill() {
    run(20, STORE_RATE, true);
    passesOver = true;
    run(20, 6000, true);

    assertThat(run(300, 6000, true)).isBetween(4000.0, 6000.0);
    run(60, STORE_RATE, true);
    assertThat(run(10, STORE_RATE, true)).as("once they keep up").isGreaterThan(0.99 * STORE_RATE);
  }

  @Test
  void readersThatAreColdDoNotHoldTheRunAtItsFirstRate() {
    run(4, 0, true);
    run(6, STORE_RATE, true);

    assertThat(run(5, STORE_RATE, true)).isGreaterThan(0.99 * STORE_RATE);
  }

  @Test
  void noLoadIsCutThatThePassNeeds() {
    run(20, STORE_RATE, true);

    assertThat(run(60, 18_000, false)).isGreaterThan(0.99 * STORE_RATE);
  }

  /** The mean rate of the load. */
  private double run(int seconds, double readersRate, boolean maySpare) {
    double before = committed;
    for (long end = millis + 1000L * seconds; millis < end; millis += TICK_MILLIS) {
      double rate = throttle.rate() == 0 ? storeRate : Math.min(storeRate, throttle.rate());
      committed += rate * TICK_MILLIS / 1000;
      lateSteps += rate > readersRate ? 1 : 0;
      behindMillis = rate > readersRate ? behindMillis + TICK_MILLIS : 0;
      longestBehindMillis = Math.max(longestBehindMillis, behindMillis);
      long nanos = millis * 1_000_000;
      Stage history = new Stage("history", false, nanos, 0, 0, false);
      throttle.see(nanos, Math.round(committed), List.of(history), TICK_MILLIS);
      throttle.seeReaders(nanos, lateSteps, passesOver ? lateSteps : 0, maySpare);
    }
    return (committed - before) / seconds;
  }
}
