package io.ledgerwatch.remote.serve;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.remote.protocol.Batches;
import io.ledgerwatch.remote.protocol.Message;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A change stream, and what it has delivered since the last call took it. */
final class Following {
  private static final int MAX_CHANGES = 100_000;
  private static final long WAIT_MILLIS = 50;

  private final CompletableFuture<Void> stream;
  private Changes waiting = new Changes(64);
  private long through;
  private boolean closed;

  Following(ChangeStream source, long after) {
    through = after;
    stream = source.follow(after, this::add);
  }

  synchronized Message next() throws InterruptedException {
    long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(WAIT_MILLIS);
    while (waiting.size() == 0 && System.nanoTime() - end < 0) {
      stream.getNow(null); // Throws if the stream has broken.
      wait(WAIT_MILLIS);
    }
    Message reply = Batches.of(waiting, through);
    waiting = new Changes(64);
    notifyAll();
    return reply;
  }

  synchronized void close() {
    closed = true;
    stream.cancel(false);
    notifyAll();
  }

  private synchronized void add(Changes changes, long completeThrough) {
    try {
      while (waiting.size() > MAX_CHANGES && !closed) {
        wait();
      }
    } catch (InterruptedException e) {
      throw StoreException.of(e);
    }
    for (int i = 0; i < changes.size(); i++) {
      waiting.add(changes.versions().get(i), changes.keys().get(i), null, changes.after().get(i));
    }
    through = completeThrough;
    notifyAll();
  }
}
