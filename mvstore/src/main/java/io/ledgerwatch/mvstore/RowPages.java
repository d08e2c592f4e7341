package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.KeyRange;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Long2LongHashMap;

/**
 * Gives each key the number of its row among the {@link CurrentRows}. A page is 256 consecutive
 * keys, with consecutive rows. The pages of the lowest billion keys are found in an array, the rest
 * by hash. Keys without a page share one that stays empty.
 */
final class RowPages {
  static final int KEY_BITS = 8;
  static final int ROWS = 1 << KEY_BITS;

  private static final int LOW_PAGES = 1 << 22;
  private static final int EMPTY = 0;

  private final CurrentRows rows = new CurrentRows();
  private final NavigableSet<Long> numbers = new TreeSet<>();

  /** These give each page's first row. */
  private final Long2LongHashMap high = new Long2LongHashMap(EMPTY);

  private int[] low = {};

  /** A worker's receipts come in runs, so the last hashed page is likely to be the next. */
  private long lastNumber = -1;

  private int last;

  RowPages() {
    rows.addPage();
  }

  static int slot(long key) {
    return (int) key & (ROWS - 1);
  }

  CurrentRows rows() {
    return rows;
  }

  /** The row of a key, which must not be written to. */
  int reading(long key) {
    long number = key >>> KEY_BITS;
    return (number < low.length ? low[(int) number] : hashed(number)) + slot(key);
  }

  int writing(long key) {
    int row = reading(key);
    return row < ROWS ? create(key >>> KEY_BITS) + slot(key) : row;
  }

  /** Finds the rows of some keys, from index 0 on, and draws them into the cache. */
  void fetch(long[] keys, int from, int to, int[] found) {
    for (int i = from; i < to; i++) {
      found[i - from] = reading(keys[i]);
    }
    rows.touch(found, to - from);
  }

  void fetchForWriting(long[] keys, int from, int to, int[] found) {
    for (int i = from; i < to; i++) {
      found[i - from] = writing(keys[i]);
    }
    rows.touch(found, to - from);
  }

  /** The first run of keys from {@code from} to {@code to} that lies in one page; may be empty. */
  KeyRange firstRun(long from, long to) {
    long first = from;
    if (reading(from) < ROWS) {
      Long number = numbers.ceiling(from >>> KEY_BITS);
      first = number == null ? to : number << KEY_BITS;
    }
    return first >= to
        ? new KeyRange(to, to)
        : new KeyRange(first, Math.min(to, first - slot(first) + ROWS));
  }

  private int hashed(long number) {
    if (number != lastNumber) {
      lastNumber = number;
      last = (int) high.get(number);
    }
    return last;
  }

  private int create(long number) {
    int first = rows.addPage();
    numbers.add(number);
    lastNumber = -1;
    if (number >= LOW_PAGES) {
      high.put(number, first);
    } else {
      if (number >= low.length) {
        low = Arrays.copyOf(low, (int) Math.min(LOW_PAGES, 2 * number + 1));
      }
      low[(int) number] = first;
    }
    return first;
  }
}
