package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * The role that runs a superuser's checks. A read-only transaction does not keep a superuser from
 * promoting a standby, resetting statistics or writing a file. This role may do none of that, and
 * still sees every row and every statistic, since a check that is shown too little passes.
 */
record CheckRole(SchemaNames layout) {
  private static final String IS_NEEDED =
      " FROM pg_roles WHERE rolname = current_user AND rolsuper";

  /** Makes it on the primary, if the login needs it. It may call the setup's functions. */
  void ensure(Connection connection) throws SQLException {
    if (Sql.text(connection, "SELECT 1" + IS_NEEDED).isPresent() && !role().exists(connection)) {
      MadeRole ledger = new LedgerRole(layout).role();
      role()
          .make(
              connection,
              "BYPASSRLS IN ROLE pg_read_all_data, pg_monitor"
                  + (ledger.exists(connection) ? ", " + ledger.name() : ""));
    }
  }

  /**
   * Takes it on for the rest of the transaction or savepoint, and says whether it did. A plan with
   * no checks has no such role, and nor has a follower. Only the run's own queries come there.
   */
  boolean assume(Connection connection) throws SQLException {
    return role().exists(connection)
        && Sql.text(connection, "SELECT set_config('role', ?, true)" + IS_NEEDED, role().name())
            .isPresent();
  }

  MadeRole role() {
    return new MadeRole(layout.runName() + "_checks");
  }
}
