package io.ledgerwatch.postgresql.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ledgerwatch.sql.SqlTable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The last value that was written to each row of one file, or null if the row was deleted. A plain
 * balance takes 8 bytes, so that a large bank fits.
 */
final class LastValues {
  /** The most rows that are kept as objects. */
  static final int MOST_OBJECTS = 200_000;

  private static final int PAGE_ROWS = 1024;

  /** They may take an eighth of the heap. */
  private static final long MOST_PAGES =
      Runtime.getRuntime().maxMemory() / 8 / Long.BYTES / PAGE_ROWS;

  /** So many always fit in a long. */
  private static final int MOST_DIGITS = 18;

  private static final long NONE = -1;

  /** Pages of balances, by their first key. */
  private final Map<Long, long[]> balances = new HashMap<>();

  private final Map<Long, byte @Nullable []> others = new HashMap<>();
  private boolean whole = true;

  /** With no room for it, the row is unknown from now on. */
  void put(long key, byte @Nullable [] value) {
    long balance = asBalance(key, value);
    long[] page = balances.get(key - key % PAGE_ROWS);
    if (page == null && balance != NONE && balances.size() < MOST_PAGES) {
      page = new long[PAGE_ROWS];
      Arrays.fill(page, NONE);
      balances.put(key - key % PAGE_ROWS, page);
    }
    others.remove(key);
    if (page != null) {
      page[(int) (key % PAGE_ROWS)] = balance;
    }
    if (page != null && balance != NONE) {
      return;
    }
    if (others.size() < MOST_OBJECTS) {
      others.put(key, value);
    } else {
      whole = false;
    }
  }

  /** Takes the writes that came after its own. */
  void putAll(LastValues later) {
    if (!later.whole) {
      forget();
    }
    later.keys().forEach(key -> put(key, later.get(key)));
  }

  boolean has(long key) {
    return balance(key) != NONE || others.containsKey(key);
  }

  byte @Nullable [] get(long key) {
    long balance = balance(key);
    return balance == NONE ? others.get(key) : SqlTable.value(Long.toString(balance));
  }

  LongStream keys() {
    return LongStream.concat(
        balances.keySet().stream()
            .flatMapToLong(first -> LongStream.range(first, first + PAGE_ROWS))
            .filter(key -> balance(key) != NONE),
        others.keySet().stream().mapToLong(Long::longValue));
  }

  /** Whether no write has been left out. */
  boolean isWhole() {
    return whole;
  }

  /** For a write that could not be read, and may have been to any row. */
  void forget() {
    balances.clear();
    others.clear();
    whole = false;
  }

  private long balance(long key) {
    long[] page = balances.get(key - key % PAGE_ROWS);
    return page == null ? NONE : page[(int) (key % PAGE_ROWS)];
  }

  private static long asBalance(long key, byte @Nullable [] value) {
    return value != null
            && SqlTable.of(key) == SqlTable.ACCOUNT
            && value.length > 0
            && value.length <= MOST_DIGITS
            && SqlTable.ACCOUNT.isAsRead(value, 0, value.length)
        ? Long.parseLong(new String(value, US_ASCII))
        : NONE;
  }
}
