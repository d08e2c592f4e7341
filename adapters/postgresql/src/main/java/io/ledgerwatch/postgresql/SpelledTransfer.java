package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.client.Seats;
import io.ledgerwatch.postgresql.client.Write;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One transfer whose accounts are changed by a spelling, statement by statement, as an application
 * would send it. The spelling's row counts are not looked at: a leg that the server drops is
 * committed, so that the audit finds it.
 *
 * @param transaction its number in its batch
 * @param legs the change to each account
 * @param oldReceipt what the slot must still hold; null if it had no row
 */
record SpelledTransfer(
    int transaction,
    SortedMap<Long, Long> legs,
    long slot,
    @Nullable String oldReceipt,
    String receipt) {

  /** Empty unless the transaction changes accounts that exist, and writes one receipt. */
  static Optional<SpelledTransfer> of(Transactions batch, int transaction) {
    SortedMap<Long, Long> legs = new TreeMap<>();
    SpelledTransfer found = null;
    for (int write = batch.firstWrite(transaction); write < batch.endWrite(transaction); write++) {
      long key = batch.keys().get(write);
      String old = RoundTrip.text(batch.expected(), write);
      String now = RoundTrip.text(batch.values(), write);
      if (SqlTable.of(key) == SqlTable.ACCOUNT && old != null && now != null) {
        legs.put(Keys.index(key), Math.subtractExact(Long.parseLong(now), Long.parseLong(old)));
      } else if (SqlTable.of(key) == SqlTable.RECEIPT && now != null && found == null) {
        found = new SpelledTransfer(transaction, legs, Keys.index(key), old, now);
      } else {
        return Optional.empty();
      }
    }
    return legs.isEmpty() ? Optional.empty() : Optional.ofNullable(found);
  }

  /**
   * Sends it once. Until {@code COMMIT} is sent it stays refused, as the caller closes the
   * connection after an exception.
   */
  Count send(
      Connection connection,
      Ingredient spelling,
      SchemaNames layout,
      PostgresOptions options,
      Commits answers)
      throws SQLException {
    PostgresServer.limit(connection, PostgresServer.USUAL);
    try (Statement commit = connection.createStatement()) {
      Sql.execute(connection, "BEGIN");
      for (String statement : PostgresIngredients.sql(layout).transfer(spelling, legs)) {
        Sql.execute(connection, statement);
      }
      if (!writeReceipt(connection, layout) || overdraws(connection, layout)) {
        Sql.execute(connection, "ROLLBACK");
        return Count.failure("");
      }
      answers.set(transaction, Status.UNKNOWN, 0);
      commit.execute(Seats.tag(connection) + "COMMIT");
      answers.heard(transaction, System.nanoTime());
      if (!RoundTrip.isWarned(commit.getWarnings()) || options.trustsWarnedCommit()) {
        answers.set(transaction, Status.COMMITTED, 0);
      }
      return Count.WORKED;
    } catch (SQLException e) {
      if (!RoundTrip.CONFLICTS.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      answers.set(transaction, Status.REFUSED, 0);
      Sql.execute(connection, "ROLLBACK");
      return Count.failure(String.valueOf(e.getMessage()));
    }
  }

  private boolean writeReceipt(Connection connection, SchemaNames layout) throws SQLException {
    Write.Kind kind = oldReceipt == null ? Write.Kind.INSERT : Write.Kind.REPLACE;
    String statement = new Write(SqlTable.RECEIPT, kind).alone(layout, slot, oldReceipt, receipt);
    try (Statement write = connection.createStatement()) {
      return write.executeUpdate(statement) == 1;
    }
  }

  /** The transaction holds the locks of these rows by now, so the answer stays true. */
  private boolean overdraws(Connection connection, SchemaNames layout) throws SQLException {
    return Sql.text(
            connection,
            "SELECT 1 FROM %s WHERE id = ANY(?) AND balance < 0"
                .formatted(layout.name(SqlTable.ACCOUNT)),
            (Object) legs.keySet().stream().mapToLong(Long::longValue).toArray())
        .isPresent();
  }
}
