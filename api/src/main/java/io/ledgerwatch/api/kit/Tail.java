package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreException.Kind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An open feed, and the changes that it delivered above {@code start} and up to {@code complete}. A
 * thread of its own reads the feed, at most a quarter of the cache ahead of the foremost reader.
 * The rest of the cache serves the readers behind. The changes go when the feed ends.
 */
final class Tail {
  private static final int PAGE_CHANGES = 1024;
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);
  private static final Duration MAX_IDLE = Duration.ofSeconds(10);
  private static final Duration IDLE_TURN = Duration.ofMillis(200);

  /** A cache holds more than the usual number of changes only while they are this young. */
  private static final Duration YOUNG = Duration.ofSeconds(30);

  /** Guarded by the {@link StreamedHistory} that owns this tail. */
  int readers;

  /** Pages under the version that each is complete through. Only the last one still grows. */
  private final NavigableMap<Long, Changes> pages = new TreeMap<>();

  /** When each page was begun, oldest first. */
  private final Deque<Long> begunAt = new ArrayDeque<>();

  private final int maxChanges;
  private final long startedAt = System.nanoTime();

  private long start;
  private long complete;
  private long readThrough;
  private int cached;
  private long advancedAt = startedAt;
  private long askedAt = startedAt;
  private @Nullable StoreException end;

  /**
   * The start of a window.
   *
   * @param through how far the pages reach
   * @param last the newest cached change that the source should have by now, if any
   */
  record Taken(List<Changes> pages, long through, Changes last) {}

  private Tail(long after, int maxChanges) {
    this.maxChanges = maxChanges;
    start = after;
    complete = after;
    readThrough = after;
  }

  /** Opens a feed, on a thread of its own. */
  static Tail start(String name, FeedSource source, long after, int maxChanges) {
    Tail tail = new Tail(after, maxChanges);

    Pool.daemon(name + "-history", () -> tail.pump(source, after)).start();
    return tail;
  }

  int maxChanges() {
    return maxChanges;
  }

  boolean startedSince(long nanoTime) {
    return startedAt - nanoTime >= 0;
  }

  private boolean reachesBack(long after) {
    return start <= after;
  }

  /** Whether it has the changes above a version, or is still reading towards them. */
  synchronized boolean isNear(long after) {
    return reachesBack(after) && (after <= complete || !farAhead());
  }

  synchronized long complete() {
    return complete;
  }

  synchronized boolean ended() {
    return end != null;
  }

  void close() {
    stop(new StoreException(Kind.UNAVAILABLE, "the history feed was closed"));
  }

  /** Copies what is cached of a window, once there is any. */
  synchronized Taken take(KeyRange range, long after, long through, long newest)
      throws InterruptedException {
    awaitAbove(after);
    List<Changes> found = new ArrayList<>();
    for (Changes page : pages.tailMap(after, false).values()) {
      if (page.versions().get(0) > through) {
        break;
      }
      Changes part = new Changes(16);
      for (int i = 0; i < page.size(); i++) {
        long version = page.versions().get(i);
        if (version > after && version <= through && range.contains(page.keys().get(i))) {
          part.add(page, i);
        }
      }
      if (part.size() > 0) {
        found.add(part);
      }
    }
    return new Taken(found, complete, lastChange(after, newest));
  }

  private void awaitAbove(long after) throws InterruptedException {
    askedAt = System.nanoTime();
    long waitingSince = askedAt;
    readThrough = Math.max(readThrough, after);
    notifyAll();
    while (end == null && complete <= after) {
      long left = MAX_WAIT.toNanos() - (System.nanoTime() - Math.max(waitingSince, advancedAt));
      if (left <= 0) {
        throw new StoreException(Kind.NOT_YET, "its history is complete only through " + complete);
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
      askedAt = System.nanoTime();
    }
    if (end != null) {
      throw end;
    }
    if (after < start) {
      throw new StoreException(Kind.UNAVAILABLE, "the history cache moved past this window");
    }
  }

  private Changes lastChange(long after, long through) {
    Changes last = new Changes(1);
    for (Changes page : pages.tailMap(after, false).descendingMap().values()) {
      for (int i = page.size() - 1; i >= 0 && page.versions().get(0) <= through; i--) {
        long version = page.versions().get(i);
        if (version > after && version <= through) {
          last.add(page, i);
          return last;
        }
      }
    }
    return last;
  }

  private void pump(FeedSource source, long after) {
    try {

      if (!ended()) {
        read(source.feed(after));
      }
    } catch (RuntimeException e) {
      stop(StoreException.of(e));
    }
  }

  private void read(Feed feed) {
    try {
      while (wanted()) {
        if (hasRoom()) {
          Changes changes = new Changes(64);
          long through = feed.next(changes);
          append(changes, through);
        } else {
          feed.idle();
        }
      }
      close();
    } catch (InterruptedException | RuntimeException e) {
      stop(StoreException.of(e)); // Before the feed is closed, which can take seconds.
    } finally {
      feed.close();
    }
  }

  /** False if the tail is closed or unused, or its feed is stuck. */
  private synchronized boolean wanted() {
    return end == null && System.nanoTime() - Math.min(askedAt, advancedAt) < MAX_IDLE.toNanos();
  }

  /** Waits a moment for the readers, if they are far behind. */
  private synchronized boolean hasRoom() throws InterruptedException {
    if (farAhead()) {
      TimeUnit.NANOSECONDS.timedWait(this, IDLE_TURN.toNanos());
      advancedAt = System.nanoTime();
    }
    return !farAhead();
  }

  private boolean farAhead() {
    int unread = 0;
    for (Changes page : pages.tailMap(readThrough, false).values()) {
      unread += page.size();
    }
    return unread > maxChanges / 4;
  }

  private synchronized void append(Changes changes, long through) {
    if (end != null) {
      return;
    }
    if (changes.size() > 0) {
      if (changes.versions().get(0) <= complete) {
        throw new StoreException(Kind.UNAVAILABLE, "the history feed went back below " + complete);
      }
      boolean room = !pages.isEmpty() && pages.lastEntry().getValue().size() < PAGE_CHANGES;
      Changes page = room ? pages.pollLastEntry().getValue() : new Changes(PAGE_CHANGES);
      for (int i = 0; i < changes.size(); i++) {
        page.add(changes, i);
      }
      pages.put(through, page);
      if (!room) {
        begunAt.add(System.nanoTime());
      }
      cached += changes.size();
    }
    while (overfull() && pages.firstKey() <= readThrough) {
      begunAt.remove();
      start = pages.firstKey();
      cached -= pages.pollFirstEntry().getValue().size();
    }
    if (through > complete) {
      complete = through;
      advancedAt = System.nanoTime();
      notifyAll();
    }
  }

  private boolean overfull() {
    return cached > maxChanges
        || (cached > StreamedHistory.MAX_CHANGES
            && System.nanoTime() - begunAt.element() > YOUNG.toNanos());
  }

  private synchronized void stop(StoreException why) {
    if (end == null) {
      end = why;
      pages.clear();
    }
    notifyAll();
  }
}
