package io.ledgerwatch.harness.search;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs the searches' long tasks, and tells a search that computes from one that only waits. */
final class SlowWork implements Executor {
  private static final long LONG_NANOS = Duration.ofSeconds(1).toNanos();

  private final Executor thread;
  private final AtomicInteger unfinished = new AtomicInteger();
  private long restedAt;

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
            unfinished.decrementAndGet();
          }
        });
  }

  /** Whether it has had a task each time that it was asked, for some time. Ask on one thread. */
  boolean isHardAtWork(long now) {
    restedAt = unfinished.get() == 0 ? now : restedAt;
    return now - restedAt > LONG_NANOS;
  }
}
