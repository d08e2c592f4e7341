package io.ledgerwatch.sql;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.TableDigests;
import io.ledgerwatch.api.kit.Pool;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A read-only transaction, which keeps its connection until it is closed or a call fails. */
public final class SqlSnapshot implements Snapshots.Snapshot {
  private static final int ROWS_BETWEEN_RENEWALS = 1 << 18;

  private final Connections connections;
  private final Pool threads;
  private final Reads reads;
  private final Shelter.Maker shelters;
  private final Connection connection;
  private final String server;
  private boolean isPrefix;
  private boolean ended;
  private long rows;
  private volatile long rowsCompared;

  /** Set by whichever comes first: the snapshot's end, or its cancellation. */
  private final AtomicBoolean decided = new AtomicBoolean();

  private SqlSnapshot(Connections connections, Pool threads, Reads reads, Shelter.Maker shelters) {
    this.shelters = shelters;
    this.connections = connections;
    this.threads = threads;
    this.reads = reads;
    connection = connections.take();
    server = connections.serverOf(connection);
  }

  /** {@code isPrefix} is asked just before the snapshot is taken and just after: both must hold. */
  public static CompletableFuture<Snapshots.Snapshot> open(
      Connections connections, Pool threads, Reads reads, Connections.Work<Boolean> isPrefix) {
    return open(connections, threads, reads, isPrefix, snapshot -> Shelter.NONE);
  }

  /** The same, on a server that minds a snapshot which is read for long. */
  public static CompletableFuture<Snapshots.Snapshot> open(
      Connections connections,
      Pool threads,
      Reads reads,
      Connections.Work<Boolean> isPrefix,
      Shelter.Maker shelters) {
    return threads.call(
        () -> {
          SqlSnapshot snapshot = new SqlSnapshot(connections, threads, reads, shelters);
          snapshot.isPrefix =
              snapshot.use(
                  connection -> {
                    boolean before = isPrefix.on(connection);
                    reads.dialect().beginSnapshot(connection);
                    return before && isPrefix.on(connection);
                  });
          return snapshot;
        });
  }

  @Override
  public boolean isPrefix() {
    return isPrefix;
  }

  /** Who its server said it is. It is empty if the endpoint had already moved on from that one. */
  public String server() {
    return server;
  }

  /** Any other question, on the snapshot's connection. */
  public <T> CompletableFuture<T> ask(Connections.Work<T> question) {
    return threads.call(() -> use(question));
  }

  @Override
  public CompletableFuture<Rows> read(long[] keys) {
    return threads.call(() -> use(connection -> reads.read(connection, keys)));
  }

  @Override
  public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
    return threads.run(
        () ->
            use(
                connection -> {
                  reads.scan(connection, range, pages);
                  return true;
                }));
  }

  @Override
  public CompletableFuture<List<Snapshots.Mismatch>> comparePaths() {
    return threads.call(
        () ->
            use(
                connection -> {
                  try (Shelter shelter = shelters.over(connection)) {
                    return new BothPaths(reads.dialect(), () -> count(shelter)).compare(connection);
                  }
                }));
  }

  @Override
  public CompletableFuture<TableDigests> digestTables() {
    Dialect dialect = reads.dialect();
    return sheltered(
        onSameTables(
            new LedgerDigest(
                    dialect, dialect.setupTables().orElseThrow(), () -> count(Shelter.NONE))
                ::read));
  }

  @Override
  public CompletableFuture<CheckRows> check(CheckQuery query) {
    Connections.Work<CheckRows> check = on -> reads.dialect().checks().run(on, query);
    // The run's own sum reads only tables that were locked with the snapshot.
    boolean isOwnSum = query.text().equals(SqlTotals.query(reads.dialect()));
    return sheltered(isOwnSum ? check : onSameTables(check));
  }

  /**
   * A table that is newer than the snapshot seems to lack rows. MySQL shows its catalog as it was
   * in the snapshot, so another session is asked for the present one.
   */
  private <T> Connections.Work<T> onSameTables(Connections.Work<T> work) {
    Dialect dialect = reads.dialect();
    return snapshot -> {
      Set<String> before = dialect.tableLives(snapshot);
      T result = work.on(snapshot);
      Connections.Work<Boolean> isReplaced =
          now ->
              connections.serverOf(now).equals(server)
                  && !before.containsAll(dialect.tableLives(now));
      if (!before.isEmpty() && connections.call(isReplaced)) {
        throw new SQLException("a table was rewritten or replaced after the snapshot was taken");
      }
      return result;
    };
  }

  /** A query may be silent for long, so its shelter is renewed by the clock. */
  <T> CompletableFuture<T> sheltered(Connections.Work<T> work) {
    return threads.call(
        () ->
            use(
                connection -> {
                  try (Shelter unused = new RenewedShelter(shelters.over(connection))) {
                    return work.on(connection);
                  }
                }));
  }

  @Override
  public long rowsCompared() {
    return rowsCompared;
  }

  /** The server ends a statement whose rows it cannot send. */
  @Override
  public void cancel() {
    if (decided.compareAndSet(false, true)) {
      var unused = threads.run(() -> Connections.abort(connection));
    }
  }

  @Override
  public void close() {
    threads
        .run(
            () -> {
              use(
                  connection -> {
                    reads.dialect().endSnapshot(connection);
                    return true;
                  });
              end(true);
            })
        .whenComplete((done, failure) -> end(false));
  }

  private void count(Shelter shelter) {
    if (++rows % ROWS_BETWEEN_RENEWALS == 0) {
      rowsCompared = rows;
      shelter.renew();
    }
  }

  private synchronized <T extends @Nullable Object> T use(Connections.Work<T> work) {
    if (ended) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "the snapshot has ended");
    }
    try {
      return work.on(connection);
    } catch (SQLException e) {
      boolean cancelled = decided.get();
      end(false);
      throw cancelled
          ? new StoreException(StoreException.Kind.UNAVAILABLE, "the snapshot was cancelled", e)
          : connections.failed(e);
    } catch (StoreException e) {
      // A snapshot that is refused as it opens has nobody to close it.
      end(false);
      throw e;
    }
  }

  private synchronized void end(boolean sound) {
    if (!ended) {
      ended = true;
      connections.giveBack(connection, decided.compareAndSet(false, true) && sound);
    }
  }
}
