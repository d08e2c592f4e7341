package io.ledgerwatch.harness.check;

import java.time.Duration;

/**
 * Says when a copy's next snapshot begins before its last has been read. Damage at rest may come
 * just after one has begun, and is reported when the next has ended. So slow readings must overlap
 * to keep the promise of 30 s. Readings that slow each other down gain nothing by that, and go back
 * to taking turns.
 */
final class ScanOverlap {
  private static final int MOST_AT_ONCE = 4;

  /** The time from the start of one reading to the end of the next. */
  private static final long DUE_NANOS = Duration.ofSeconds(28).toNanos();

  /** A reading that is much slower than the last may end at any time, so it is helped this soon. */
  private static final long SURPRISE_NANOS = Duration.ofSeconds(10).toNanos();

  /** Longer readings are late even with the most at once. */
  private static final long HOPELESS_NANOS = Duration.ofSeconds(24).toNanos();

  private static final long REST_NANOS = Duration.ofMinutes(5).toNanos();

  private long lastNanos;
  private long usualNanos;
  private long restUntil;

  ScanOverlap(long now) {
    restUntil = now;
  }

  void ended(long tookNanos, long now) {
    usualNanos = Math.min(lastNanos, tookNanos);
    lastNanos = tookNanos;
    if (usualNanos > HOPELESS_NANOS) {
      restUntil = now + REST_NANOS;
    }
  }

  long lastNanos() {
    return lastNanos;
  }

  /** The quicker of the last two readings, as one may have waited out an absence. */
  long usualNanos() {
    return usualNanos;
  }

  /**
   * Whether to begin a reading beside those that are under way.
   *
   * @param ageNanos of the latest of them
   * @param common whether all progress waits for the new one
   */
  boolean isDue(int underWay, long ageNanos, boolean common, long now) {
    if (underWay >= MOST_AT_ONCE || restUntil - now > 0) {
      return false;
    }
    if (2 * usualNanos > DUE_NANOS) {
      return common || ageNanos >= Math.max(DUE_NANOS - lastNanos, lastNanos / MOST_AT_ONCE);
    }
    return ageNanos >= Math.max(SURPRISE_NANOS, 2 * usualNanos);
  }
}
