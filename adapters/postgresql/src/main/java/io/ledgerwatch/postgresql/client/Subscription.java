package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * What feeds the run's tables on a follower. It applies each commit whole, except while it is
 * repaired: the tables are emptied, and each is copied at a time of its own.
 */
public record Subscription(SchemaNames layout) {
  /** Why the history of a follower has begun again, after which it is as sound as before. */
  public static final String RELOADED = "its subscription has copied the tables anew";

  private static final String TABLES =
      " FROM pg_subscription_rel JOIN pg_class c ON c.oid = srrelid"
          + " JOIN pg_subscription s ON s.oid = srsubid WHERE";

  /** Whether one subscription has all three tables, and has copied them. */
  public boolean feedsAll(Connection connection) throws SQLException {
    return holds(
        connection, "count(*) = 3 AND count(DISTINCT srsubid) = 1 AND bool_and(srsubstate = 'r')");
  }

  /** Fails while the tables are being copied, or have been emptied with nothing to feed them. */
  public void requireLoaded(Connection connection) throws SQLException {
    if (holds(connection, "bool_or(srsubstate <> 'r')")
        || (!holds(connection, "bool_or(subenabled OR subdisableonerr)")
            && isEmptied(connection))) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "its subscription has yet to load its tables again");
    }
  }

  private boolean isEmptied(Connection connection) throws SQLException {
    for (SqlTable table : SqlTable.values()) {
      if (Sql.text(connection, "SELECT 1 FROM " + layout.name(table) + " LIMIT 1").isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private boolean holds(Connection connection, String condition) throws SQLException {

    return Sql.list(
            connection,
            row -> row.getBoolean(1),
            "SELECT " + condition + TABLES + layout.inCatalog())
        .get(0);
  }
}
