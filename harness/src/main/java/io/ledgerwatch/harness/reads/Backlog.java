package io.ledgerwatch.harness.reads;

/**
 * Cuts a copy's backlog into stretches that one list can hold. While more load is to come, a reader
 * leaves a backlog to its {@link SideReads} and the run makes up its time. After that, the reader's
 * own steps must read it back. Positions may be counters or timestamps, so the width of a stretch
 * is found by trial.
 */
final class Backlog {
  private static final long NONE = Long.MAX_VALUE;

  /** A list that proves too long has cost as much as one that is used. */
  private static final int FIRST_PARTS = 16;

  private long width = NONE;

  /** Has the first list of a backlog take only a small part of it. */
  void begin(long after, long through) {
    width = width == NONE ? Math.max(1, (through - after) / FIRST_PARTS) : width;
  }

  /** Where the next list should end. */
  long end(long after, long newest) {
    return newest - after <= width ? newest : after + width;
  }

  /** Takes a list that was too long, and says whether a shorter one can be asked for. */
  boolean narrow(long after, long through) {
    width = Math.max(1, (through - after) / 2);
    return through - after > 1;
  }

  /** Takes a whole list, with this share of the changes that one can hold. */
  void listed(double share, boolean reachedTheNewest) {
    width = reachedTheNewest ? NONE : share < 0.4 && width <= NONE / 2 ? 2 * width : width;
  }
}
