package io.ledgerwatch.audit.borrowed;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.audit.copy.SeenHeartbeat;

/**
 * Tells a row that is late from one that will not come. A copy that applies rows one at a time, or
 * again, may show a heartbeat before rows that are older. But it has finished one batch or replay
 * by the time that it goes on to a new heartbeat. So something is given up on only if it is amiss
 * in three snapshots, each with a later heartbeat than any before. Not thread-safe.
 */
final class LateRows {
  private static final int LOOKS = 3;

  private final boolean ordered;
  private long highest = -1;
  private long looks;

  /** If the copy is not {@link CopyKind#ordered}, any row may be late for any time. */
  LateRows(boolean ordered) {
    this.ordered = ordered;
  }

  /** Counts a snapshot by its heartbeat, and returns the number of this look. */
  long look(String heartbeat) {
    long ordinal = SeenHeartbeat.ordinal(heartbeat);
    looks += ordinal > highest ? 1 : 0;
    highest = Math.max(highest, ordinal);
    return looks;
  }

  /** Whether to give up on something that has been amiss in every look since this one. */
  boolean hasRunOut(long since) {
    return ordered && looks - since + 1 >= LOOKS;
  }
}
