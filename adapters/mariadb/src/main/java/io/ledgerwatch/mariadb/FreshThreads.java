package io.ledgerwatch.mariadb;

import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * A pool of threads that is replaced at each takeover. All of the old one's may hang on the member
 * that is gone, and the wait for their timeouts would count as an outage of the store. They are not
 * cut off, as a late reply from a replaced source is what a run looks for. Thread-safe.
 */
final class FreshThreads<P> implements AutoCloseable {
  private final IntSupplier takeovers;
  private final Supplier<P> open;
  private final Consumer<P> close;
  private P pool;
  private int known;
  private boolean closed;

  /** {@code close} must let the calls that are under way go on. */
  FreshThreads(IntSupplier takeovers, Supplier<P> open, Consumer<P> close) {
    this.takeovers = takeovers;
    this.open = open;
    this.close = close;
    pool = open.get();
  }

  synchronized P get() {
    int now = takeovers.getAsInt();
    if (now != known && !closed) {
      known = now;
      close.accept(pool);
      pool = open.get();
    }
    return pool;
  }

  @Override
  public synchronized void close() {
    closed = true;
    close.accept(pool);
  }
}
