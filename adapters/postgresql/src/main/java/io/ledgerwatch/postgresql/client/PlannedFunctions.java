package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * The functions in the indexes, constraints, statistics and policies of the run's three tables. The
 * server may call those whenever it plans a query, with the rights of whoever asks, and it takes
 * their word that they are {@code IMMUTABLE}. The run reads its tables as the login.
 */
public final class PlannedFunctions {
  /**
   * Goes from each table to its parts and partitions, and from those to the operators, domains and
   * functions that they use. The server records no use of its own functions.
   */
  private static final String WITH_CALLERS_RIGHTS =
      """
      WITH RECURSIVE step AS NOT MATERIALIZED (
          SELECT refclassid AS class, refobjid AS id, classid AS to_class, objid AS to_id, true AS is_part
            FROM pg_depend WHERE deptype IN ('a', 'i')
              AND classid = ANY ('{pg_class, pg_constraint, pg_statistic_ext, pg_policy}'::regclass[])
          UNION ALL SELECT classid, objid, refclassid, refobjid, false
            FROM pg_depend WHERE deptype = 'n' AND classid <> 'pg_proc'::regclass
              AND refclassid = ANY ('{pg_proc, pg_operator, pg_type}'::regclass[])),
        reached (class, id, part_class, part) AS (
          SELECT tableoid, oid, tableoid, oid FROM pg_class WHERE %s
          UNION SELECT to_class, to_id, CASE WHEN is_part THEN to_class ELSE part_class END,
              CASE WHEN is_part THEN to_id ELSE part END
            FROM reached JOIN step USING (class, id))
      SELECT format('the %%s %%s calls the function %%s', o.type, o.identity, p.oid::regprocedure)
      FROM reached JOIN pg_proc p ON (p.tableoid, p.oid) = (class, id),
        pg_identify_object(part_class, part, 0) o
      WHERE NOT prosecdef AND NOT EXISTS (
        SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class, id, 'e'))
      ORDER BY 1""";

  private PlannedFunctions() {}

  /** Refuses unless each is the server's, an extension's or a {@code SECURITY DEFINER}. */
  public static void requireConfined(Connection connection, SchemaNames layout)
      throws SQLException {
    Optional<String> call = Sql.text(connection, WITH_CALLERS_RIGHTS.formatted(layout.inCatalog()));
    if (call.isPresent()) {
      throw new IllegalArgumentException(
          call.get().replaceAll("\\p{Cntrl}", "?")
              + ", which would run with your login's rights whenever the run reads that table."
              + " Remove that call, or make the function SECURITY DEFINER, so that it has its"
              + " owner's rights");
    }
  }
}
