package io.ledgerwatch.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The ability to read a copy as it is now. Ledgerwatch works out from the receipts which commits a
 * snapshot holds, so the {@link Rows#version} of its answers is ignored.
 */
public interface Snapshots {
  /** Opens a snapshot of this copy alone. It is closed within seconds. */
  CompletableFuture<Snapshot> open(String copy);

  /** One unchanging view of all tables. It is given one call at a time. */
  interface Snapshot extends AutoCloseable {
    /**
     * Whether it must hold every commit that comes before one that it holds, in the order of the
     * copy's history. A PostgreSQL standby's does; a primary may show two commits out of order.
     */
    boolean isPrefix();

    /** Reads one row for each key, in that order. A missing row is absent. */
    CompletableFuture<Rows> read(long[] keys);

    /** Reads the rows of a range: one page at a time, in key order. */
    CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages);

    /**
     * Reads every table both by key and as it is stored, and gives the first few rows on which the
     * two differ. A store that has only one way to its rows has none. It is a snapshot's last call,
     * and may move on to a later view. It may take a minute, or longer if it counts its rows.
     */
    default CompletableFuture<List<Mismatch>> comparePaths() {
      return CompletableFuture.completedFuture(List.of());
    }

    /**
     * Runs a query that {@link StoreAdapter#prepareCheck} has taken, and lets it write nothing. It
     * may first move on to a later view, which later calls then see too. It may take all of its
     * limit.
     */
    default CompletableFuture<CheckRows> check(CheckQuery query) {
      return CompletableFuture.failedFuture(
          new StoreException(StoreException.Kind.UNAVAILABLE, "its snapshots run no queries"));
    }

    /**
     * Reads every row of the ledger's tables, if the store {@link Store#hasLedgerTables}. It is a
     * snapshot's last call, and may move on to a later view. It counts its rows, as it may be long.
     */
    default CompletableFuture<TableDigests> digestTables() {
      return CompletableFuture.failedFuture(
          new StoreException(StoreException.Kind.UNAVAILABLE, "its snapshots list no tables"));
    }

    /**
     * How many rows {@link #comparePaths} or {@link #digestTables} has read so far. It is asked
     * while that call runs.
     */
    default long rowsCompared() {
      return 0;
    }

    /**
     * Says that no answer is wanted any more, so a long call should fail soon, and free the server.
     * It may come at any time and from any thread, and does not block. The snapshot is still
     * closed.
     */
    default void cancel() {}

    @Override
    void close();
  }

  /**
   * What one snapshot holds under one key, as text; null is no row.
   *
   * @param indexed by a lookup of the key
   * @param stored by a scan that uses no index
   */
  record Mismatch(long key, @Nullable String indexed, @Nullable String stored) {}
}
