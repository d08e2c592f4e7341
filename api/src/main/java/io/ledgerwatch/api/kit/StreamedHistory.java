package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreException.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A server's row history, served from feeds that stay open. The audit asks for consecutive windows,
 * and a feed opened for each would spend most of its time catching up.
 *
 * <p>After a restore or a failover a store uses its versions again, so what is cached may be a
 * branch that it has abandoned. A cache is dropped when its feed ends, when the source's newest
 * version falls or its branch changes, and when the source denies the last change in it.
 */
public final class StreamedHistory implements AutoCloseable {
  static final int MAX_CHANGES = 200_000;

  /** About what a cached change costs in memory. */
  private static final int CHANGE_BYTES = 80;

  private static final int MAX_FEEDS = 8;
  private static final int MAX_IDLE_FEEDS = 3;
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private final String name;
  private final FeedSource source;

  private final int largestCache;

  /** The least recently used comes first. */
  private final List<Tail> tails = new ArrayList<>();

  private String branch = "";
  private long highest;

  private StreamedHistory(String name, FeedSource source, int largestCache) {
    this.name = name;
    this.source = source;

    this.largestCache = largestCache;
  }

  /** A read of an old window gets a feed of its own. */
  public static StreamedHistory of(String name, FeedSource source) {
    return new StreamedHistory(name, source, MAX_CHANGES);
  }

  /**
   * For a source that takes seconds to open a feed. One feed keeps half a minute of changes, in up
   * to a quarter of the heap, so that a copy which is read some seconds late needs no other.
   */
  public static StreamedHistory ofCostlyFeeds(String name, FeedSource source) {
    long changes = Math.min(1 << 24, Runtime.getRuntime().maxMemory() / 4 / CHANGE_BYTES);
    return new StreamedHistory(name, source, (int) Math.max(changes, MAX_CHANGES));
  }

  /** Does what {@link io.ledgerwatch.api.RowHistory#changes} describes, and blocks meanwhile. */
  public void changes(KeyRange range, long after, long through, Consumer<Changes> pages)
      throws InterruptedException {
    long newest = newest();
    // Asked even if a tail has the window, so that the answer does not depend on what is cached.
    source.requireKept(after);
    BlockingStore.requireReached(newest, through);
    if (after >= through) {
      return;
    }
    long askedAt = System.nanoTime();
    Tail tail = acquire(after);
    try {
      for (long at = after; at < through; ) {
        Tail.Taken taken = tail.take(range, at, through, newest);
        if (tail.startedSince(askedAt) || stillHeld(taken.last())) {
          taken.pages().forEach(pages);
          at = taken.through();
        } else if (at == after) {
          close();
          Tail fresh = acquire(after);
          release(tail);
          tail = fresh;
        } else {
          close();
          throw new StoreException(Kind.UNAVAILABLE, "its history changed while it was read");
        }
      }
    } finally {
      release(tail);
    }
  }

  /** The source's newest version. Asking here also finds out early that the source went back. */
  public long newest() {
    long before = highest();
    String now = source.branch();
    long newest = source.newest();
    synchronized (this) {
      if (newest < before || !now.equals(branch)) {
        close();
        branch = now;
        highest = newest;
      }
      highest = Math.max(highest, newest);
    }
    return newest;
  }

  /** Closes the feeds and drops what they gave. A later read opens a new one. */
  @Override
  public synchronized void close() {
    tails.forEach(Tail::close);
    tails.clear();
    notifyAll();
  }

  private synchronized long highest() {
    return highest;
  }

  private boolean stillHeld(Changes last) {
    return last.size() == 0
        || source.held(last.versions().get(0), last.keys().get(0), last.after().get(0));
  }

  private synchronized Tail acquire(long after) throws InterruptedException {
    long deadline = System.nanoTime() + MAX_WAIT.toNanos();
    while (true) {
      tails.removeIf(Tail::ended);
      Optional<Tail> serving =
          tails.stream()
              .filter(open -> open.isNear(after))
              .max(Comparator.comparingLong(Tail::complete));
      if (serving.isPresent() || makeRoom()) {
        Tail tail = serving.orElseGet(() -> start(after));
        tails.remove(tail);
        tails.add(tail);
        tail.readers++;
        return tail;
      }
      if (System.nanoTime() - deadline >= 0) {
        throw new StoreException(Kind.UNAVAILABLE, "its history feed is busy with another window");
      }
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
  }

  private boolean makeRoom() {

    if (tails.size() >= MAX_FEEDS) {
      idle().stream().findFirst().ifPresent(this::drop);
    }
    return tails.size() < MAX_FEEDS;
  }

  private Tail start(long after) {
    boolean taken = tails.stream().anyMatch(open -> open.maxChanges() == largestCache);
    return Tail.start(name, source, after, taken ? MAX_CHANGES : largestCache);
  }

  private synchronized void release(Tail tail) {
    tail.readers--;
    List<Tail> idle = idle();
    if (idle.size() > MAX_IDLE_FEEDS) {
      drop(idle.get(0));
    }
    notifyAll();
  }

  private List<Tail> idle() {
    return tails.stream().filter(open -> open.readers == 0).toList();
  }

  private void drop(Tail tail) {
    tail.close();
    tails.remove(tail);
  }
}
