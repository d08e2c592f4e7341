package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreException.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An open feed, and a cache of the changes that it delivered up to {@code complete}. A thread of
 * its own reads the feed, a little ahead of the foremost reader. Changes leave behind the slowest
 * live reader, and all of them when the feed ends.
 *
 * <p>A full cache leaves its slowest readers behind, and they get another feed. To stop the feed
 * for them would stop the heartbeats that they are waiting for. Markers, and so heartbeats, are
 * also kept apart, for much longer: to look for one neither scans the changes nor opens a feed.
 */
final class Tail {
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);
  private static final Duration IDLE_TURN = Duration.ofMillis(200);

  private final Limits limits;
  private final Pages all;
  private final Pages markers;
  private final LiveReaders readers;
  private final long startedAt = System.nanoTime();

  private long complete;
  private long foremost;
  private long advancedAt = startedAt;
  private long askedAt = startedAt;
  private @Nullable StoreException end;

  /**
   * What a cache keeps.
   *
   * @param leastBytes kept even behind every reader, for a search that looks back. A quarter as
   *     much is read ahead, and a quarter is for markers
   * @param silence a reader that has not asked for this long is gone
   * @param stall a feed that {@link Feed#canStick can stick} is stuck after this long with no
   *     headway
   */
  record Limits(CacheBudget budget, long leastBytes, Duration silence, Duration stall) {}

  /**
   * The start of a window.
   *
   * @param pages they may also have other keys and versions
   * @param through how far the pages reach
   * @param last the newest cached change that the source should have by now, if any
   */
  record Taken(List<Changes> pages, long through, Changes last) {}

  /** One call's place in the cache. Nothing above it leaves until it is closed. */
  final class Cursor implements AutoCloseable {
    private final Pages pages;
    private final LiveReaders.Call call;

    private Cursor(Pages pages, long after) {
      this.pages = pages;
      call = readers.begin(after);
    }

    boolean feedStartedSince(long nanoTime) {
      return startedAt - nanoTime >= 0;
    }

    /** Whether the feed lacked something below this place, which says nothing of what is above. */
    boolean endedBelow() {
      synchronized (Tail.this) {
        return Tail.this.endedBelow(call.at);
      }
    }

    /** Gives what is cached from here up to a version, once there is any, and moves past it. */
    Taken take(long through, long newest) throws InterruptedException {
      synchronized (Tail.this) {
        long after = call.at;
        awaitAbove(after);
        Changes last = all.last(after, newest);
        call.at = Math.min(complete, through);
        reach(call.at);
        return new Taken(
            pages.overlapping(after, through),
            call.at,
            last.size() > 0 ? last : pages.last(after, newest));
      }
    }

    @Override
    public void close() {
      synchronized (Tail.this) {
        readers.end(call, all.serves(KeyRange.ALL, call.after));
      }
    }
  }

  Tail(long after, Limits limits) {
    this.limits = limits;
    all = new Pages(new KeyRange(0, Long.MAX_VALUE), after);
    markers = new Pages(KeyRange.table(Keys.MARKERS), after);
    readers = new LiveReaders(limits.silence());
    complete = after;
    foremost = after;
  }

  /** Opens the feed, on a thread of its own. */
  synchronized void start(String name, FeedSource source) {
    long after = complete;
    Pool.daemon(name + "-history", () -> pump(source, after)).start();
  }

  /** Empty unless it has the changes above a version, or is still reading towards them. */
  synchronized Optional<Cursor> open(KeyRange range, long after) {
    Pages pages = markers.serves(range, after) ? markers : all;
    boolean near = end == null && pages.serves(range, after) && (after <= complete || !farAhead());
    return near ? Optional.of(new Cursor(pages, after)) : Optional.empty();
  }

  synchronized long complete() {
    return complete;
  }

  synchronized long askedAt() {
    return askedAt;
  }

  synchronized boolean isRead() {
    return readers.anyCall();
  }

  synchronized boolean ended() {
    return end != null;
  }

  void close() {
    stop(new StoreException(Kind.UNAVAILABLE, "the history feed was closed"));
  }

  private void reach(long version) {
    if (version > foremost) {
      foremost = version;
      notifyAll();
    }
  }

  private void awaitAbove(long after) throws InterruptedException {
    askedAt = System.nanoTime();
    long waitingSince = askedAt;
    reach(after);
    while (end == null && complete <= after) {
      long left = MAX_WAIT.toNanos() - (System.nanoTime() - Math.max(waitingSince, advancedAt));
      if (left <= 0) {
        throw new StoreException(Kind.NOT_YET, "its history is complete only through " + complete);
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
      askedAt = System.nanoTime();
    }
    if (end != null) {
      // What is gone is what the feed needed next, and a later window may well be kept.
      throw endedBelow(after)
          ? new StoreException(Kind.UNAVAILABLE, "a feed of older history has ended", end)
          : end;
    }
  }

  private boolean endedBelow(long after) {
    return end != null && end.kind() == Kind.COLLECTED && after > complete;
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
      // However long it took to open the feed, that work is not thrown away.
      synchronized (this) {
        advancedAt = System.nanoTime();
      }
      while (wanted(feed.canStick())) {
        if (hasRoom()) {
          Changes changes = new Changes(64);
          long through = feed.next(changes);
          append(all.select(changes), markers.select(changes), through);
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

  private synchronized boolean wanted(boolean canStick) {
    long now = System.nanoTime();
    return end == null
        && now - askedAt < Math.max(limits.silence().toNanos(), limits.stall().toNanos())
        && (!canStick || now - advancedAt < limits.stall().toNanos());
  }

  /** Waits a moment for the readers, if they are far behind. */
  private synchronized boolean hasRoom() throws InterruptedException {
    if (!mayRead() && end == null) {
      TimeUnit.NANOSECONDS.timedWait(this, IDLE_TURN.toNanos());
      advancedAt = System.nanoTime();
    }
    return mayRead();
  }

  private boolean mayRead() {
    return end == null && trim() && !farAhead();
  }

  private boolean farAhead() {
    return all.bytesAbove(foremost) > limits.leastBytes() / 4;
  }

  /** False if the cache is full of changes that calls have yet to take. */
  private boolean trim() {
    long most = Math.max(limits.leastBytes(), limits.budget().limit(this, all.bytes()));
    long taken = Math.min(foremost, readers.slowestCall());
    all.trim(limits.leastBytes(), Math.min(taken, readers.slowestLive()));
    all.trim(most, taken);
    markers.trim(limits.leastBytes() / 4, taken);
    return all.bytes() <= most || taken >= complete;
  }

  private synchronized void append(Changes page, Changes itsMarkers, long through) {
    if (end != null) {
      return;
    }
    if (page.size() > 0 && page.versions().get(0) <= complete) {
      throw new StoreException(Kind.UNAVAILABLE, "the history feed went back below " + complete);
    }
    all.add(page);
    markers.add(itsMarkers);
    if (through > complete) {
      complete = through;
      advancedAt = System.nanoTime();
      notifyAll();
    }
  }

  private synchronized void stop(StoreException why) {
    if (end == null) {
      end = why;
      all.trim(0, Long.MAX_VALUE);
      markers.trim(0, Long.MAX_VALUE);
      limits.budget().leave(this);
    }
    notifyAll();
  }
}
