package io.ledgerwatch.harness.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.check.Stage;
import io.ledgerwatch.harness.sim.engine.Specs;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A plan of 20,000 a second that has long been met, and an audit that then carries less. */
class ChangingLeadersPaceTest {
  private static final int PLAN = 20_000;
  private static final RunSpec SPEC = Specs.of(new Bank(1, 100, 1000, 0, 5), 2, PLAN, 2, 1, 3);
  private static final long TICK_NANOS = 50_000_000;
  private static final int TICKS_PER_SECOND = 20;
  private static final int TICKS_PER_HEARTBEAT = 5;

  /** The transfers that had committed at each tick. */
  private final List<Double> committed = new ArrayList<>(List.of(0.0));

  private Pace handedOn = Pace.NONE;
  private double audited;
  private int checked;

  @Test
  void aBacklogIsNotForgivenAtEachChangeOfTheLead() {
    lead(300, 3 * PLAN);
    double before = committed.get(now());
    for (int term = 0; term < 30; term++) {
      lead(4, PLAN / 2);
    }

    assertThat((now() - checked) / TICKS_PER_SECOND)
        .as("the audit's lag in seconds")
        .isLessThan(10);
    assertThat((committed.get(now()) - before) / 120).isGreaterThan(0.45 * PLAN);
  }

  private void lead(int seconds, double auditRate) {
    Throttle throttle = new Throttle(SPEC, handedOn, now() * TICK_NANOS);
    double before = committed.get(now());
    for (int i = 0; i < seconds * TICKS_PER_SECOND; i++) {
      committed.add(committed.get(now()) + throttle.rate() / TICKS_PER_SECOND);
      audited = Math.min(committed.get(now()), audited + auditRate / TICKS_PER_SECOND);
      while (checked + TICKS_PER_HEARTBEAT <= now()
          && committed.get(checked + TICKS_PER_HEARTBEAT) <= audited) {
        checked += TICKS_PER_HEARTBEAT;
      }
      long lag = Math.max(0, now() - checked - TICKS_PER_HEARTBEAT) * TICK_NANOS;
      Stage history = new Stage("history", false, checked * TICK_NANOS, lag, 0, false);
      long own = Math.round(committed.get(now()) - before);
      throttle.see(now() * TICK_NANOS, own, List.of(history), 1000 / TICKS_PER_SECOND);
    }
    handedOn = throttle.pace(0, 0);
  }

  private int now() {
    return committed.size() - 1;
  }
}
