package io.ledgerwatch.wire;

import java.util.concurrent.atomic.AtomicLong;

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

  QueuedBytes(long limit) {
    this.limit = limit;
  }

  long bytes() {
    return total.get();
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
