package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreException.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * A server's row history, served from feeds that stay open. The audit asks for consecutive windows,
 * and a feed opened for each would spend most of its time catching up.
 *
 * <p>After a restore or a failover a store uses its versions again, so what is cached may be a
 * branch that it has abandoned. A cache is dropped when its feed ends, when the source's newest
 * version falls or its branch changes, and when the source denies the last change in it.
 */
public final class StreamedHistory implements AutoCloseable {
  private static final long LEAST_BYTES = 8 << 20;
  private static final int PAGE_CHANGES = 4096;
  private static final int MAX_FEEDS = 8;
  private static final int MAX_IDLE_FEEDS = 3;
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);
  private static final Duration MAX_STALL = Duration.ofSeconds(10);

  private final String name;
  private final FeedSource source;
  private final Tail.Limits limits;
  private final List<Tail> tails = new ArrayList<>();

  private String branch = "";
  private long highest;

  /** A source's {@link FeedSource#branch} and {@link FeedSource#newest} version. */
  public interface Tip {
    String branch();

    long newest();
  }

  private record PlainTip(String branch, long newest) implements Tip {}

  StreamedHistory(String name, FeedSource source, Tail.Limits limits) {
    this.name = name;
    this.source = source;
    this.limits = limits;
  }

  /** Changes stay cached for a reader until it has been silent for ten seconds. */
  public static StreamedHistory of(String name, FeedSource source) {
    return keptFor(Duration.ofSeconds(10), name, source);
  }

  /** For a source that takes seconds to open a feed. It waits twice as long for a reader. */
  public static StreamedHistory ofCostlyFeeds(String name, FeedSource source) {
    return keptFor(Duration.ofSeconds(20), name, source);
  }

  private static StreamedHistory keptFor(Duration silence, String name, FeedSource source) {
    return new StreamedHistory(
        name, source, new Tail.Limits(CacheBudget.OF_HEAP, LEAST_BYTES, silence, MAX_STALL));
  }

  /** Does what {@link io.ledgerwatch.api.RowHistory#changes} describes, and blocks meanwhile. */
  public void changes(KeyRange range, long after, long through, Consumer<Changes> pages)
      throws InterruptedException {
    Tip tip = plainTip();
    // Asked even if a tail has the window, so that the answer does not depend on what is cached.
    source.requireKept(after);
    changes(tip, range, after, through, pages);
  }

  /**
   * The same, for a caller that has just asked for the {@link #tip}, and has made sure that the
   * source keeps the window. So it can ask its server for all of that in one round trip.
   */
  public void changes(Tip tip, KeyRange range, long after, long through, Consumer<Changes> pages)
      throws InterruptedException {
    long newest = tip.newest();
    BlockingStore.requireReached(newest, through);
    if (after >= through) {
      return;
    }
    long askedAt = System.nanoTime();
    Tail.Cursor cursor = acquire(range, after);
    try {
      for (long at = after; at < through; ) {
        Tail.Taken taken;
        try {
          taken = cursor.take(through, newest);
        } catch (StoreException e) {
          if (!cursor.endedBelow()) {
            throw e;
          }
          // Readers that search for the end of a hole would otherwise keep failing one another.
          Tail.Cursor refused = cursor;
          cursor = acquire(range, at);
          release(refused);
          continue;
        }
        if (cursor.feedStartedSince(askedAt) || stillHeld(taken.last())) {
          pass(taken, range, at, pages);
          at = taken.through();
        } else if (at == after) {
          close();
          cursor = acquire(range, after);
        } else {
          close();
          throw new StoreException(Kind.UNAVAILABLE, "its history changed while it was read");
        }
      }
    } finally {
      release(cursor);
    }
  }

  private static void pass(Tail.Taken taken, KeyRange range, long after, Consumer<Changes> pages) {
    Changes out = new Changes(16);
    for (Changes page : taken.pages()) {
      int end = Pages.firstAbove(page, taken.through());
      for (int i = Pages.firstAbove(page, after); i < end; i++) {
        if (range.contains(page.keys().get(i))) {
          out.add(page, i);
        }
      }
      if (out.size() >= PAGE_CHANGES) {
        pages.accept(out);
        out = new Changes(PAGE_CHANGES);
      }
    }
    if (out.size() > 0) {
      pages.accept(out);
    }
  }

  /** The source's newest version. Asking here also finds out early that the source went back. */
  public long newest() {
    return plainTip().newest();
  }

  private Tip plainTip() {
    return tip(() -> new PlainTip(source.branch(), source.newest()));
  }

  /** Asks a question, and drops the cache if the answer shows that the source went back. */
  public <T extends Tip> T tip(Supplier<T> question) {
    long before = highest();
    T tip = question.get();
    synchronized (this) {
      if (tip.newest() < before || !tip.branch().equals(branch)) {
        close();
        branch = tip.branch();
        highest = tip.newest();
      }
      highest = Math.max(highest, tip.newest());
    }
    return tip;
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

  /**
   * The oldest feed that has reached a window, so that of two which have met, one falls out of use.
   * Else the nearest that is reading towards it, or a new one.
   */
  private synchronized Tail.Cursor acquire(KeyRange range, long after) throws InterruptedException {
    long deadline = System.nanoTime() + MAX_WAIT.toNanos();
    while (true) {
      tails.removeIf(Tail::ended);
      for (Tail tail : ranked(open -> Math.max(0, after - open.complete()))) {
        Optional<Tail.Cursor> cursor = tail.open(range, after);
        if (cursor.isPresent()) {
          return cursor.get();
        }
      }
      if (tails.size() >= MAX_FEEDS) {
        dropIdle(0);
      }
      if (tails.size() < MAX_FEEDS) {
        Tail tail = new Tail(after, limits);
        Tail.Cursor cursor = tail.open(range, after).orElseThrow();
        tails.add(tail);
        tail.start(name, source);
        return cursor;
      }
      if (System.nanoTime() - deadline >= 0) {
        throw new StoreException(Kind.UNAVAILABLE, "its history feed is busy with another window");
      }
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
  }

  private synchronized void release(Tail.Cursor cursor) {
    cursor.close();
    dropIdle(MAX_IDLE_FEEDS);
    notifyAll();
  }

  /** Closes the feed that has been unused for longest, if more than some are unused. */
  private void dropIdle(int allowed) {
    List<Tail> idle = ranked(Tail::askedAt).stream().filter(open -> !open.isRead()).toList();
    if (idle.size() > allowed) {
      idle.get(0).close();
      tails.remove(idle.get(0));
    }
  }

  /** Each feed is asked only once, since they move on meanwhile. */
  private List<Tail> ranked(ToLongFunction<Tail> rank) {
    return tails.stream()
        .map(tail -> Map.entry(rank.applyAsLong(tail), tail))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }
}
