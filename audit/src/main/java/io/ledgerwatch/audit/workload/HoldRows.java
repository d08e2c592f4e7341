package io.ledgerwatch.audit.workload;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A store in which every hold always has a row. An absent hold reads as 0, also in scans and in
 * history, and a write of 0 deletes the row. So each check that holds for accounts holds for rows
 * that are inserted and deleted, and none has a case for them. A row that really holds 0 was never
 * written so, and reads as {@link #LEFT_EMPTY}, which is no balance. Thread-safe.
 */
public final class HoldRows extends ForwardingStore {
  public static final String LEFT_EMPTY = "a row with 0";

  private static final byte[] ZERO = {'0'};

  private final Store store;
  private final KeyRange holds;

  private HoldRows(Store store, KeyRange holds) {
    super(store);
    this.store = store;
    this.holds = holds;
  }

  /** The store itself, unless the bank has holds whose rows come and go. */
  public static Store over(Store store, Bank bank) {
    return bank.holds().comeAndGo() ? new HoldRows(store, bank.holds().keys()) : store;
  }

  @Override
  public CompletableFuture<Long> newest(String copy, List<KeyRange> partitions) {
    return store.newest(copy, partitions);
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return store
        .readLatest(keys)
        .thenApply(
            read ->
                read.size() != keys.length
                    ? read
                    : new LatestRows(
                        shown(i -> keys[i], read.values()),
                        read.stamps(),
                        read.writtenAt(),
                        read.sources(),
                        read.readAt()));
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    return store.commit(
        new Transactions(
            batch.ends(),
            batch.keys(),
            batch.stamps(),
            stored(batch.keys(), batch.expected()),
            stored(batch.keys(), batch.values()),
            batch.payments()));
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return store.read(copy, version, keys).thenApply(this::shown);
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> pages) {
    return scan(range, version, pages, raw -> store.scan(copy, version, range, raw));
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return store.snapshots().map(all -> copy -> all.open(copy).thenApply(WithHolds::new));
  }

  @Override
  public Optional<RowHistory> history() {
    return store
        .history()
        .map(
            raw ->
                (copy, range, after, through, pages) ->
                    raw.changes(copy, range, after, through, page -> pages.accept(shown(page))));
  }

  @Override
  public Optional<AbandonedLogs> abandonedLogs() {
    return store
        .abandonedLogs()
        .map(
            raw ->
                (range, after, pages) ->
                    raw.changes(range, after, page -> pages.accept(shown(page))));
  }

  private CompletableFuture<Void> scan(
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

  private Rows shown(Rows rows) {
    return new Rows(rows.version(), rows.keys(), shown(rows.keys()::get, rows.values()));
  }

  private Changes shown(Changes page) {
    IntToLongFunction keys = page.keys()::get;
    return new Changes(
        page.versions(), page.keys(), shown(keys, page.before()), shown(keys, page.after()));
  }

  private Values shown(IntToLongFunction keys, Values column) {
    return replaced(
        column,
        i -> holds.contains(keys.applyAsLong(i)) && (column.isAbsent(i) || isZero(column, i)),
        i -> column.isAbsent(i) ? ZERO : LEFT_EMPTY.getBytes(StandardCharsets.US_ASCII));
  }

  private Values stored(Longs keys, Values column) {
    return replaced(column, i -> holds.contains(keys.get(i)) && isZero(column, i), i -> null);
  }

  /** The column itself if no entry changes. A page may be shared, so it is never written to. */
  private static Values replaced(
      Values column, IntPredicate changes, IntFunction<byte @Nullable []> value) {
    Values out = null;
    for (int i = 0; i < column.size(); i++) {
      if (changes.test(i)) {
        out = out == null ? firstOf(column, i) : out;
        out.add(value.apply(i));
      } else if (out != null) {
        out.add(column, i);
      }
    }
    return out == null ? column : out;
  }

  private static Values firstOf(Values column, int count) {
    Values first = new Values(column.size());
    for (int i = 0; i < count; i++) {
      first.add(column, i);
    }
    return first;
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

  private final class WithHolds extends ForwardingSnapshot {
    WithHolds(Snapshots.Snapshot snapshot) {
      super(snapshot);
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      return super.read(keys).thenApply(HoldRows.this::shown);
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      return HoldRows.this.scan(range, 0, pages, raw -> super.scan(range, raw));
    }
  }
}
