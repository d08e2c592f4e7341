package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tries a dialect before a run. One that breaks an assumption of the journal would make a sound
 * database look wrong, so it is refused, with everything that is amiss in one message.
 */
record DialectTrial(JdbcServer writer, JournalTables tables) {
  private static final int TURNS = 6;

  /** Asks every endpoint all of the dialect's questions. It writes nothing. */
  static void askQueries(JdbcCluster cluster) {
    List<Runnable> trials = new ArrayList<>();
    for (JdbcServer server : cluster.servers()) {
      trials.add(() -> server.call(JdbcServer.USUAL, server::term));
      trials.add(() -> server.call(JdbcServer.USUAL, connection -> server.ask(connection, "life")));
    }
    requireAll(trials);
  }

  /** It needs the run's new tables, and leaves them empty. */
  void run() {
    requireAll(
        List.of(
            this::requireRisingIds,
            this::requireStillSnapshot,
            this::requireLock,
            this::requireWrites));
    writer.run(
        JdbcServer.USUAL,
        connection ->
            Sql.execute(connection, "DELETE FROM " + journal() + " WHERE id IS NOT NULL"));
  }

  /** Two sessions take turns, which shows a sequence that gives each session a block of ids. */
  private void requireRisingIds() {
    List<String> turns = IntStream.range(0, TURNS).mapToObj(Integer::toString).toList();
    for (int turn = 0; turn < TURNS; turn++) {
      insert(turn % 2 == 0 ? writer.bookkeeping() : writer.transfers(), turns.get(turn));
    }
    if (!writer.call(JdbcServer.USUAL, this::bodies).equals(turns)) {
      throw new IllegalArgumentException(
          "the dialect's journal_id must give each new row a higher id than all earlier rows, whichever session inserts it; use a sequence with no cache");
    }
  }

  private void requireStillSnapshot() {
    writer.run(
        JdbcServer.USUAL,
        connection -> {
          tables.beginSnapshot(connection);
          List<String> before = bodies(connection);
          insert(writer.bookkeeping(), "later");
          if (!bodies(connection).equals(before)) {
            throw new IllegalArgumentException(
                "the dialect's begin_snapshot must begin a transaction that sees no later commit");
          }
        });
  }

  private void requireLock() {
    writer.call(JdbcServer.USUAL, connection -> Sql.text(connection, tables.lockAccount(), 0L));
  }

  /** During a run, a write that fails is only counted, and the database's reason is not shown. */
  private void requireWrites() {
    try {
      writer.run(JdbcServer.USUAL, this::writeAndRollBack);
    } catch (StoreException e) {
      throw new IllegalArgumentException(
          "a trial write to the run's new tables failed on " + e.getMessage(), e);
    }
  }

  private void writeAndRollBack(Connection connection) throws SQLException {
    RowWrites writes = new RowWrites(tables, Style.CONDITIONAL);
    byte[] largest = RowImages.bytes(Long.MAX_VALUE);
    byte[] smallest = RowImages.bytes(0);
    for (SqlTable table : SqlTable.values()) {
      writes.write(connection, table.key(0), null, largest);
      writes.write(connection, table.key(0), largest, smallest);
      writes.write(connection, table.key(0), smallest, null);
    }
    tables.cuts().begin(connection);
    tables.cuts().cut(connection, new InsertedJournal(tables), List.of());
    connection.rollback();
  }

  private void insert(Connections session, String body) {
    session.call(
        connection -> {
          new InsertedJournal(tables).insert(connection, body);
          return true;
        });
  }

  private List<String> bodies(Connection connection) throws SQLException {
    return new InsertedJournal(tables).bodies(connection);
  }

  private String journal() {
    return tables.name(JournalTables.JOURNAL);
  }

  private static void requireAll(List<Runnable> trials) {
    Set<String> failures = new LinkedHashSet<>();
    for (Runnable trial : trials) {
      try {
        trial.run();
      } catch (StoreException | IllegalArgumentException e) {
        failures.add(String.valueOf(e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw new IllegalArgumentException(String.join(". Also, ", failures));
    }
  }
}
