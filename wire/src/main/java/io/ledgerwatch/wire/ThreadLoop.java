package io.ledgerwatch.wire;

import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A loop on a real thread. A task that throws goes to the uncaught exception handler. */
public final class ThreadLoop implements Loop, AutoCloseable {
  private final ScheduledExecutorService executor;
  private final boolean ownsThread;
  private volatile boolean closed;

  /** On a thread of its own. */
  public ThreadLoop(String name) {
    executor = new ScheduledThreadPoolExecutor(1, Threads.daemons(name));
    ownsThread = true;
  }

  /** On a thread that has other work too, and outlives it. */
  ThreadLoop(ScheduledExecutorService thread) {
    executor = thread;
    ownsThread = false;
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    try {
      if (delay.isZero() || delay.isNegative()) {
        executor.execute(() -> run(task));
      } else {
        executor.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS);
      }
    } catch (RejectedExecutionException ended) {
      closed = true;
    }
  }

  @Override
  public void close() {
    closed = true;
    if (ownsThread) {
      executor.shutdownNow();
    }
  }

  private void run(Runnable task) {
    try {
      if (!closed) {
        task.run();
      }
    } catch (RuntimeException | Error failure) {
      Threads.crash(failure);
    }
  }
}
