package io.ledgerwatch.harness.pacing;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.harness.facts.Facts;
import java.time.Duration;

/**
 * The commits since the last heartbeat. No stage of the audit sees them yet, so no gauge slows the
 * load for them. A store with a journal must move them all before its next heartbeat can commit.
 */
final class OpenWindow {
  private static final long LATE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long LARGE = 30_000;

  private Heartbeat last = Heartbeat.NONE;
  private long openedAt;
  private long committedThen;
  private boolean overgrown;

  OpenWindow(long nanoTime) {
    openedAt = nanoTime;
  }

  /** {@code committed} counts from the start of this leader's term. */
  void see(long nanoTime, Facts facts, long committed) {
    // Once the store has gone back, the facts take no further heartbeat.
    if (!facts.heartbeat().equals(last) || facts.fork() != null) {
      last = facts.heartbeat();
      openedAt = nanoTime;
      committedThen = committed;
    }
    overgrown = nanoTime - openedAt > LATE_NANOS && committed - committedThen > LARGE;
  }

  /** Whether the load should wait for the next heartbeat. */
  boolean isOvergrown() {
    return overgrown;
  }
}
