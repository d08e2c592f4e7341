package io.ledgerwatch.mvstore;

import java.util.Arrays;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Places in the long chains that reads have walked, so that a read far in the past need not walk
 * every later change again. A row gets them only once such a read has come.
 */
final class Shortcuts {
  /** A walk leaves a shortcut after each so many steps. */
  static final int SPACING = 32;

  private static final long[] NO_PLACES = {};

  /** By page and row, positions in the log in rising order. */
  private final Long2ObjectHashMap<long[][]> pages = new Long2ObjectHashMap<>();

  private long highest;

  /** The earliest known change of a row at or above a position; {@code last} if none is known. */
  long from(long key, long horizon, long last) {
    long[][] page = pages.isEmpty() ? null : pages.get(key >>> RowPages.KEY_BITS);
    long[] places = page == null ? NO_PLACES : page[RowPages.slot(key)];
    int first = firstFrom(places, horizon);
    return first < places.length ? places[first] : last;
  }

  /** Notes a change of a row, and forgets those below the start of the log. */
  void add(long key, long position, long logStart) {
    long[][] page = pages.computeIfAbsent(key >>> RowPages.KEY_BITS, (long number) -> emptyPage());
    long[] old = page[RowPages.slot(key)];
    int kept = firstFrom(old, logStart);
    int above = firstFrom(old, position);
    if (above < old.length && old[above] == position) {
      return;
    }
    long[] places = new long[old.length - kept + 1];
    System.arraycopy(old, kept, places, 0, above - kept);
    places[above - kept] = position;
    System.arraycopy(old, above, places, above - kept + 1, old.length - above);
    page[RowPages.slot(key)] = places;
    highest = Math.max(highest, position);
  }

  /** Lets go of all once the log has none of their changes. */
  void collect(long logStart) {
    if (highest < logStart && !pages.isEmpty()) {
      pages.clear();
    }
  }

  private static long[][] emptyPage() {
    long[][] page = new long[RowPages.ROWS][];
    Arrays.fill(page, NO_PLACES);
    return page;
  }

  private static int firstFrom(long[] places, long position) {
    int at = Arrays.binarySearch(places, position);
    return at >= 0 ? at : -at - 1;
  }
}
