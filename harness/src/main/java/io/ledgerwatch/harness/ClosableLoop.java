package io.ledgerwatch.harness;

import io.ledgerwatch.wire.Loop;
import java.time.Duration;

/** A loop that can be closed: from then on its timers and callbacks are dropped. */
public final class ClosableLoop implements Loop {
  private final Loop loop;
  private boolean closed;

  public ClosableLoop(Loop loop) {
    this.loop = loop;
  }

  public void close() {
    closed = true;
  }

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(whileOpen(task));
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    loop.schedule(delay, whileOpen(task));
  }

  @Override
  public void visited() {
    loop.visited();
  }

  private Runnable whileOpen(Runnable task) {
    return () -> {
      if (!closed) {
        task.run();
      }
    };
  }
}
