package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Query;
import io.ledgerwatch.postgresql.client.SchemaNames;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * What {@code ALTER COLUMN ... USING} has changed, which no feed lists. Only a statement that
 * alters a column computes new values, so {@code VACUUM FULL} and {@code CLUSTER} cost nothing
 * here.
 */
final class Rewrites implements AutoCloseable {
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /**
   * A commit is in the WAL before a query shows it. Its id is widened by the current one's epoch.
   */
  private static final String COLUMNS =
      """
      SELECT concat(pg_postmaster_start_time(), left(pg_walfile_name(pg_current_wal_flush_lsn()), 8)),
        pg_current_wal_flush_lsn()::text, pg_current_wal_insert_lsn()::text,
        concat(string_agg(a.xmin::text, ' ' ORDER BY attrelid, attnum)),
        bool_or(relfilenode <> c.oid AND age(a.xmin) <= (
          SELECT age(catalog_xmin) FROM pg_replication_slots
          WHERE slot_name = ? AND wal_status IS DISTINCT FROM 'lost')),
        bool_or(CASE WHEN a.xmax <> '0' AND c.xmax <> '0' THEN pg_xact_status(
          (now + ((a.xmax::text::bigint - now) << 32 >> 32))::text::xid8) <> 'aborted' END)
      FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid,
        (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint) AS ids (now)
      WHERE relnamespace = to_regnamespace(?) AND relkind = 'r'
        AND (relname IN (?, 'receipt', 'marker') OR relispartition)
        AND attname IN ('id', 'body', ?, ?)""";

  /**
   * The tables' columns, on one branch of history.
   *
   * @param written every commit that has altered them starts below this
   * @param writers the transactions that last altered them
   * @param recent whether the slot may still hold one of those
   * @param open whether one is altering them now, and their table too, as a rewrite does
   */
  record Columns(
      String branch, long flushed, long written, String writers, boolean recent, boolean open) {}

  private final Pool scans = new Pool("rewrites", 1, PostgresServer.SLOW);
  private final CrashGuard guard = new CrashGuard();
  private final NavigableMap<Long, Changes> found = new TreeMap<>();
  private @Nullable Columns first;
  private CompletableFuture<Void> scan = CompletableFuture.completedFuture(null);
  private long scannedThrough;

  /** By its LSN, the changes of each rewrite in a window, with no version. */
  SortedMap<Long, Changes> between(WalTip tip, long after, long through)
      throws InterruptedException {
    Columns now = tip.columns();
    BlockingStore.requireReached(now.flushed - 1, through);
    if (now.open) {
      throw new StoreException(StoreException.Kind.NOT_YET, "someone is altering the run's tables");
    }
    long needed = Math.min(through, alteredBelow(now) - 1);
    if (now.recent && scannedThrough() < needed) {
      await(scan(tip.primary(), now.branch));
      BlockingStore.requireReached(scannedThrough(), needed);
    }
    synchronized (this) {
      return new TreeMap<>(found.subMap(Math.min(after, through), false, through, true));
    }
  }

  @Override
  public void close() {
    scans.close();
  }

  /** Keeps the first sight of the columns as they are now. */
  private synchronized long alteredBelow(Columns now) {
    if (first == null || !first.branch.equals(now.branch)) {
      found.clear();
      scannedThrough = 0;
      first = now;
    } else if (!first.writers.equals(now.writers)) {
      first = now;
    }
    return first.written;
  }

  private synchronized long scannedThrough() {
    return scannedThrough;
  }

  private synchronized CompletableFuture<Void> scan(PostgresServer primary, String branch) {
    if (scan.isDone()) {
      scan = scans.run(() -> keep(guard.call(primary, RewriteScan::of), branch));
    }
    return scan;
  }

  /** A later scan may start later, and so know fewer of the old rows. */
  private synchronized void keep(RewriteScan.Result result, String branch) {
    if (first != null && first.branch.equals(branch)) {
      found.headMap(result.start()).clear();
      result.commits().forEach(found::putIfAbsent);
      scannedThrough = result.through();
    }
  }

  private static void await(CompletableFuture<Void> scan) throws InterruptedException {
    try {
      scan.get(MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new StoreException(StoreException.Kind.NOT_YET, "a table rewrite is being decoded", e);
    } catch (ExecutionException e) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "cannot decode a table rewrite: " + StoreException.of(e).getMessage(),
          e);
    }
  }

  static Query<Columns> columns(SchemaNames layout) {
    return Query.row(
        row ->
            new Columns(
                row.getString(1),
                Lsn.parse(row.getString(2)),
                Lsn.parse(row.getString(3)),
                row.getString(4),
                row.getBoolean(5),
                row.getBoolean(6)),
        COLUMNS,
        layout.runName(),
        SchemaNames.quote(layout.schema()),
        layout.columns().accountTable(),
        layout.columns().accountId(),
        layout.columns().accountBalance());
  }
}
