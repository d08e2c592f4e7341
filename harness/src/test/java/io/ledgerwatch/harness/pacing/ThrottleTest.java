package io.ledgerwatch.harness.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.check.Stage;
import io.ledgerwatch.harness.sim.engine.Specs;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A store and one slow copy as flows. The audit itself takes no time. */
class ThrottleTest {
  private static final long TICK_NANOS = 50_000_000;
  private static final int TICKS_PER_SECOND = 20;
  private static final int TICKS_PER_HEARTBEAT = 5;
  private static final double STORE_RATE = 30_000;

  /** The transfers that had committed at each tick. */
  private final List<Double> committed = new ArrayList<>(List.of(0.0));

  private double applied;
  private int shown;

  @Test
  void atMaxNoCopyIsOutrunForLong() {
    Throttle throttle = throttle(0);
    run(throttle, 60, 15_000, 0);

    assertThat(run(throttle, 30, 15_000, 0)).isBetween(13_500.0, 16_500.0);
    assertThat(lagSeconds()).isLessThan(7);
    assertThat(throttle.pace(0, 0).setBy()).isEqualTo(Pace.Setter.STORE);
  }

  @Test
  void aPlanThatIsMetDoesNotWaitForASlowCopy() {
    Throttle throttle = throttle(10_000);
    run(throttle, 20, STORE_RATE, 0);

    assertThat(run(throttle, 30, 5000, 0)).isGreaterThan(9900);
    assertThat(throttle.pace(0, 0).setBy()).isEqualTo(Pace.Setter.PLAN);
  }

  @Test
  void aCopyThatLagsByAFixedTimeSetsNoPace() {
    Throttle throttle = throttle(0);
    run(throttle, 20, 2 * STORE_RATE, 0);

    assertThat(run(throttle, 60, 2 * STORE_RATE, 10)).isGreaterThan(0.99 * STORE_RATE);
  }

  @Test
  void theSlowStartIsMadeUp() {
    assertThat(run(throttle(8000), 20, STORE_RATE, 0)).isBetween(7900.0, 8100.0);
  }

  @Test
  void andIsNotPutDownToTheStore() {
    Throttle throttle = throttle(25_000);
    run(throttle, 2, STORE_RATE, 0);

    assertThat(throttle.rate()).isLessThan(20_000);
    assertThat(throttle.pace(0, 0).setBy()).isEqualTo(Pace.Setter.AUDIT);
  }

  private static Throttle throttle(long rate) {
    return new Throttle(Specs.of(new Bank(1, 100, 1000, 0, 5), 2, rate, 2, 1, 3), Pace.NONE, 0);
  }

  /** The mean rate of the load. */
  private double run(Throttle throttle, int seconds, double copyRate, int copyDelaySeconds) {
    double before = committed.get(now());
    for (int i = 0; i < seconds * TICKS_PER_SECOND; i++) {
      double rate = throttle.rate() == 0 ? STORE_RATE : Math.min(STORE_RATE, throttle.rate());
      committed.add(committed.get(now()) + rate / TICKS_PER_SECOND);
      int sent = Math.max(0, now() - copyDelaySeconds * TICKS_PER_SECOND);
      applied =
          Math.max(applied, Math.min(committed.get(sent), applied + copyRate / TICKS_PER_SECOND));
      while (shown + TICKS_PER_HEARTBEAT <= sent
          && committed.get(shown + TICKS_PER_HEARTBEAT) <= applied) {
        shown += TICKS_PER_HEARTBEAT;
      }
      long nanos = now() * TICK_NANOS;
      long lag = Math.max(0, now() - shown - TICKS_PER_HEARTBEAT) * TICK_NANOS;
      Stage copy = new Stage("history of follower", false, shown * TICK_NANOS, lag, nanos, true);
      throttle.see(nanos, Math.round(committed.get(now())), List.of(copy), 1000 / TICKS_PER_SECOND);
    }
    return (committed.get(now()) - before) / seconds;
  }

  private int now() {
    return committed.size() - 1;
  }

  private int lagSeconds() {
    return (now() - shown) / TICKS_PER_SECOND;
  }
}
