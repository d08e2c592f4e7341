package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Tries a dialect on the run's tables. One that breaks an assumption of the journal would make a
 * sound database look wrong, so it is refused, with everything that is amiss in one message.
 *
 * @param runs the journal as the run will write it
 * @param countsOnLocks whether transfers have nothing but {@code lock_account} to keep them apart
 */
record DialectTrial(JdbcServer writer, JournalTables tables, Journal runs, boolean countsOnLocks) {
  private static final int TURNS = 6;
  private static final long RIVALS_MILLIS = 1000;

  /** Makes the run's tables, leaves them ready for a run, and gives all that is amiss. */
  Set<String> run() {
    Set<String> faults = new LinkedHashSet<>();
    Set<String> made = new HashSet<>();
    for (String table : JournalTables.DATA) {
      String create = tables.create(table).strip();
      if (tries(
          faults,
          "%s, which comes from %s, failed".formatted(create, JournalTables.keysOf(table)),
          () -> writer.define(create))) {
        made.add(table);
      }
    }
    if (made.contains("account")) {
      tries(faults, "the dialect's key lock_account failed", this::requireLock);
      tries(faults, "the dialect's key limit failed", this::requireLimit);
    }
    if (made.containsAll(List.of("marker", JournalTables.JOURNAL))
        && tries(faults, "a trial insert into " + journal() + " failed", this::requireRisingIds)) {
      tries(
          faults,
          "the dialect's key begin_snapshot, which may be left empty to ask the driver for repeatable read, failed",
          this::requireStillSnapshot);
      tries(
          faults,
          "a read of "
              + journal()
              + " beside an open transaction, for which it must not wait, failed",
          this::requireNoUncommittedRow);
    }
    if (made.containsAll(JournalTables.DATA)
        && tries(
            faults,
            "the first cut failed",
            () -> writer.write(JdbcServer.USUAL, tables.cuts()::begin))) {
      tries(
          faults,
          "a trial write to the run's new tables failed",
          () -> writer.write(JdbcServer.USUAL, this::writeAndRollBack));
    }
    if (faults.isEmpty()) {
      writer.write(JdbcServer.USUAL, new InsertedJournal(tables, false)::take);
      for (String key : List.of("tidy", "free_cuts")) {
        tries(faults, "the dialect's key " + key + " failed", () -> writer.maintain(tables, key));
      }
    }
    return faults;
  }

  /** Two sessions take turns, which shows a sequence that gives each session a block of ids. */
  private void requireRisingIds() {
    List<String> turns = IntStream.range(0, TURNS).mapToObj(Integer::toString).toList();
    for (int turn = 0; turn < TURNS; turn++) {
      insert(turn % 2 == 0 ? writer.bookkeeping() : writer.transfers(), turns.get(turn));
    }
    if (!writer.call(JdbcServer.USUAL, this::bodies).equals(turns)) {
      throw new IllegalArgumentException(
          "the dialect's journal_id must give each new row a higher id than all earlier rows, whichever session inserts it; use a sequence with no cache, or else set ids_by_clock");
    }
  }

  /** The later row comes before the snapshot has read its table, as it may in a run. */
  private void requireStillSnapshot() {
    List<String> before = writer.call(JdbcServer.USUAL, this::bodies);
    writer.run(
        JdbcServer.USUAL,
        connection -> {
          tables.beginSnapshot(connection);
          insert(writer.bookkeeping(), "later");
          if (!bodies(connection).equals(before)) {
            throw new IllegalArgumentException(
                "the dialect's begin_snapshot must begin a transaction that sees no later commit, even in a table that it has not read yet");
          }
        });
  }

  private void requireLock() {
    writer.write(JdbcServer.USUAL, connection -> tables.lockAccount(connection, 0));
    if (!countsOnLocks) {
      return;
    }
    String accounts = tables.name(SqlTable.ACCOUNT);
    writer.write(
        JdbcServer.USUAL,
        on -> Sql.update(on, "INSERT INTO " + accounts + " (id, balance) VALUES (0, 0)"));
    boolean loses = writer.transfers().call(this::losesAnUpdate);
    writer.write(
        JdbcServer.USUAL, on -> Sql.update(on, "DELETE FROM " + accounts + " WHERE id = 0"));
    if (loses) {
      throw new IllegalArgumentException(
          "the dialect's lock_account must keep others from changing the account, which the style locking counts on; put this before its query: UPDATE {account} SET balance = balance WHERE id = ?;");
    }
  }

  /** Does what a transfer does, while another session tries to change the locked account. */
  private boolean losesAnUpdate(Connection holder) throws SQLException {
    String update = "UPDATE " + tables.name(SqlTable.ACCOUNT) + " SET balance = ? WHERE id = 0";
    writer.begin(writer.transfers(), holder);
    tables.lockAccount(holder, 0);
    try (Pool rivals = new Pool("rival", 1, JdbcServer.USUAL)) {
      CompletableFuture<Boolean> rival =
          rivals
              .run(() -> writer.write(JdbcServer.USUAL, on -> Sql.update(on, update, 1L)))
              .handle((done, failure) -> failure == null);
      try {
        boolean overtaken =
            rival.copy().completeOnTimeout(false, RIVALS_MILLIS, TimeUnit.MILLISECONDS).join();
        Sql.update(holder, update, 2L);
        holder.commit();
        return overtaken;
      } catch (SQLException conflict) {
        holder.rollback();
        return false;
      } finally {
        rival.join();
      }
    }
  }

  private void requireLimit() {
    String query =
        "SELECT id FROM " + tables.name(SqlTable.ACCOUNT) + " ORDER BY 1 " + tables.limit(1);
    writer.call(JdbcServer.USUAL, connection -> Sql.text(connection, query));
  }

  /** A heartbeat reads the whole journal while transfers write to it. */
  private void requireNoUncommittedRow() {
    writer.write(
        JdbcServer.USUAL,
        open -> {
          new InsertedJournal(tables, false).insert(open, "uncommitted");
          boolean seen = writer.transfers().call(this::bodies).contains("uncommitted");
          open.rollback();
          if (seen) {
            throw new IllegalArgumentException(
                "the database shows rows that are not committed, at the level read committed");
          }
        });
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

    runs.append(connection, List.of());
    tables.cuts().cut(connection, runs, List.of());
    connection.rollback();
  }

  private void insert(Connections session, String body) {
    session.call(
        connection -> {
          connection.setAutoCommit(true);
          new InsertedJournal(tables, false).insert(connection, body);
          return true;
        });
  }

  private List<String> bodies(Connection connection) throws SQLException {
    return new InsertedJournal(tables, false).bodies(connection);
  }

  private String journal() {
    return tables.name(JournalTables.JOURNAL);
  }

  /** Says whether the database took the trial's statements. */
  private static boolean tries(Set<String> faults, String failure, Runnable trial) {
    try {
      trial.run();
    } catch (StoreException e) {
      faults.add(failure + " on " + e.getMessage());
      return false;
    } catch (IllegalArgumentException e) {
      faults.add(String.valueOf(e.getMessage()));
    }
    return true;
  }
}
