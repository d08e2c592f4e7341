package io.ledgerwatch.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.awaitility.core.ConditionFactory;

/** A store's calls, in the short forms that tests need. */
record Bank(Store store) implements AutoCloseable {
  static ConditionFactory soon() {
    return await()
        .atMost(Duration.ofSeconds(60))
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .ignoreExceptions();
  }

  /** Adds a write of {@code now} on the condition {@code old}; null stands for no row. */
  static void write(Transactions batch, long key, String old, String now) {
    batch.keys().add(key);
    batch.stamps().add(0);
    batch.expected().add(old == null ? null : old.getBytes(UTF_8));
    batch.values().add(now == null ? null : now.getBytes(UTF_8));
  }

  Commits.Status put(long key, String old, String now) {
    Transactions batch = new Transactions(1);
    write(batch, key, old, now);
    batch.end();
    return store.commit(batch).join().status(0);
  }

  /** Tries until the write is acknowledged, whatever became of the tries before. */
  void insist(long key, String now) {
    soon().until(() -> put(key, latest(key), now) == Commits.Status.COMMITTED);
  }

  String latest(long key) {
    LatestRows rows = store.readLatest(new long[] {key}).join();
    return text(rows.values(), 0);
  }

  long newest(String copy) {
    return store.newest(copy).join();
  }

  String now(String copy, long key) {
    try (Snapshots.Snapshot snapshot = store.snapshots().orElseThrow().open(copy).join()) {
      Rows rows = snapshot.read(new long[] {key}).join();
      return text(rows.values(), 0);
    }
  }

  record Change(long version, long key, String before, String after) {}

  List<Change> changes(String copy, long after) {
    RowHistory history = store.history().orElseThrow();
    return listed(pages -> history.changes(copy, KeyRange.ALL, after, newest(copy), pages));
  }

  static List<Change> listed(Function<Consumer<Changes>, CompletableFuture<Void>> read) {
    List<Change> all = new ArrayList<>();
    read.apply(
            page -> {
              for (int i = 0; i < page.size(); i++) {
                all.add(
                    new Change(
                        page.versions().get(i),
                        page.keys().get(i),
                        text(page.before(), i),
                        text(page.after(), i)));
              }
            })
        .join();
    return all;
  }

  static String text(Values values, int i) {
    return values.isAbsent(i) ? null : new String(values.get(i), UTF_8);
  }

  @Override
  public void close() {
    store.close();
  }
}
