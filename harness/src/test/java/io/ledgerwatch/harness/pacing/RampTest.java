package io.ledgerwatch.harness.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.check.Stage;
import io.ledgerwatch.harness.sim.engine.Specs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The full load as a flow, through an audit that is some way off and has a capacity. */
class RampTest {
  private static final int RATE = 60_000;
  private static final int TOP_RATE = 600_000;
  private static final int TICK_MILLIS = 50;
  private static final int TICKS_PER_SECOND = 1000 / TICK_MILLIS;
  private static final int TICKS_PER_WINDOW = 10;
  private static final long TICK_NANOS = TICK_MILLIS * 1_000_000L;

  /** The transfers that had committed at each tick, and that the audit had worked through. */
  private final List<Double> committed = new ArrayList<>(List.of(0.0));

  private final List<Double> audited = new ArrayList<>(List.of(0.0));
  private int reached;
  private int delayTicks;
  private int distanceTicks;
  private double longestBacklog;
  private Throttle throttle;

  @ParameterizedTest
  @CsvSource({"500, 0", "1000, 1", "1500, 0", "1500, 2", "2000, 2"})
  void aFleetHasItsRateWithinFiveSecondsThoughItsAuditStartsCold(int distanceMillis, int cold) {
    lead(RATE, distanceMillis, 0, Pace.NONE);
    run(cold, 0);
    run(5 - cold, 3 * RATE);

    for (int second = 0; second < 30; second++) {
      assertThat(run(1, 3 * RATE)).as("second %d", 5 + second).isGreaterThan(0.95 * RATE);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "3, 3", "6, 0", "2, 6", "8, 0"})
  void theLoadIsBackSoonAfterTheAuditHasStoodStill(int underTheOldLeader, int underTheNew) {
    lead(RATE, 1500, 0, Pace.NONE);
    run(30, 3 * RATE);
    run(underTheOldLeader, 0);
    lead(RATE, 1500, 0, throttle.pace(0, 0));
    run(underTheNew, 0);
    run(13 - underTheOldLeader - underTheNew, 2 * RATE);

    for (int second = 0; second < 30; second++) {
      assertThat(run(1, 2 * RATE)).as("second %d", 13 + second).isGreaterThan(0.8 * RATE);
    }
  }

  @Test
  void aNewLeaderFindsOutThatTheAuditNoLongerCarriesThePlan() {
    lead(RATE, 500, 0, Pace.NONE);
    run(30, 3 * RATE);
    lead(RATE, 500, 0, throttle.pace(0, 0));
    run(20, RATE / 2.0);

    assertThat(run(30, RATE / 2.0)).isBetween(0.4 * RATE, 0.6 * RATE);
    assertThat(longestBacklog).isLessThan(5);
  }

  @Test
  void fortySecondsOfDelayLowerNothing() {
    lead(RATE, 500, 40, Pace.NONE);

    assertThat(run(40, 0)).isGreaterThan(0.999 * RATE);
    assertThat(run(4, RATE / 4.0)).as("while it is cold").isGreaterThan(0.999 * RATE);
    assertThat(run(120, 2 * RATE)).isGreaterThan(0.999 * RATE);
  }

  @Test
  void aDelayedAuditThatCannotCarryThePlanStillSetsThePace() {
    lead(RATE, 500, 40, Pace.NONE);
    run(200, 0.75 * RATE);

    assertThat(run(400, 0.75 * RATE)).isBetween(0.6 * RATE, 0.8 * RATE);
    assertThat(longestBacklog).isLessThan(20);
  }

  @Test
  void aRateBeyondTheMachinesIsNotBelieved() {
    lead(10 * TOP_RATE, 500, 40, Pace.NONE);

    assertThat(run(40, 0)).isLessThan(TOP_RATE / 7.0);
  }

  private void lead(long rate, int distanceMillis, int delaySeconds, Pace before) {
    distanceTicks = distanceMillis / TICK_MILLIS;
    delayTicks = delaySeconds * TICKS_PER_SECOND;
    RunSpec spec = Specs.of(new Bank(1, 100, 1000, 0, 5), 2, rate, 2, 1, 3);
    throttle =
        new Throttle(
            Specs.delayed(Specs.on(spec, TOP_RATE), Duration.ofSeconds(delaySeconds)),
            before,
            now() * TICK_NANOS);
  }

  /** The mean rate of the load, while the audit gets through so many transfers a second. */
  private double run(int seconds, double capacity) {
    double before = committed.get(now());
    for (int i = 0; i < seconds * TICKS_PER_SECOND; i++) {
      int due = Math.max(0, now() - delayTicks) / TICKS_PER_WINDOW * TICKS_PER_WINDOW;
      audited.add(Math.min(committed.get(due), audited.get(now()) + capacity / TICKS_PER_SECOND));
      committed.add(committed.get(now()) + throttle.rate() / TICKS_PER_SECOND);
      double heard = audited.get(Math.max(0, now() - distanceTicks));
      while (reached < due && committed.get(reached + TICKS_PER_WINDOW) <= heard) {
        reached += TICKS_PER_WINDOW;
      }
      long lag = reached < due ? now() - delayTicks - reached - TICKS_PER_WINDOW : 0;
      Stage history = new Stage("history", false, reached * TICK_NANOS, lag * TICK_NANOS, 0, false);
      throttle.see(
          now() * TICK_NANOS, Math.round(committed.get(now())), List.of(history), TICK_MILLIS);
      longestBacklog = Math.max(longestBacklog, throttle.backlogSeconds());
    }
    return (committed.get(now()) - before) / seconds;
  }

  private int now() {
    return committed.size() - 1;
  }
}
