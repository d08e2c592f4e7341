package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Heartbeat;
import java.time.Duration;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Ends a window on a copy that goes on committing without the heartbeats. Where each member tests
 * conditions by itself, as in etcd, one that skipped a heartbeat refuses all later ones. If it
 * promises the members' positions, it is compared with them at theirs.
 */
final class MissingHeartbeats {
  /** A copy that was deposed with commits of its own stops or goes back well within this time. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private final Windows windows;
  private final String copy;
  private final long found;
  private final LongSupplier nanoTime;
  private boolean past;
  private long pastAt;
  private long previous;

  /** Watches one wait, for a heartbeat above the ordinal {@code found}. */
  MissingHeartbeats(Windows windows, String copy, long found, LongSupplier nanoTime) {
    this.windows = windows;
    this.copy = copy;
    this.found = found;
    this.nanoTime = nanoTime;
  }

  /**
   * Takes the newest position of a copy that shows no new heartbeat. Once the copy has kept
   * committing past the position where others have one, gives that heartbeat and position; else
   * nothing.
   */
  Map<Heartbeat, Long> standIn(long newest) {
    Map<Heartbeat, Long> passed = windows.lastPassedBy(copy, found, newest);
    boolean rising = newest > previous;
    if (!past || newest < previous) {
      pastAt = nanoTime.getAsLong();
    }
    past = !passed.isEmpty();
    previous = newest;
    return rising && nanoTime.getAsLong() - pastAt > PATIENCE_NANOS ? passed : Map.of();
  }
}
