package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.StoreException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Waits for a store to come up. */
public final class Retry {
  private static final Duration PAUSE = Duration.ofMillis(100);

  private Retry() {}

  /** Repeats a step, which must be safe to do twice, until it throws no {@link StoreException}. */
  public static void within(Duration limit, String failure, Runnable step) {
    until(
        limit,
        failure,
        () -> {
          step.run();
          return true;
        });
  }

  /** The same, for a step that gives an answer. */
  public static <T> T until(Duration limit, String failure, Supplier<T> step) {
    long start = System.nanoTime();
    while (true) {
      try {
        return step.get();
      } catch (StoreException e) {
        if (System.nanoTime() - start > limit.toNanos() || Thread.currentThread().isInterrupted()) {
          throw new IllegalArgumentException(failure + ": " + e.getMessage(), e);
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
