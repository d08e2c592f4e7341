package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;

/**
 * A change stream from one member at a time. Each new stream tries the next member. It keeps no
 * changes, and a stream ends with its feed.
 */
public final class RotatingStream implements ChangeStream, AutoCloseable {
  /** Heartbeats come several times a second, so a member this quiet is paused or cut off. */
  private static final Duration MAX_SILENCE = Duration.ofSeconds(3);

  private final List<LongFunction<Feed>> members;
  private final AtomicInteger turn = new AtomicInteger();
  private volatile boolean closed;

  /** Takes, for each member, a way to open its changes above a version. */
  public RotatingStream(List<LongFunction<Feed>> members) {
    this.members = members;
  }

  @Override
  public CompletableFuture<Void> follow(long after, Listener listener) {
    CompletableFuture<Void> stream = new CompletableFuture<>();
    Pool.daemon(
            "follow",
            () -> {
              try {
                deliver(after, listener, stream);
              } catch (InterruptedException | RuntimeException e) {
                stream.completeExceptionally(StoreException.of(e));
              }
            })
        .start();
    return stream;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void deliver(long after, Listener listener, CompletableFuture<Void> stream)
      throws InterruptedException {
    long complete = after;
    for (int tried = 1; !stream.isDone(); tried++) {
      LongFunction<Feed> member =
          members.get(Math.floorMod(turn.getAndIncrement(), members.size()));
      try (Feed feed = member.apply(complete)) {
        long heardAt = System.nanoTime();
        while (!stream.isDone()) {
          Changes changes = new Changes(64);
          long through = feed.next(changes);
          if (through > complete || changes.size() > 0) {
            complete = Math.max(complete, through);
            listener.accept(changes, complete);
            heardAt = System.nanoTime();
          }
          if (closed || System.nanoTime() - heardAt > MAX_SILENCE.toNanos()) {
            throw new StoreException(
                StoreException.Kind.UNAVAILABLE, "the change stream went quiet");
          }
        }
      } catch (StoreException e) {
        // A member that was rebuilt lacks old changes which the others still have.
        if (e.kind() != StoreException.Kind.COLLECTED || tried == members.size()) {
          throw e;
        }
      }
    }
  }
}
