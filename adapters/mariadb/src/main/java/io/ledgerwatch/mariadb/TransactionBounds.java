package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.jdbc.DialectFile;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The statements that begin and end a transaction, so that no read-only member commits it. */
record TransactionBounds(String begin, List<String> prepare, String commit, List<String> rollback) {
  /** With a commit in one phase. */
  TransactionBounds(String begin, String commit, List<String> rollback) {
    this(begin, List.of(), commit, rollback);
  }

  /** For a login whose commits the server itself refuses there. */
  static final TransactionBounds PLAIN =
      new TransactionBounds("START TRANSACTION", "COMMIT", List.of("ROLLBACK"));

  /** The error for a setting's wrong value, with which {@link #ofSuperuser} declines to commit. */
  static final int DECLINED = 1231;

  private static final String GUARDED_COMMIT = DialectFile.bundled("mysql").text("commit");

  /** For a login that may override {@code read_only}. The journal commits in the same way. */
  static TransactionBounds ofSuperuser(Database database) {
    return new TransactionBounds(
        "SET autocommit = 0",
        GUARDED_COMMIT.replace("{ledgerwatch_owner}", database.name(SqlTable.MARKER)),
        List.of("ROLLBACK", "SET autocommit = 1"));
  }

  void rollBack(Connection connection) throws SQLException {
    for (String statement : rollback) {
      try {
        Sql.execute(connection, Ingredient.text(statement));
      } catch (SQLException e) {
        if (!Ingredient.mayFail(statement)) {
          throw e;
        }
      }
    }
  }
}
