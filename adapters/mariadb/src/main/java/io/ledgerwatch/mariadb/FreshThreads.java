package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.kit.Pool;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A pool of threads that is replaced at each takeover. All of the old one's may hang on the member
 * that is gone, and the wait for their timeouts would count as an outage of the store. They are not
 * cut off, as a late reply from a replaced source is what a run looks for. Thread-safe.
 */
final class FreshThreads<P> implements AutoCloseable {
  private final IntSupplier takeovers;
  private final UnaryOperator<P> renew;
  private final Consumer<P> close;
  private P pool;
  private int known;
  private boolean closed;

  /** {@code renew} must let the calls that are under way go on. */
  FreshThreads(IntSupplier takeovers, P pool, UnaryOperator<P> renew, Consumer<P> close) {
    this.takeovers = takeovers;
    this.pool = pool;
    this.renew = renew;
    this.close = close;
  }

  static FreshThreads<Pool> of(IntSupplier takeovers, Supplier<Pool> open) {
    return new FreshThreads<>(
        takeovers,
        open.get(),
        old -> {
          old.close();
          return open.get();
        },
        Pool::close);
  }

  synchronized P get() {
    int now = takeovers.getAsInt();
    if (now != known && !closed) {
      known = now;
      pool = renew.apply(pool);
    }
    return pool;
  }

  @Override
  public synchronized void close() {
    closed = true;
    close.accept(pool);
  }
}
