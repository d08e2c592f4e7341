package io.ledgerwatch.wire;

import io.netty.channel.SingleThreadEventLoop;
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
    if (delay.isZero() || delay.isNegative()) {
      handOver(() -> executor.execute(() -> run(task)));
    } else {
      handOver(() -> executor.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS));
    }
  }

  /**
   * Runs a task that can wait. On a network thread, it runs once the sockets have been read again,
   * and what they brought has been dealt with.
   */
  public void executeLast(Runnable task) {
    if (executor instanceof SingleThreadEventLoop network) {
      schedule(
          Duration.ofNanos(1),
          () -> handOver(() -> network.executeAfterEventLoopIteration(() -> run(task))));
    } else {
      execute(task);
    }
  }

  @Override
  public void close() {
    closed = true;
    if (ownsThread) {
      executor.shutdownNow();
    }
  }

  private void handOver(Runnable toTheThread) {
    try {
      toTheThread.run();
    } catch (RejectedExecutionException ended) {
      closed = true;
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
