package io.ledgerwatch.audit.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots.Snapshot;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one read: all that exist in a range, in key order, or one for each key given.
 *
 * @param keys null for all of the range
 */
@SuppressWarnings("ArrayRecordComponent")
public // Compared by content below.
record WantedRows(KeyRange range, long @Nullable [] keys) {
  public static final WantedRows HEARTBEAT = keys(Keys.of(Keys.MARKERS, 0));
  public static final WantedRows ACCOUNTS = all(KeyRange.table(Keys.ACCOUNTS));
  public static final WantedRows SLOTS = all(KeyRange.table(Keys.RECEIPTS));

  private static final int KEYS_IN_A_READ = 20_000;

  public static WantedRows all(KeyRange range) {
    return new WantedRows(range, null);
  }

  public static WantedRows keys(long... keys) {
    long first = LongStream.of(keys).min().orElse(0);
    return new WantedRows(new KeyRange(first, LongStream.of(keys).max().orElse(-1) + 1), keys);
  }

  /** Each of these keys once, in order. */
  public static WantedRows distinct(LongStream keys) {
    long[] all = keys.toArray();
    Arrays.sort(all);
    int size = 0;
    for (long key : all) {
      if (size == 0 || all[size - 1] != key) {
        all[size++] = key;
      }
    }
    return keys(Arrays.copyOf(all, size));
  }

  /** Takes pages, and adds their rows to one batch. */
  static Consumer<Rows> into(Rows all) {
    return page -> {
      for (int i = 0; i < page.size(); i++) {
        all.keys().add(page.keys().get(i));
        all.values().add(page.values(), i);
      }
    };
  }

  public boolean isScan() {
    return keys == null;
  }

  public LongPredicate filter() {
    if (keys == null) {
      return range::contains;
    }
    LongHashSet set = new LongHashSet(keys.length);
    LongStream.of(keys).forEach(set::add);
    return set::contains;
  }

  public CompletableFuture<Void> from(Snapshot snapshot, Consumer<Rows> pages) {
    return from(snapshot::read, all -> snapshot.scan(all, pages), pages);
  }

  public CompletableFuture<Rows> from(Snapshot snapshot) {
    Rows all = new Rows(0, 16);
    return from(snapshot, into(all)).thenApply(done -> all);
  }

  /** Makes the scan, or the point reads one after another. */
  CompletableFuture<Void> from(
      Function<long[], CompletableFuture<Rows>> read,
      Function<KeyRange, CompletableFuture<Void>> scan,
      Consumer<Rows> pages) {
    if (keys == null) {
      return scan.apply(range);
    }
    CompletableFuture<Void> done = completedFuture(null);
    for (int at = 0; at < keys.length; at += KEYS_IN_A_READ) {
      long[] some = Arrays.copyOfRange(keys, at, Math.min(keys.length, at + KEYS_IN_A_READ));
      done = done.thenCompose(before -> read.apply(some)).thenAccept(pages);
    }
    return done;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof WantedRows that
        && range.equals(that.range)
        && Arrays.equals(keys, that.keys);
  }

  @Override
  public int hashCode() {
    return range.hashCode();
  }

  @Override
  public String toString() {
    return range.toString();
  }
}
