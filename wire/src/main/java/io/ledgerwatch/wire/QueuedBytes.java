package io.ledgerwatch.wire;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that wait in one process, on all of its connections: to be sent, or to be
 * answered. A share takes another message only while it holds less than is still free. So peers
 * that take nothing leave room for the others, and the total passes the limit by one message at
 * most for each thread. Thread-safe.
 */
final class QueuedBytes {
  private static final int SHARE_OF_HEAP = 4;

  static final QueuedBytes OF_PROCESS =
      new QueuedBytes(Runtime.getRuntime().maxMemory() / SHARE_OF_HEAP);

  /** What the objects around a message take. */
  private static final int OVERHEAD_BYTES = 256;

  private final long limit;
  private final AtomicLong total = new AtomicLong();
  private long arriving;

  QueuedBytes(long limit) {
    this.limit = limit;
  }

  long bytes() {
    return total.get();
  }

  /**
   * Makes room for a message that has begun to arrive, until the result is run; null if there is
   * none. Such messages lie outside the heap, and have the same limit to themselves.
   */
  synchronized @Nullable Runnable expect(int bytes) {
    if (arriving > 0 && arriving + bytes > limit) {
      return null;
    }
    arriving += bytes;
    return () -> arrived(bytes);
  }

  synchronized long arriving() {
    return arriving;
  }

  private synchronized void arrived(int bytes) {
    arriving -= bytes;
  }

  /** The messages of one connection that wait for the same thing. */
  final class Share {
    private final AtomicLong own = new AtomicLong();

    boolean hasRoom() {
      return own.get() < limit - total.get();
    }

    boolean isEmpty() {
      return own.get() == 0;
    }

    /** Counts a message, until the result is run. */
    Runnable hold(int bytes) {
      add(OVERHEAD_BYTES + bytes);
      return () -> add(-OVERHEAD_BYTES - bytes);
    }

    private void add(long bytes) {
      own.addAndGet(bytes);
      total.addAndGet(bytes);
    }
  }
}
