package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The newest chunks of the log, in memory, and the pulls that wait for more. Thread-safe. */
public final class FeedBuffer {
  /** About what the map and the record cost for each chunk. */
  private static final int OVERHEAD_BYTES = 120;

  private final long limitBytes;
  private final NavigableMap<Long, Chunk> byLastVersion = new TreeMap<>();
  private List<Waiter> waiters = new ArrayList<>();
  private long bytes;
  private long start;

  private record Waiter(long after, ShardRange shards, CompletableFuture<Out> reply) {}

  public FeedBuffer(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Adds the next chunk. One that does not follow the last starts the buffer afresh. */
  public void add(Chunk chunk) {
    synchronized (this) {
      if (byLastVersion.isEmpty() || byLastVersion.lastKey() != chunk.base()) {
        startAfter(chunk.base());
      }
    }
    addOwn(chunk);
  }

  /** Empties it. It will have every chunk of its log after this version. */
  public synchronized void startAfter(long version) {
    byLastVersion.clear();
    bytes = 0;
    start = version;
  }

  /** Adds a commit group's next chunk. Other groups have the versions in between. */
  public void addOwn(Chunk chunk) {
    List<Waiter> woken;
    synchronized (this) {
      while (bytes > limitBytes) {
        Chunk oldest = byLastVersion.pollFirstEntry().getValue();
        bytes -= oldest.size() + OVERHEAD_BYTES;
        start = oldest.last();
      }
      byLastVersion.put(chunk.last(), chunk);
      bytes += chunk.size() + OVERHEAD_BYTES;
      woken = waiters;
      waiters = new ArrayList<>();
    }
    woken.stream().filter(waiter -> !waiter.reply.isDone()).forEach(this::answer);
  }

  /** Whether it has all of its log from this version on. */
  public synchronized boolean holds(long version) {
    return version > start;
  }

  /** Answers a {@link FeedCalls#pull}, or refuses it with {@link FeedCalls#TRIMMED}. */
  public CompletableFuture<Out> pull(FeedCalls.Pull pull) {
    Waiter waiter = new Waiter(pull.after(), pull.shards(), new CompletableFuture<>());
    answer(waiter);
    return waiter.reply.completeOnTimeout(
        FeedCalls.Pulled.NOTHING.encode(pull.shards()),
        FeedCalls.POLL.toNanos(),
        TimeUnit.NANOSECONDS);
  }

  private void answer(Waiter waiter) {
    List<Chunk> chunks = new ArrayList<>();
    boolean more;
    long from;
    synchronized (this) {
      from = start;
      long size = 0;
      for (Chunk chunk : byLastVersion.tailMap(waiter.after, false).values()) {
        chunks.add(chunk);
        size += chunk.size();
        if (size > FeedCalls.REPLY_BYTES) {
          break;
        }
      }
      if (chunks.isEmpty()) {
        waiters.removeIf(other -> other.reply.isDone());
        waiters.add(waiter);
        return;
      }
      more = chunks.get(chunks.size() - 1).last() < byLastVersion.lastKey();
    }
    if (from > waiter.after) {
      waiter.reply.completeExceptionally(
          CallException.refusal(FeedCalls.TRIMMED, "the log here starts after " + from));
    } else {
      waiter.reply.complete(new FeedCalls.Pulled(chunks, more).encode(waiter.shards));
    }
  }
}
