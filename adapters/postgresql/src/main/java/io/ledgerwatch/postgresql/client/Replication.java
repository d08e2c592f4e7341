package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.Sql;
import java.util.List;
import java.util.Optional;

/** Whether a cluster could lose any one member now. It asks only what every role may see. */
public final class Replication {
  /** A role that may not see the receiver's status sees that there is one. */
  private static final String UNWELL =
      """
      SELECT CASE WHEN pg_is_in_recovery() THEN 'does not stream from the primary'
        ELSE 'has no synchronous standby yet' END
      WHERE CASE WHEN pg_is_in_recovery() THEN NOT EXISTS
          (SELECT FROM pg_stat_wal_receiver WHERE coalesce(status = 'streaming', true))
        ELSE %b AND current_setting('synchronous_standby_names') IN ('', '*') END""";

  private Replication() {}

  /** Why it is not well, if it is not. */
  public static Optional<String> ailment(List<PostgresServer> servers) {
    for (PostgresServer server : servers) {
      String query =
          UNWELL.formatted(server.options().manager().filter(Manager::synchronous).isPresent());
      try {
        Optional<String> unwell = server.call(PostgresServer.QUICK, on -> Sql.text(on, query));
        if (unwell.isPresent()) {
          return Optional.of(server.endpoint() + " " + unwell.get());
        }
      } catch (StoreException silent) {
        return Optional.of(server.endpoint() + " does not answer");
      }
    }
    return Optional.empty();
  }
}
