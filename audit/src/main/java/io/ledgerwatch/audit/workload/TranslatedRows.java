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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** A store whose rows the checks see with other values than it holds. Thread-safe. */
abstract class TranslatedRows extends ForwardingStore {
  private final Store store;

  TranslatedRows(Store store) {
    super(store);
    this.store = store;
  }

  /** A column of the store's as the checks see it, given the key of each entry. */
  abstract Values shown(IntToLongFunction keys, Values column);

  /** The reverse. */
  abstract Values stored(Longs keys, Values column);

  /** Passes on the pages that {@code raw} reads. */
  CompletableFuture<Void> scan(
      KeyRange range,
      long version,
      Consumer<Rows> pages,
      Function<Consumer<Rows>, CompletableFuture<Void>> raw) {
    return raw.apply(page -> pages.accept(shown(page)));
  }

  /** What {@link Snapshots.Snapshot#comparePaths} found. */
  Snapshots.Mismatch shown(Snapshots.Mismatch row) {
    return row;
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
    return store.snapshots().map(all -> copy -> all.open(copy).thenApply(Translated::new));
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

  final Rows shown(Rows rows) {
    return new Rows(rows.version(), rows.keys(), shown(rows.keys()::get, rows.values()));
  }

  private Changes shown(Changes page) {
    IntToLongFunction keys = page.keys()::get;
    return new Changes(
        page.versions(), page.keys(), shown(keys, page.before()), shown(keys, page.after()));
  }

  /** The column itself if no entry changes. A page may be shared, so it is never written to. */
  static Values replaced(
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

  private final class Translated extends ForwardingSnapshot {
    Translated(Snapshots.Snapshot snapshot) {
      super(snapshot);
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      return super.read(keys).thenApply(TranslatedRows.this::shown);
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      return TranslatedRows.this.scan(range, 0, pages, raw -> super.scan(range, raw));
    }

    @Override
    public CompletableFuture<List<Snapshots.Mismatch>> comparePaths() {
      return super.comparePaths()
          .thenApply(rows -> rows.stream().map(TranslatedRows.this::shown).toList());
    }
  }
}
