package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Long2ObjectHashMap;

/** The pages of a table. Those of the lowest billion keys are in an array, the rest hashed. */
final class RowPages {
  private static final int LOW_PAGES = 1 << 22;

  private final RowPage.Shared shared = new RowPage.Shared();
  private final RowPage empty = new RowPage(shared);
  private final Long2ObjectHashMap<RowPage> high = new Long2ObjectHashMap<>();
  private final NavigableSet<Long> numbers = new TreeSet<>();
  private RowPage[] low = {};

  /** A worker's receipts come in runs, so the last hashed page is likely to be the next. */
  private long lastNumber = -1;

  private RowPage last = empty;

  /** Keeps the compiler from dropping the loads of {@link #fetch}. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  /** A column with about the room that the values of some keys need. */
  static Values columnFor(Longs keys) {
    long receipts = 0;
    for (int i = 0; i < keys.size(); i++) {
      receipts += Keys.table(keys.get(i)) & 1;
    }
    return new Values(keys.size(), (int) (4L * keys.size() + 28 * receipts));
  }

  /** The page of a key, which must not be written to: keys without one share an empty page. */
  RowPage reading(long key) {
    long number = key >>> RowPage.KEY_BITS;
    return number < low.length ? low[(int) number] : hashed(number);
  }

  /**
   * Finds the pages of some keys, and draws their rows into the cache. These loops are short enough
   * for the processor to wait for many rows at once, which a loop that uses the rows is not.
   *
   * @param found gets each page as {@link #reading} gives it, from index 0 on
   */
  void fetch(long[] keys, int from, int to, RowPage[] found) {
    find(keys, from, to, found);
    fetched = touch(keys, from, to, found) + touchText(keys, from, to, found);
  }

  /** The same, with each page as {@link #writing} gives it. */
  void fetchForWriting(long[] keys, int from, int to, RowPage[] found) {
    fetch(keys, from, to, found);
    for (int i = from; i < to; i++) {
      if (found[i - from] == empty) {
        found[i - from] = writing(keys[i]);
      }
    }
  }

  RowPage writing(long key) {
    RowPage page = reading(key);
    return page == empty ? create(key >>> RowPage.KEY_BITS) : page;
  }

  /** The first run of keys from {@code from} to {@code to} that lies in one page; may be empty. */
  KeyRange firstRun(long from, long to) {
    Long number = numbers.ceiling(from >>> RowPage.KEY_BITS);
    long first = number == null ? to : number << RowPage.KEY_BITS;
    return first >= to
        ? new KeyRange(to, to)
        : new KeyRange(Math.max(from, first), Math.min(to, first + RowPage.ROWS));
  }

  long bytes() {
    return shared.bytes;
  }

  private void find(long[] keys, int from, int to, RowPage[] found) {
    for (int i = from; i < to; i++) {
      found[i - from] = reading(keys[i]);
    }
  }

  private static long touch(long[] keys, int from, int to, RowPage[] found) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += found[i - from].touch(keys[i]);
    }
    return sum;
  }

  private static long touchText(long[] keys, int from, int to, RowPage[] found) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += found[i - from].touchText(keys[i]);
    }
    return sum;
  }

  private RowPage hashed(long number) {
    if (number != lastNumber) {
      lastNumber = number;
      last = high.getOrDefault(number, empty);
    }
    return last;
  }

  private RowPage create(long number) {
    lastNumber = -1;
    RowPage page = new RowPage(shared);
    numbers.add(number);
    if (number >= LOW_PAGES) {
      high.put(number, page);
    } else {
      if (number >= low.length) {
        int had = low.length;
        low = Arrays.copyOf(low, (int) Math.min(LOW_PAGES, 2 * number + 1));
        Arrays.fill(low, had, low.length, empty);
      }
      low[(int) number] = page;
    }
    return page;
  }
}
