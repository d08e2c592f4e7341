package io.ledgerwatch.audit.workload;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Values;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * A store in which every hold always has a row. An absent hold reads as 0, also in scans and in
 * history, and a write of 0 deletes the row. So each check that holds for accounts holds for rows
 * that are inserted and deleted, and none has a case for them. A row that really holds 0 was never
 * written so, and reads as {@link #LEFT_EMPTY}, which is no balance. Thread-safe.
 */
public final class HoldRows extends TranslatedRows {
  public static final String LEFT_EMPTY = "a row with 0";

  private static final byte[] ZERO = {'0'};

  private final KeyRange holds;

  private HoldRows(Store store, KeyRange holds) {
    super(store);
    this.holds = holds;
  }

  /** The store itself, unless the bank has holds whose rows come and go. */
  public static Store over(Store store, Bank bank) {
    return bank.holds().comeAndGo() ? new HoldRows(store, bank.holds().keys()) : store;
  }

  @Override
  CompletableFuture<Void> scan(
      KeyRange range,
      long version,
      Consumer<Rows> pages,
      Function<Consumer<Rows>, CompletableFuture<Void>> raw) {
    KeyRange due = range.intersect(holds).orElse(null);
    if (due == null) {
      return raw.apply(pages);
    }
    Scan scan = new Scan(due, version, pages);
    return raw.apply(scan::take).thenRun(scan::end);
  }

  @Override
  Values shown(IntToLongFunction keys, Values column) {
    return replaced(
        column,
        i -> holds.contains(keys.applyAsLong(i)) && (column.isAbsent(i) || isZero(column, i)),
        i -> column.isAbsent(i) ? ZERO : LEFT_EMPTY.getBytes(StandardCharsets.US_ASCII));
  }

  @Override
  Values stored(Longs keys, Values column) {
    return replaced(column, i -> holds.contains(keys.get(i)) && isZero(column, i), i -> null);
  }

  private static boolean isZero(Values column, int i) {
    return column.length(i) == 1 && column.array()[column.offset(i)] == '0';
  }

  /** Puts the absent holds between the rows of one scan, in key order. */
  private final class Scan {
    private final long end;
    private final long version;
    private final Consumer<Rows> pages;

    /** The first hold that has not been passed on. */
    private long next;

    Scan(KeyRange due, long version, Consumer<Rows> pages) {
      this.version = version;
      this.pages = pages;
      next = due.from();
      end = due.to();
    }

    void take(Rows page) {
      if (IntStream.range(0, page.size()).allMatch(i -> page.keys().get(i) < holds.from())) {
        pages.accept(page);
        return;
      }
      Values values = shown(page).values();
      Rows out = new Rows(page.version(), page.size());
      for (int i = 0; i < page.size(); i++) {
        long key = page.keys().get(i);
        addAbsentBelow(key, out);
        next = key == next ? next + 1 : next;
        out.keys().add(key);
        out.values().add(values, i);
      }
      pages.accept(out);
    }

    void end() {
      if (next < end) {
        Rows out = new Rows(version, (int) (end - next));
        addAbsentBelow(end, out);
        pages.accept(out);
      }
    }

    private void addAbsentBelow(long key, Rows out) {
      for (; next < Math.min(key, end); next++) {
        out.add(next, ZERO);
      }
    }
  }
}
