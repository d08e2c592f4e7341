package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.KeyRange;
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

  /** The page of a key, which must not be written to: keys without one share an empty page. */
  RowPage reading(long key) {
    long number = key >>> RowPage.KEY_BITS;
    RowPage page = number < low.length ? low[(int) number] : high.get(number);
    return page == null ? empty : page;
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

  private RowPage create(long number) {
    RowPage page = new RowPage(shared);
    numbers.add(number);
    if (number >= LOW_PAGES) {
      high.put(number, page);
    } else {
      if (number >= low.length) {
        low = Arrays.copyOf(low, (int) Math.min(LOW_PAGES, 2 * number + 1));
      }
      low[(int) number] = page;
    }
    return page;
  }
}
