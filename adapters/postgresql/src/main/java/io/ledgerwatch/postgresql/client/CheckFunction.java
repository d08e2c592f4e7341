package io.ledgerwatch.postgresql.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.UUID;

/**
 * The function in the run's schema that tries one check, before the login runs it. Unless the check
 * is a {@link PlainQuery}, that is a {@code SECURITY DEFINER} of the {@link LedgerRole}, so the
 * server fails a check that would act. The rows must still come from the login: any view or
 * function may show another role fewer, and a check that finds none passes.
 *
 * <p>It returns whether the check may catch the server's refusal, which this try would not show.
 * Its name is a hash of the query, so a check that was not prepared does not run.
 */
record CheckFunction(SchemaNames layout, CheckQuery query) {
  private static final String BODY =
      """
      DECLARE c refcursor; BEGIN
        OPEN c NO SCROLL FOR EXECUTE current_setting('ledgerwatch.query');
        %s
        RETURN %s;
      END""";

  /** A try proves nothing of what a check does to sessions that the role cannot see. */
  private static final String TRY =
      """
      MOVE FORWARD $1 IN c;
      IF NOT pg_has_role('pg_read_all_stats', 'USAGE') AND EXISTS (SELECT FROM pg_locks
          WHERE pid = pg_backend_pid() AND relation = 'pg_stat_activity'::regclass) THEN
        RAISE insufficient_privilege USING MESSAGE = 'to read pg_stat_activity it needs pg_monitor';
      END IF;""";

  void makePlain(Connection connection) throws SQLException {
    make(connection, "INVOKER", BODY.formatted("MOVE FORWARD 0 IN c;", false));
  }

  /** The connection must have the ledger's role. */
  void makeConfined(Connection connection, boolean catches) throws SQLException {
    make(connection, "DEFINER", BODY.formatted(TRY, catches));
  }

  /**
   * The statement that calls it, and gives a row if it returns true. If none of the check's rows is
   * wanted, that is planned and not run.
   */
  String call(boolean wantsRows) {
    return "SELECT 1 WHERE " + name() + "(" + (wantsRows ? CheckRows.MAX_ROWS + 1 : 0) + ")";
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
        "CREATE FUNCTION %s(int) RETURNS boolean LANGUAGE plpgsql SECURITY %s AS %s"
            .formatted(name(), security, SchemaNames.literal(body)));
    Sql.execute(connection, "REVOKE ALL ON FUNCTION " + name() + " FROM PUBLIC");
  }

  private String name() {
    String hash = UUID.nameUUIDFromBytes(query.text().getBytes(UTF_8)).toString();
    return SchemaNames.quote(layout.schema()) + ".ledgerwatch_check_" + hash.replace("-", "");
  }
}
