package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;

/** MySQL shows no trigger to a login without TRIGGER, and still lets it drop one with its table. */
record HiddenTriggers(Database database) {
  /** Whether the run's database may have triggers that this login is not shown. */
  boolean arePossible(Connection connection) throws SQLException {
    return database.product() == Product.MYSQL
        && !new Grants(database).hasOnTheRun(connection, "TRIGGER");
  }

  /**
   * Whether a run's writes to this table could reach another. The server opens all that a write's
   * triggers may use before it looks at a row, so these statements change nothing and fire nothing.
   */
  boolean leadOutOf(Connection connection, SqlTable table) throws SQLException {
    String name = database.name(table);
    long alone = opened(connection, "SELECT 1 FROM " + name + " WHERE FALSE");
    return opened(connection, "UPDATE " + name + " SET id = id WHERE FALSE") > alone
        || opened(connection, "INSERT INTO " + name + " (id) SELECT 0 FROM dual WHERE FALSE")
            > alone;
  }

  /** How many tables a statement opens. Its first try also opens those of the catalog. */
  private static long opened(Connection connection, String sql) throws SQLException {
    long least = Long.MAX_VALUE;
    for (int tries = 0; tries < 3; tries++) {
      long before = openedSoFar(connection);
      Sql.execute(connection, sql);
      least = Math.min(least, openedSoFar(connection) - before);
    }
    return least;
  }

  private static long openedSoFar(Connection connection) throws SQLException {
    String counts =
        "SHOW SESSION STATUS WHERE variable_name IN ('Table_open_cache_hits', 'Table_open_cache_misses')";
    return Sql.list(connection, row -> row.getLong(2), counts).stream().reduce(0L, Long::sum);
  }
}
