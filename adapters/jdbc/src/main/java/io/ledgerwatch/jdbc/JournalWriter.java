package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.SpelledTransfer;
import io.ledgerwatch.api.kit.Spellings;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import io.ledgerwatch.sql.SqlWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends transactions to the endpoint that takes writes, each with its journal row. */
final class JournalWriter implements SqlWriter {
  static final long HEARTBEAT = Keys.of(Keys.MARKERS, 0);
  private static final Duration COMMIT_WAIT = Duration.ofSeconds(1);
  private static final Duration CATCHING_UP = Duration.ofSeconds(2);
  private static final int FILL_ROWS = 2_000;

  private final JdbcCluster cluster;

  private final RowWrites writes;
  private final Spellings spellings;

  private final Pool transfers;

  /** Heartbeats and fences never wait for a thread behind transfers. */
  private final Pool bookkeeping = new Pool("commit-marker", 4, COMMIT_WAIT);

  private final Pool latestReads = new Pool("read-latest", 4, JdbcServer.QUICK);
  private final Pool fills = new Pool("fill", 4, JdbcServer.SLOW);

  JournalWriter(JdbcCluster cluster, Style style, List<Ingredient> ingredients) {
    spellings = new Spellings(ingredients);

    this.cluster = cluster;

    writes = new RowWrites(cluster.tables(), style);
    transfers = new Pool("commit", cluster.options().inFlight(), COMMIT_WAIT);
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return latestReads.call(
        () -> {
          Rows found =
              cluster
                  .writer()
                  .call(
                      JdbcServer.USUAL,
                      connection -> new Reads(cluster.tables()).read(connection, keys));
          LatestRows rows = new LatestRows(keys.length);
          for (int i = 0; i < keys.length; i++) {
            rows.add(found.values().get(i), 0, 0);
          }
          return rows;
        });
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    Commits answers = new Commits(batch.size());
    return CompletableFuture.allOf(
            IntStream.range(0, batch.size())
                .mapToObj(transaction -> submit(batch, transaction, answers))
                .toArray(CompletableFuture<?>[]::new))
        .handle((done, failure) -> answers);
  }

  /** The rows that it makes are in no journal row, so history begins after them. */
  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    return fills.run(
        () -> {
          for (long from = range.from(); from < range.to(); from += FILL_ROWS) {
            KeyRange part = new KeyRange(from, Math.min(range.to(), from + FILL_ROWS));
            JdbcServer.Step insert = connection -> insertMissing(connection, part, value);
            try {
              cluster.writer().write(JdbcServer.SLOW, insert);
            } catch (StoreException anotherNodeWasFirst) {
              cluster.writer().write(JdbcServer.SLOW, insert);
            }
          }
        });
  }

  @Override
  public Map<String, Count> spellingCounts() {
    return spellings.counts();
  }

  @Override
  public void close() {
    List.of(transfers, bookkeeping, latestReads, fills).forEach(Pool::close);
  }

  private CompletableFuture<Void> submit(Transactions batch, int transaction, Commits answers) {
    answers.set(transaction, Commits.Status.REFUSED, 0); // It stands unless COMMIT is sent.
    // Rows are written in key order, so that transfers never deadlock.
    List<Integer> order =
        IntStream.range(batch.firstWrite(transaction), batch.endWrite(transaction))
            .boxed()
            .sorted(Comparator.comparingLong(batch.keys()::get))
            .toList();
    boolean movesMoney =
        order.stream().anyMatch(write -> SqlTable.of(batch.keys().get(write)) == SqlTable.ACCOUNT);
    return (movesMoney ? transfers : bookkeeping)
        .run(
            () -> {
              try {
                send(batch, transaction, order, movesMoney, answers);
              } catch (StoreException e) {
                answers.noteError(String.valueOf(e.getMessage()));
              }
            });
  }

  private void send(
      Transactions batch,
      int transaction,
      List<Integer> order,
      boolean movesMoney,
      Commits answers) {
    JdbcServer server = cluster.writer();
    if (!cluster.options().gateways()) {
      answers.sentTo(transaction, cluster.servers().indexOf(server));
    }
    Connections connections = movesMoney ? server.transfers() : server.bookkeeping();
    Consumer<Commits.Status> answer = status -> answers.set(transaction, status, 0);
    Optional<SpelledTransfer> spelled = spellings.transferOf(batch, transaction);
    if (order.stream().anyMatch(write -> batch.keys().get(write) == HEARTBEAT)) {
      sendHeartbeat(server, connection -> write(connection, batch, order), answer);
    } else if (spelled.isEmpty()) {
      send(server, connections, connection -> write(connection, batch, order), answer);
    } else {
      spellings.use(
          spelled.get(),
          way -> {
            send(server, connections, connection -> write(connection, way, spelled.get()), answer);
            return answers.status(transaction).isCommitted() ? Count.WORKED : Count.failure("");
          });
    }
    answers.heard(transaction, System.nanoTime());
  }

  /**
   * A backlog is first moved in transactions of bounded size. What they have moved stays moved if
   * this heartbeat is refused, so the next one goes on from there.
   */
  private void sendHeartbeat(
      JdbcServer server, Connections.Work<Boolean> statements, Consumer<Commits.Status> answer) {
    JournalTables tables = cluster.tables();
    long deadline = System.nanoTime() + CATCHING_UP.toNanos();
    try {
      while (!trySending(server, statements, answer) && System.nanoTime() - deadline < 0) {
        server.write(JdbcServer.USUAL, on -> tables.cuts().cutOldest(on, cluster.journal()));
      }
    } catch (StoreException e) {
      // The answer must not wait for a second call to a server that may be silent.
      var unused = bookkeeping.run(() -> server.maintain(tables, "free_cuts"));
      throw e;
    }
  }

  /** False if the journal is {@link Journal#tooLong}. */
  private boolean trySending(
      JdbcServer server, Connections.Work<Boolean> heartbeat, Consumer<Commits.Status> answer) {
    try {
      send(server, server.bookkeeping(), heartbeat, answer);
      return true;
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.NOT_YET) {
        throw e;
      }
      return false;
    }
  }

  /**
   * A failure may leave half of the transaction open, as a lock's timeout does on MySQL. So the
   * connection is rolled back or cut off before it is used again, and before the refusal is told.
   */
  private void send(
      JdbcServer server,
      Connections connections,
      Connections.Work<Boolean> statements,
      Consumer<Commits.Status> answer) {
    Connection connection = connections.take();
    boolean committed = false;
    boolean fit = true;
    try {
      server.begin(connections, connection);
      if (statements.on(connection)) {
        answer.accept(Commits.Status.UNKNOWN);
        commitOn(server, connection, answer);
        committed = true;
      }
    } catch (SQLException e) {
      // A conflict leaves the session fit. After any other error it may be on a former writer.
      fit = String.valueOf(e.getSQLState()).matches("(23|40).*");
      throw connections.failed(e);
    } finally {
      connections.giveBack(connection, (committed || JdbcServer.rollBack(connection)) && fit);
    }
  }

  /** A warning may say that the standbys have not confirmed the commit, so it is then unknown. */
  private void commitOn(JdbcServer server, Connection connection, Consumer<Commits.Status> answer)
      throws SQLException {
    connection.clearWarnings();
    try {
      server.commit(connection);
    } catch (SQLException e) {
      if (cluster.tables().dialect().lists("refused_at_commit", e)) {
        connection.rollback();
        answer.accept(Commits.Status.REFUSED);
      }
      throw e;
    }
    if (connection.getWarnings() == null) {
      answer.accept(Commits.Status.COMMITTED);
    }
  }

  /** The spelling takes its own locks, so each old balance is worked out from the new one. */
  private boolean write(Connection connection, Ingredient spelling, SpelledTransfer transfer)
      throws SQLException {
    for (String statement : cluster.access().blanks().transfer(spelling, transfer.legs())) {
      Sql.execute(connection, statement);
    }
    List<Optional<RowImages>> rows = new ArrayList<>();
    for (Map.Entry<Long, Long> leg : transfer.legs().entrySet()) {
      rows.add(writes.added(connection, SqlTable.ACCOUNT.key(leg.getKey()), leg.getValue()));
    }
    String old = transfer.oldReceipt();
    rows.add(
        writes.write(
            connection,
            SqlTable.RECEIPT.key(transfer.slot()),
            old == null ? null : SqlTable.value(old),
            SqlTable.value(transfer.receipt())));
    if (rows.stream().anyMatch(Optional::isEmpty)) {
      return false;
    }
    cluster.journal().append(connection, rows.stream().flatMap(Optional::stream).toList());
    return true;
  }

  private boolean write(Connection connection, Transactions batch, List<Integer> order)
      throws SQLException {
    List<RowImages> rows = new ArrayList<>();
    for (int write : order) {
      if (batch.isRead(write)) {
        if (!writes.holds(connection, batch.keys().get(write), batch.expected().get(write))) {
          return false;
        }
        continue;
      }
      Optional<RowImages> row =
          writes.write(
              connection,
              batch.keys().get(write),
              batch.expected().get(write),
              batch.values().get(write));
      if (row.isEmpty()) {
        return false;
      }
      rows.add(row.get());
    }
    if (rows.stream().anyMatch(row -> row.key() == HEARTBEAT)) {
      cluster.tables().cuts().cut(connection, cluster.journal(), rows);
    } else {
      cluster.journal().append(connection, rows);
    }
    return true;
  }

  private void insertMissing(Connection connection, KeyRange range, byte[] value)
      throws SQLException {
    SqlTable table = SqlTable.of(range.from());
    long first = Keys.index(range.from());
    long last = Keys.index(range.to() - 1);
    String query = "SELECT id FROM " + cluster.tables().name(table) + " WHERE id BETWEEN ? AND ?";
    Set<Long> present =
        new HashSet<>(Sql.list(connection, row -> row.getLong(1), query, first, last));
    if (present.size() == last - first + 1) {
      return; // Some drivers refuse an empty batch.
    }
    try (PreparedStatement insert = connection.prepareStatement(writes.insert(table))) {
      for (long id = first; id <= last; id++) {
        if (!present.contains(id)) {
          insert.setLong(1, id);
          insert.setObject(2, JournalTables.parameter(table, value));
          insert.addBatch();
        }
      }
      insert.executeBatch();
    }
  }
}
