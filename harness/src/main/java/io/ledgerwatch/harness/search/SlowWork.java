package io.ledgerwatch.harness.search;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Runs the searches' long tasks, and counts the long steps that they have finished. */
final class SlowWork implements Executor {
  private static final long LONG_NANOS = Duration.ofSeconds(1).toNanos();

  /** Looks repeat for as long as a copy is away, so the close counts only so many steps. */
  private static final int MOST_STEPS = 64;

  private final Executor thread;
  private final AtomicInteger unfinished = new AtomicInteger();
  private final AtomicBoolean finishedOne = new AtomicBoolean();
  private long restedAt;
  private int steps;

  SlowWork(Executor thread, long now) {
    this.thread = thread;
    restedAt = now;
  }

  @Override
  public void execute(Runnable task) {
    unfinished.incrementAndGet();
    thread.execute(
        () -> {
          try {
            task.run();
          } finally {
            finishedOne.set(true);
            unfinished.decrementAndGet();
          }
        });
  }

  /**
   * Counts a step if a task has finished after a second or more of work with no rest. Call it
   * often, and on one thread.
   */
  void count(long now, BooleanSupplier owed) {
    boolean rests = unfinished.get() == 0;
    boolean step = finishedOne.getAndSet(false) && now - restedAt > LONG_NANOS;
    steps += step && steps < MOST_STEPS && owed.getAsBoolean() ? 1 : 0;
    restedAt = rests || step ? now : restedAt;
  }

  int steps() {
    return steps;
  }
}
