package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads balances that come as text with no schema. The column may get another type at any commit,
 * so each commit's spelling is the one in which it replaces the balances that were last given.
 */
final class Balances {
  private static final int PAGE = 256;
  private static final long UNKNOWN = Long.MIN_VALUE;

  private final long firstBalance;
  private final Map<Long, long[]> pages = new HashMap<>();
  private @Nullable BalanceSpelling spelling;
  private long recalledAt;

  Balances(@Nullable BalanceSpelling spelling, long firstBalance) {
    this.spelling = spelling;
    this.firstBalance = firstBalance;
  }

  /** Null until an account has come. */
  @Nullable BalanceSpelling spelling() {
    return spelling;
  }

  /**
   * Takes the spelling of the rows that are to be given next.
   *
   * @throws IllegalArgumentException if it has changed, and nothing tells to what
   */
  void learn(List<RowEvent> rows) {
    for (RowEvent row : rows) {
      if (spelling == null && row.after() != null && Keys.table(row.key()) == Keys.ACCOUNTS) {
        spelling =
            row.spelled()
                ? BalanceSpelling.learn(row.after(), firstBalance)
                : BalanceSpelling.PLAIN;
      }
    }
    if (misfits(current(), rows) > 0) {
      spelling =
          candidates()
              .reduce((best, next) -> misfits(next, rows) < misfits(best, rows) ? next : best)
              .orElseThrow();
    }
    for (RowEvent row : rows) {
      if (row.spelled()
          && row.replacesAValue()
          && number(read(row).before()) == UNKNOWN
          && last(row.key()) == UNKNOWN) {
        throw new IllegalArgumentException(
            "balances are spelled in a new way from the commit %s on, and no schema says how; set value.converter.schemas.enable=true"
                .formatted(row.commit().id()));
      }
    }
  }

  RowEvent read(RowEvent row) {
    return row.spelled() ? row.read(current()::read) : row;
  }

  /** All that a repeat may mean. It may have been spelled before or after a change of type. */
  Stream<RowEvent> readings(RowEvent row) {
    return row.spelled() ? candidates().map(one -> row.read(one::read)) : Stream.of(row);
  }

  /** A repeat as the balance that was last given, if it can mean that. */
  RowEvent readRepeat(RowEvent row) {
    return readings(row)
        .filter(one -> number(one.after()) == last(row.key()))
        .findFirst()
        .orElseGet(() -> read(row));
  }

  /** Takes balances that an earlier reader had left, which may be ahead of this one's start. */
  void recall(Rows accounts) {
    recalledAt = accounts.version();
    for (int i = 0; i < accounts.size(); i++) {
      byte[] value = accounts.values().get(i);
      keep(accounts.keys().get(i), value == null ? null : new String(value, UTF_8));
    }
  }

  void given(RowEvent read, long position) {
    if (position > recalledAt && Keys.table(read.key()) == Keys.ACCOUNTS) {
      keep(read.key(), read.after());
    }
  }

  private void keep(long key, @Nullable String text) {
    long balance = number(text);
    if (balance != UNKNOWN) {
      long[] page =
          pages.computeIfAbsent(
              key / PAGE, none -> LongStream.generate(() -> UNKNOWN).limit(PAGE).toArray());
      page[(int) (key % PAGE)] = balance;
    }
  }

  private BalanceSpelling current() {
    return spelling == null ? BalanceSpelling.PLAIN : spelling;
  }

  private Stream<BalanceSpelling> candidates() {
    return Stream.concat(Stream.of(current()), BalanceSpelling.all());
  }

  /** How many accounts would start the commit with another balance than they were left with. */
  private int misfits(BalanceSpelling one, List<RowEvent> rows) {
    Set<Long> seen = new HashSet<>();
    int count = 0;
    for (RowEvent row : rows) {
      if (row.spelled()
          && seen.add(row.key())
          && row.before() != null
          && last(row.key()) != UNKNOWN
          && !one.spells(last(row.key()), row.before())) {
        count++;
      }
    }
    return count;
  }

  private long last(long key) {
    long[] page = pages.get(key / PAGE);
    return page == null ? UNKNOWN : page[(int) (key % PAGE)];
  }

  private static long number(@Nullable String text) {
    try {
      return text == null ? UNKNOWN : Long.parseLong(text);
    } catch (NumberFormatException malformed) {
      return UNKNOWN;
    }
  }
}
