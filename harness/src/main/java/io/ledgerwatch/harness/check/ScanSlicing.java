package io.ledgerwatch.harness.check;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Says when a copy's snapshot is a {@link SlicedScan}. That is so while its snapshots are slow,
 * unless a slice has proved to be no quicker than the whole. Only {@link ScanOverlap} helps then.
 */
final class ScanSlicing {
  /** Two whole readings of this length in turn would use up most of the 30 s. */
  private static final long SLOW_NANOS = Duration.ofSeconds(12).toNanos();

  /** Slices that take this many times as long as the whole make up for what they gain. */
  private static final double TOO_COSTLY = 1.7;

  private static final long REST_NANOS = Duration.ofMinutes(10).toNanos();

  private boolean underWay;

  /** The slower of the last two readings. One is quick if an earlier leader had much of it read. */
  private long slowNanos;

  private long lastNanos;
  private long wholeNanos;
  private long restUntil;

  /** Takes the time of an earlier reading, such as the opening's. */
  ScanSlicing(long knownNanos, long now) {
    slowNanos = knownNanos;
    lastNanos = knownNanos;
    wholeNanos = knownNanos;
    restUntil = now;
  }

  /** A snapshot begins beside a sliced one only if that has stalled. */
  boolean isDue(long now) {
    return slowNanos > SLOW_NANOS && now - restUntil >= 0 && !underWay;
  }

  /** If no slice is answered for this long, slices are no quicker than the whole. */
  Duration patience() {
    return Duration.ofNanos(slowNanos / 3);
  }

  void began() {
    underWay = true;
  }

  /** Takes a reading, with its slices if it was begun so. */
  void ended(@Nullable SlicedScan scan, long tookNanos, long now) {
    slowNanos = Math.max(lastNanos, tookNanos);
    lastNanos = tookNanos;
    wholeNanos = scan == null ? tookNanos : wholeNanos;
    if (scan != null && (!scan.divides() || tookNanos > TOO_COSTLY * wholeNanos)) {
      restUntil = now + REST_NANOS;
    }
    underWay &= scan == null;
  }
}
