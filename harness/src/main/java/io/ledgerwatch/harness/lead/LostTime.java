package io.ledgerwatch.harness.lead;

import java.time.Duration;

/** Adds up the time in which a loop was too busy to take its turns, or did not run at all. */
final class LostTime {
  /** A loop that keeps up takes a turn within this time. */
  private static final long TURN_NANOS = Duration.ofMillis(100).toNanos();

  private long turnAt;
  private long lostNanos;

  LostTime(long now) {
    turnAt = now;
  }

  void turn(long now) {
    lostNanos = until(now);
    turnAt = now;
  }

  /** All that was lost so far, with the time by which the next turn is late. */
  long until(long now) {
    return lostNanos + Math.max(0, now - turnAt - TURN_NANOS);
  }
}
