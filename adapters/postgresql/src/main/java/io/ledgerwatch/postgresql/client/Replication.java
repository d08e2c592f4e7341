package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.sql.Sql;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Whether a cluster could lose any one member now. It asks only what every role may see. */
public final class Replication {
  /**
   * A role that may not see the receiver's status sees that there is one. Aurora's readers share
   * the writer's storage, and fail that question.
   */
  private static final String ROLE =
      """
      SELECT pg_is_in_recovery(),
        CASE WHEN %s THEN true
          ELSE EXISTS (SELECT FROM pg_stat_wal_receiver WHERE coalesce(status = 'streaming', true)) END,
        current_setting('synchronous_standby_names') NOT IN ('', '*')"""
          .formatted(Position.IS_AURORA);

  private record Role(boolean standby, boolean streams, boolean namesStandby) {}

  private Replication() {}

  /** Why it is not well, if it is not. */
  public static Optional<String> ailment(List<PostgresServer> servers) {
    Map<Integer, Role> roles = Pool.askEach(servers, Replication::role);
    for (int i = 0; i < servers.size(); i++) {
      PostgresServer server = servers.get(i);
      Role role = roles.get(i);
      if (role == null) {
        return Optional.of(server.endpoint() + " does not answer");
      }
      if (role.standby && !role.streams) {
        return Optional.of(server.endpoint() + " does not stream from the primary");
      }
      if (!role.standby
          && !role.namesStandby
          && server.options().manager().filter(Manager::synchronous).isPresent()) {
        return Optional.of(server.endpoint() + " has no synchronous standby");
      }
    }
    return Optional.of("two servers are writable")
        .filter(any -> roles.values().stream().filter(role -> !role.standby).count() > 1);
  }

  private static Role role(PostgresServer server) {
    return server.call(
        PostgresServer.QUICK,
        on ->
            Sql.list(
                    on,
                    row -> new Role(row.getBoolean(1), row.getBoolean(2), row.getBoolean(3)),
                    ROLE)
                .get(0));
  }
}
