package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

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
   * The functions in a column {@code tree} that are not plain. A user's aggregate is listed as
   * native, whatever it calls. The functions that export XML read views by name.
   */
  private static final String OTHER_CALLS =
      """
      regexp_matches(tree::text, ':(?:funcid|opfuncid|aggfnoid|winfnoid) ([0-9]+)', 'g') AS call
        JOIN pg_proc p ON p.oid = call[1]::oid JOIN pg_language l ON l.oid = prolang
        AND (provolatile = 'v' OR prorettype = 'xml'::regtype
          OR p.oid >= 16384 AND (lanname NOT IN ('c', 'internal') OR prokind = 'a'))""";

  private static final String IN_THE_QUERY =
      """
      WITH locked AS (SELECT relation FROM pg_lock_status() WHERE pid = pg_backend_pid()),
        trees (tree) AS (
          SELECT prosqlbody FROM pg_proc WHERE oid = 'ledgerwatch_parsed'::regproc
          UNION ALL SELECT ev_action FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
            WHERE ev_class IN (TABLE locked) AND ev_type = '1' AND relkind = 'v'
          UNION ALL SELECT polqual FROM pg_policy
            WHERE polrelid IN (TABLE locked) AND row_security_active(polrelid))
      SELECT DISTINCT p.oid::regprocedure::text FROM trees, %s"""
          .formatted(OTHER_CALLS);

  /** The names of all that is built on a domain whose constraint calls such a function. */
  private static final String IN_DOMAINS =
      """
      WITH RECURSIVE built (class, id, function) AS (
        SELECT 'pg_type'::regclass::oid, contypid, p.oid::regprocedure::text
          FROM (SELECT contypid, conbin AS tree FROM pg_constraint WHERE contypid <> 0) AS c, %s
        UNION SELECT classid, objid, function FROM built
          JOIN pg_depend ON (refclassid, refobjid) = (class, id))
      SELECT coalesce(typname, proname), function FROM built
        LEFT JOIN pg_type t ON (t.tableoid, t.oid) = (class, id)
        LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (class, id)
      WHERE coalesce(typname, proname) IS NOT NULL"""
          .formatted(OTHER_CALLS);

  private PlainQuery() {}

  /**
   * The signatures of the functions by which the query in the setting {@code ledgerwatch.query} is
   * not plain. The open transaction must be able to make a function on its search path, and is left
   * as it was.
   *
   * <p>Reading a value of a domain from text runs its constraints, also as a query is parsed, and
   * no tree shows that. So a query that names such a type is not parsed here at all, and only the
   * constraint's function is given.
   */
  static List<String> otherCalls(Connection connection, NamedCode query) throws SQLException {
    for (Map.Entry<String, String> nameAndCall :
        Sql.list(connection, row -> Map.entry(row.getString(1), row.getString(2)), IN_DOMAINS)) {
      if (query.names(nameAndCall.getKey())) {
        return List.of(nameAndCall.getValue());
      }
    }
    Sql.execute(connection, "SAVEPOINT unparsed");
    Sql.execute(connection, PARSE);
    List<String> calls = Sql.list(connection, row -> row.getString(1), IN_THE_QUERY);
    Sql.execute(connection, "ROLLBACK TO unparsed");
    return calls;
  }
}
