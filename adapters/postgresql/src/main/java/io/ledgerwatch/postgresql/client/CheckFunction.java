package io.ledgerwatch.postgresql.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.UUID;

/**
 * The function in the run's schema that runs one check, and opens its rows as the cursor {@code
 * ledgerwatch}. For a {@link PlainQuery} it has the caller's rights, and so sees all that the login
 * does. For any other it is a {@code SECURITY DEFINER} of the {@link LedgerRole}. Its name is a
 * hash of the query, so a check that was not prepared does not run.
 */
record CheckFunction(SchemaNames layout, CheckQuery query) {
  /** The body for a plain query. */
  static final String OPEN =
      "DECLARE c refcursor := 'ledgerwatch'; BEGIN"
          + " OPEN c NO SCROLL FOR EXECUTE pg_catalog.current_setting('ledgerwatch.query'); END";

  /**
   * A cursor runs with the rights of whoever fetches from it. So the rows are fetched in here, and
   * the caller's cursor has them as constants.
   *
   * <p>A check that is shown too few rows passes. So it fails where the server would hide some from
   * this role without a word: by row security, or in its own views.
   */
  private static final String CONFINED =
      """
      DECLARE
        source refcursor;
        c refcursor := 'ledgerwatch';
        r record;
        answer text[] := '{}';
        partial regclass;
      BEGIN
        PERFORM set_config('row_security', 'off', true) FROM pg_class
          WHERE relrowsecurity AND NOT pg_has_role(relowner, 'USAGE');
        OPEN source NO SCROLL FOR EXECUTE current_setting('ledgerwatch.query');
        MOVE FORWARD 0 IN source;
        WHILE cardinality(answer) < $1 LOOP
          FETCH source INTO r;
          EXIT WHEN NOT FOUND;
          answer := answer || (SELECT concat('SELECT ', string_agg(format('%L::text AS %I',
              coalesce(regexp_replace(field[1], E'(["\\\\\\\\])\\\\1', E'\\\\1', 'g'), nullif(field[2], '')), label), ', ' ORDER BY n))
            FROM ROWS FROM (json_object_keys(row_to_json(r)),
              regexp_matches(r::text, '[(,](?:"((?:[^"]|"")*)"|([^,)"]*))', 'g'))
              WITH ORDINALITY AS f (label, field, n) WHERE label IS NOT NULL);
        END LOOP;
        CLOSE source;
        SELECT oid INTO partial FROM pg_lock_status() JOIN pg_class ON oid = relation
          WHERE pid = pg_backend_pid() AND relkind = 'v' AND CASE relnamespace::regnamespace::text
            WHEN 'pg_catalog' THEN relname ~ '^pg_(stat_|settings)' AND NOT pg_has_role('pg_monitor', 'USAGE')
              AND pg_has_role(session_user, 'pg_read_all_stats', 'USAGE')
            WHEN 'information_schema' THEN EXISTS (SELECT FROM pg_class t
              WHERE t.oid >= 16384 AND t.relkind = 'r' AND t.relname NOT IN ('receipt', 'marker')
                AND NOT pg_has_role(t.relowner, 'USAGE')
                AND has_any_column_privilege(session_user, t.oid, 'SELECT, INSERT, UPDATE')) END;
        IF FOUND THEN
          RAISE insufficient_privilege USING MESSAGE = format('%s shows less to %I than to the'
            ' login; read it in a check that calls no such function', partial, current_user);
        END IF;
        OPEN c NO SCROLL FOR EXECUTE coalesce(nullif(array_to_string(answer, ' UNION ALL '), ''), 'SELECT WHERE false');
      END""";

  void makePlain(Connection connection) throws SQLException {
    make(connection, "INVOKER", OPEN);
  }

  /** The connection must have the ledger's role. */
  void makeConfined(Connection connection) throws SQLException {
    make(connection, "DEFINER", CONFINED);
  }

  /** The statement that calls it. If no row is wanted, the query is planned and not run. */
  String call(boolean wantsRows) {
    return "SELECT " + name() + "(" + (wantsRows ? CheckRows.MAX_ROWS + 1 : 0) + ")";
  }

  /** An earlier run may have made it for the other role. */
  void drop(Connection connection) throws SQLException {
    Sql.execute(connection, "DROP FUNCTION IF EXISTS " + name());
  }

  static void dropAll(Connection connection, SchemaNames layout) throws SQLException {
    String all =
        "SELECT oid::regprocedure::text FROM pg_proc WHERE pronamespace = to_regnamespace(?)"
            + " AND proname ~ '^ledgerwatch_check_[0-9a-f]{32}$'";
    for (String function :
        Sql.list(connection, row -> row.getString(1), all, SchemaNames.quote(layout.schema()))) {
      Sql.execute(connection, "DROP FUNCTION " + function);
    }
  }

  private void make(Connection connection, String security, String body) throws SQLException {
    Sql.execute(
        connection,
        "CREATE FUNCTION %s(int) RETURNS void LANGUAGE plpgsql SECURITY %s AS %s"
            .formatted(name(), security, SchemaNames.literal(body)));
    Sql.execute(connection, "REVOKE ALL ON FUNCTION " + name() + " FROM PUBLIC");
  }

  private String name() {
    String hash = UUID.nameUUIDFromBytes(query.text().getBytes(UTF_8)).toString();
    return SchemaNames.quote(layout.schema()) + ".ledgerwatch_check_" + hash.replace("-", "");
  }
}
