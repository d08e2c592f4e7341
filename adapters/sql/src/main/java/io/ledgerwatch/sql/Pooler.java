package io.ledgerwatch.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * A pooler before PostgreSQL, which may give each transaction of a connection another session. It
 * has to route the requests to cancel, so it tells its client a process id of its own making.
 */
public final class Pooler {
  private Pooler() {}

  /**
   * Says whether a new connection leads to a pooler. If so, the driver will give no statement a
   * name, since that name could stand for another client's statement in the next session. The
   * driver may come from the user's jar, so its methods are found by their names.
   *
   * @param backendQuery gives the id of the process that runs it
   */
  public static boolean notice(Connection connection, String backendQuery) throws SQLException {
    Connection driver = connection.unwrap(Connection.class);
    try {
      String told = String.valueOf(driver.getClass().getMethod("getBackendPID").invoke(driver));
      if (Sql.text(connection, backendQuery).equals(Optional.of(told))) {
        return false;
      }
      driver.getClass().getMethod("setPrepareThreshold", int.class).invoke(driver, 0);
      return true;
    } catch (ReflectiveOperationException e) {
      throw new SQLException("the driver is not PostgreSQL's, and does not tell its backend", e);
    }
  }
}
