package io.ledgerwatch.harness.reads;

import java.util.function.LongSupplier;

/** For how long a copy has kept a reader waiting for a list of its changes, over all tries. */
final class OwedList {
  private final LongSupplier nanoTime;
  private boolean owed;
  private boolean underWay;
  private long since;
  private long endedAt;

  OwedList(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  void asked() {
    since = nanoTime.getAsLong() - nanos();
    owed = true;
    underWay = true;
  }

  void ended(boolean failed) {
    owed = failed;
    underWay = false;
    endedAt = nanoTime.getAsLong();
  }

  /** Forgets the wait so far. */
  void excuse() {
    since = nanoTime.getAsLong();
  }

  /** A list that is not asked for again is owed no more: the copy shows no new commit. */
  long nanos() {
    long now = nanoTime.getAsLong();
    return underWay || (owed && now - endedAt < Sweeps.BRIEF_FAULT_NANOS) ? now - since : 0;
  }
}
