package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/** A role that a run makes unless the user has. Only the run's own is ever dropped. */
record MadeRole(String name) {
  private static final String OWNS_MORE =
      """
      SELECT 1 FROM pg_shdepend WHERE refobjid = to_regrole(?) AND deptype = 'o'
        AND classid NOT IN ('pg_default_acl'::regclass, 'pg_largeobject'::regclass)""";

  /** Something still refers to the role, or this login may not drop it. */
  private static final String STAYS = "2BP01|42501";

  boolean exists(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT to_regrole(?)::text", name).isPresent();
  }

  /** It cannot log in. */
  void make(Connection connection, String traits) throws SQLException {
    Sql.execute(
        connection,
        "CREATE ROLE %s %s; COMMENT ON ROLE %1$s IS %s"
            .formatted(name, traits, SchemaNames.literal(PostgresSchema.MADE_HERE)));
  }

  boolean wasMadeHere(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT shobj_description(to_regrole(?), 'pg_authid')", name)
        .equals(Optional.of(PostgresSchema.MADE_HERE));
  }

  /** Drops it if a run made it, and it owns nothing. */
  void drop(Connection connection) throws SQLException {
    if (wasMadeHere(connection) && Sql.text(connection, OWNS_MORE, name).isEmpty()) {
      Sql.tries(
          connection,
          "DROP OWNED BY %s; DROP ROLE %1$s".formatted(name),
          state -> state.matches(STAYS));
    }
  }
}
