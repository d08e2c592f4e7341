package io.ledgerwatch.sql;

import io.ledgerwatch.api.kit.Pool;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;

/**
 * The threads that send round trips, each on a connection of its own. Their number follows {@link
 * WriterCount}, within what the server has free.
 */
public final class Writers implements AutoCloseable {
  private final int least;
  private final IntUnaryOperator more;
  private final Duration maxWait;
  private volatile Pool threads;
  private final Pool sizing = new Pool("size-writers", 1, Duration.ofMillis(100));
  private final WriterCount count;

  /**
   * Starts with the least number.
   *
   * @param more is told how many have been added, and says how many more may be; it may block
   * @param maxWait work that no writer has begun after this long never begins
   */
  public Writers(int least, IntUnaryOperator more, Duration maxWait) {
    this.least = least;
    this.more = more;
    this.maxWait = maxWait;
    threads = new Pool("commit", least, maxWait);
    count = new WriterCount(least, System.nanoTime());
  }

  /** {@code work} says how many transactions it committed. */
  public CompletableFuture<Void> run(IntSupplier work) {
    long queuedAt = System.nanoTime();
    return threads.run(
        () -> {
          long sentAt = System.nanoTime();
          int committed = work.getAsInt();
          long end = System.nanoTime();
          count
              .note(sentAt - queuedAt, end - sentAt, committed, end)
              .ifPresent(wanted -> sizing.run(() -> resize(withinRoom(wanted))));
        });
  }

  public int size() {
    return count.count();
  }

  /** Leaves the work that is under way to its threads, and takes as many new ones. */
  public synchronized Writers withFreshThreads() {
    threads.close();
    threads = new Pool("commit", size(), maxWait);
    return this;
  }

  /** For another server, which may be further away, or have less room. */
  public void startOver() {
    count.forget();
    resize(least);
  }

  @Override
  public void close() {
    threads.close();
    sizing.close();
  }

  private int withinRoom(int wanted) {
    int have = count.count();
    return wanted <= have ? wanted : Math.min(wanted, have + more.applyAsInt(have - least));
  }

  synchronized void resize(int writers) {
    count.set(writers);
    threads.resize(writers);
  }
}
