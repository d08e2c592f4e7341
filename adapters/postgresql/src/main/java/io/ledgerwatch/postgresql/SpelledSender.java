package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.kit.SpelledTransfer;
import io.ledgerwatch.postgresql.client.ListingTriggers;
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

/** Sends a spelled transfer statement by statement, as an application would. */
record SpelledSender(SpelledTransfer transfer) {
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
      for (String statement : PostgresIngredients.sql(layout).transfer(spelling, transfer.legs())) {
        Sql.execute(connection, statement);
      }
      if (!writeReceipt(connection, layout)
          || overdraws(connection, layout)
          || (options.keepsJournal() && !isListed(connection, layout))) {
        Sql.execute(connection, "ROLLBACK");
        return Count.failure("");
      }
      answers.set(transfer.transaction(), Status.UNKNOWN, 0);
      commit.execute(Seats.tag(connection) + "COMMIT");
      answers.heard(transfer.transaction(), System.nanoTime());
      if (!RoundTrip.isWarned(commit.getWarnings()) || options.trustsWarnedCommit()) {
        answers.set(transfer.transaction(), Status.COMMITTED, 0);
      }
      return Count.WORKED;
    } catch (SQLException e) {
      if (!RoundTrip.CONFLICTS.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      answers.set(transfer.transaction(), Status.REFUSED, 0);
      Sql.execute(connection, "ROLLBACK");
      return Count.failure(String.valueOf(e.getMessage()));
    }
  }

  private boolean writeReceipt(Connection connection, SchemaNames layout) throws SQLException {
    Write.Kind kind = transfer.oldReceipt() == null ? Write.Kind.INSERT : Write.Kind.REPLACE;
    String statement =
        new Write(SqlTable.RECEIPT, kind)
            .alone(layout, transfer.slot(), transfer.oldReceipt(), transfer.receipt());
    try (Statement write = connection.createStatement()) {
      return write.executeUpdate(statement) == 1;
    }
  }

  private static boolean isListed(Connection connection, SchemaNames layout) throws SQLException {
    return Sql.text(connection, "SELECT 1 WHERE " + new ListingTriggers(layout).end()).isPresent();
  }

  /** The transaction holds the locks of these rows by now, so the answer stays true. */
  private boolean overdraws(Connection connection, SchemaNames layout) throws SQLException {
    return Sql.text(
            connection,
            "SELECT 1 FROM %s WHERE id = ANY(?) AND balance < 0"
                .formatted(layout.name(SqlTable.ACCOUNT)),
            (Object) transfer.legs().keySet().stream().mapToLong(Long::longValue).toArray())
        .isPresent();
  }
}
