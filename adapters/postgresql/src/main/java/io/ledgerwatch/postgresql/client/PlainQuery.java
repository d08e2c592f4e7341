package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Asks the server whether a query is plain: with its views and policies, it calls only native
 * functions that are not volatile. Such a query can change nothing, whatever its role may do.
 */
final class PlainQuery {
  /**
   * None of this plans the query, which could call its functions. The cursor shows that it is one
   * statement. Preparing it locks all that it reads, and the function keeps its parse tree.
   */
  private static final String PARSE =
      """
      DO $$ DECLARE c refcursor; query text := current_setting('ledgerwatch.query'); BEGIN
        OPEN c NO SCROLL FOR EXECUTE 'EXPLAIN ' || query;
        EXECUTE 'PREPARE ledgerwatch AS ' || query;
        DEALLOCATE ledgerwatch;
        EXECUTE 'CREATE FUNCTION ledgerwatch_parsed() RETURNS void BEGIN ATOMIC ' || query || E'\\n; END';
      END $$""";

  /**
   * A cast to a domain runs its constraints, and those of the domains below it. A user's aggregate
   * is listed as native, whatever it calls. The functions that export XML read views by name.
   */
  private static final String OTHER_CALLS =
      """
      WITH locked AS (SELECT relation FROM pg_lock_status() WHERE pid = pg_backend_pid()),
        trees (tree) AS (
          SELECT prosqlbody::text FROM pg_proc WHERE oid = 'ledgerwatch_parsed'::regproc
          UNION ALL SELECT ev_action::text FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
            WHERE ev_class IN (TABLE locked) AND ev_type = '1' AND relkind = 'v'
          UNION ALL SELECT polqual::text FROM pg_policy
            WHERE polrelid IN (TABLE locked) AND row_security_active(polrelid))
      SELECT proname FROM (TABLE trees UNION ALL SELECT conbin::text FROM pg_constraint
          WHERE contypid <> 0 AND EXISTS (SELECT FROM trees, pg_type t WHERE typtype = 'd'
            AND t.oid >= 16384 AND tree LIKE '%COERCETODOMAIN%:resulttype ' || t.oid || ' %')) AS code,
        regexp_matches(tree, ':(?:funcid|opfuncid|aggfnoid|winfnoid) ([0-9]+)', 'g') AS call
        JOIN pg_proc p ON p.oid = call[1]::oid JOIN pg_language l ON l.oid = prolang
      WHERE provolatile = 'v' OR prorettype = 'xml'::regtype
        OR p.oid >= 16384 AND (lanname NOT IN ('c', 'internal') OR prokind = 'a')""";

  private PlainQuery() {}

  /**
   * A function by which the query in the setting {@code ledgerwatch.query} is not plain. The open
   * transaction must be able to make a function on its search path, and is left as it was.
   */
  static Optional<String> otherCall(Connection connection) throws SQLException {
    Sql.execute(connection, "SAVEPOINT unparsed");
    Sql.execute(connection, PARSE);
    Optional<String> call = Sql.text(connection, OTHER_CALLS);
    Sql.execute(connection, "ROLLBACK TO unparsed");
    return call;
  }
}
