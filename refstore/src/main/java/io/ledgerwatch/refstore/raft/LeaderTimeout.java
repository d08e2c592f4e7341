package io.ledgerwatch.refstore.raft;

import java.time.Duration;

/**
 * How long a follower bears its leader's silence. On a starved machine a live leader stalls for
 * longer than a dead one should be waited for, so the limit follows the stalls seen lately.
 */
final class LeaderTimeout {
  private static final long LEAST_NANOS = Duration.ofMillis(450).toNanos();
  private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int TIMES_THE_LONGEST_STALL = 3;

  /** A longer gap was a fault, such as a pause of this member, and says nothing of the next. */
  private static final long FAULT_NANOS = Duration.ofSeconds(2).toNanos();

  private String leader = "";
  private long signAtNanos;
  private long stallNanos;
  private long stallEndedAtNanos;

  /** Notes a sign of life. One that is no later than the last changes nothing. */
  void heard(String from, long atNanos) {
    if (from.equals(leader)) {
      long gapNanos = atNanos - signAtNanos;
      if (gapNanos <= 0) {
        return;
      }
      boolean forgotten = atNanos - stallEndedAtNanos > MEMORY_NANOS;
      if (gapNanos < FAULT_NANOS && (gapNanos > stallNanos || forgotten)) {
        stallNanos = gapNanos;
        stallEndedAtNanos = atNanos;
      }
    }
    leader = from;
    signAtNanos = atNanos;
  }

  boolean isOver(long nowNanos) {
    return nowNanos - signAtNanos > Math.max(LEAST_NANOS, TIMES_THE_LONGEST_STALL * stallNanos);
  }
}
