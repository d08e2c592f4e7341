package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * A stream that is opened beside a running one, to take over at a place that still lies ahead. A
 * thread of its own waits while the server reads up to there from the slot's restart point.
 */
final class Successor implements AutoCloseable {
  /** The stream, and the first that it gave. */
  record Arrived(WalStream stream, Changes changes, long through) {}

  private final long after;
  private final CompletableFuture<WalStream> opened = new CompletableFuture<>();
  private final CompletableFuture<Arrived> arrived = new CompletableFuture<>();

  Successor(long after, LongFunction<WalStream> streams) {
    this.after = after;
    Thread thread = new Thread(() -> approach(streams), "store-wal-successor");
    thread.setDaemon(true);
    thread.start();
  }

  long after() {
    return after;
  }

  boolean hasArrived() {
    return arrived.isDone() && !hasFailed();
  }

  boolean hasFailed() {
    return arrived.isCompletedExceptionally();
  }

  /** Whether the run's slot had passed its place before it could copy that slot. */
  boolean wasOvertaken() {
    return hasFailed()
        && arrived.handle((any, e) -> StoreException.of(e).kind()).join()
            == StoreException.Kind.COLLECTED;
  }

  /** Only once it {@link #hasArrived}. */
  Arrived arrived() {
    return arrived.join();
  }

  @Override
  public void close() {
    var unused = opened.thenAccept(WalStream::close);
  }

  private void approach(LongFunction<WalStream> streams) {
    try {
      WalStream stream = streams.apply(after);
      opened.complete(stream);
      Changes first = new Changes(64);
      arrived.complete(new Arrived(stream, first, stream.next(first)));
    } catch (InterruptedException | RuntimeException e) {
      arrived.completeExceptionally(e);
      close();
    }
  }
}
