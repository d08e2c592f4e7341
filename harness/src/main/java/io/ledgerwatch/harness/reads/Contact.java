package io.ledgerwatch.harness.reads;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Whether a fleet's node is cut off, as it is when neither another node nor the store answers. Its
 * own silence then says nothing about the other readers, or about what they have read.
 */
final class Contact {
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LOST_NANOS = 2 * QUIET_NANOS;

  private final LongSupplier nanoTime;
  private long heardAt;
  private boolean lost;

  Contact(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    heardAt = nanoTime.getAsLong();
  }

  void heard() {
    lost |= nanoTime.getAsLong() - heardAt > LOST_NANOS;
    heardAt = nanoTime.getAsLong();
  }

  /** Whether it is time to ask the store a question, only to hear an answer. */
  boolean isQuiet() {
    return nanoTime.getAsLong() - heardAt > QUIET_NANOS;
  }

  /** Whether it is cut off, or has been since this was last asked. */
  boolean takeLost() {
    boolean was = lost;
    lost = false;
    return was || nanoTime.getAsLong() - heardAt > LOST_NANOS;
  }
}
