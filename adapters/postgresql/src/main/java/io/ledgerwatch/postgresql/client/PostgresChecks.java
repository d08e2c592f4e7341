package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlChecks;
import io.ledgerwatch.sql.SqlTotals;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.postgresql.util.ServerErrorMessage;

/**
 * Opens a check as a cursor, once its {@link CheckFunction} has tried it. Its text goes as a
 * parameter, so the driver makes nothing of its semicolons and question marks, and the server takes
 * nothing but one query.
 */
record PostgresChecks(SchemaNames layout) implements SqlChecks {

  /** A query is planned as in any session, and stops once its client is gone. */
  private static final String SETTINGS =
      "SET LOCAL enable_seqscan = on; SET LOCAL enable_indexscan = on;"
          + " SET LOCAL enable_bitmapscan = on; SET LOCAL cursor_tuple_fraction = 1;"
          + " SET LOCAL plan_cache_mode = auto; SET LOCAL client_connection_check_interval = '1s'";

  private static final String OPEN =
      "DO $$ DECLARE c refcursor := 'ledgerwatch'; BEGIN"
          + " OPEN c NO SCROLL FOR EXECUTE pg_catalog.current_setting('ledgerwatch.query'); END $$";

  /**
   * A table that the query has locked, and that is not as the snapshot has it. To an older
   * snapshot, one that was rewritten, emptied, refreshed or swapped in looks empty, and a partition
   * that was dropped or detached is left out. The catalogs are read in the snapshot; the functions
   * see the present.
   */
  private static final String REPLACED =
      """
      WITH locked AS (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384)
      SELECT relation::regclass::text FROM locked LEFT JOIN pg_class ON oid = relation
        WHERE oid IS NULL OR (relkind IN ('r', 'm') AND relfilenode <> pg_relation_filenode(oid))
          OR (NOT relispartition AND pg_partition_root(oid) <> oid)
      UNION ALL SELECT inhparent::regclass::text FROM pg_inherits JOIN pg_class ON oid = inhrelid
        WHERE inhparent IN (TABLE locked) AND relispartition AND NOT inhdetachpending
          AND pg_partition_root(oid) IS DISTINCT FROM pg_partition_root(inhparent)""";

  /**
   * The native functions that the login may call and the current role may not. Those on slots and
   * sessions have no grants, and ask for a right as they run. A try does not show a call on rows
   * that only the login sees, so a check may not so much as name one.
   */
  private static final String BARRED =
      """
      SELECT proname FROM pg_proc JOIN pg_language l ON l.oid = prolang
      WHERE lanname IN ('c', 'internal') AND provolatile = 'v' GROUP BY proname
      HAVING proname ~ '^pg_(\\w*(replication|logical)_slot|(cancel|terminate)_backend$)'
        OR bool_or(has_function_privilege(session_user, pg_proc.oid, 'EXECUTE'))
          AND NOT bool_or(has_function_privilege(pg_proc.oid, 'EXECUTE'))""";

  /** The class of errors about values, which planning can meet and preparing need not. */
  private static final String DATA_EXCEPTION = "22";

  private static final String AS_THE_ROLE =
      " (as it calls %s, it is first run as the ledger's role, which can change nothing, and %s."
          + " For a superuser's, GRANT EXECUTE on a restricted function TO pg_monitor)";

  @Override
  public void prepare(Connection connection, CheckQuery query) throws SQLException {
    CheckFunction function = new CheckFunction(layout, query);
    new PostgresSchema(layout).begin(connection);
    set(connection, query, PostgresServer.SLOW);
    List<String> calls = List.of();
    try {
      calls =
          PlainQuery.otherCalls(
              connection, NamedCode.of(connection, layout.searchPath(), query.text()));
      function.drop(connection);
      if (calls.isEmpty()) {
        function.makePlain(connection);
        tryOut(connection, function);
        Sql.execute(connection, "COMMIT");
      } else {
        confine(connection, function, calls);
      }
    } catch (SQLException e) {
      String said =
          PostgresSetup.details(e).map(ServerErrorMessage::getMessage).orElse(e.getMessage());
      if (!calls.isEmpty() && PostgresSetup.DENIED.equals(e.getSQLState())) {
        throw new IllegalArgumentException(
            said + AS_THE_ROLE.formatted(calls.get(0), new LedgerRole(layout).readsOnly()), e);
      }
      throw new SQLException(said, e.getSQLState(), e);
    }
  }

  private void confine(Connection connection, CheckFunction function, List<String> calls)
      throws SQLException {
    NamedCode code =
        NamedCode.withCallersRights(connection, layout.searchPath(), String.join(" ", calls));
    boolean catches =
        code.names("exception when")
            && Stream.of("others", "insufficient_privilege", "sqlstate").anyMatch(code::names);
    List<String> barred = new ArrayList<>();
    String why = "as it calls " + calls.get(0) + ", ";
    new LedgerRole(layout)
        .run(
            connection,
            need -> new IllegalArgumentException(why + need),
            asRole -> {
              function.makeConfined(asRole, catches);
              barred.addAll(Sql.list(asRole, row -> row.getString(1), BARRED));
            });
    tryOut(connection, function);
    Optional<String> named = barred.stream().filter(code::calls).findFirst();
    if (named.isPresent()) {
      throw new SQLException("it could reach a call of " + named.get(), PostgresSetup.DENIED);
    }
    Sql.execute(connection, "COMMIT");
    if (catches) {
      tryUncaught(connection, function, Duration.ofSeconds(1));
    }
  }

  /**
   * Fails if the server refuses the check something, even if the check would catch that. With
   * {@code exit_on_error}, any error ends the session, so the connection is of no further use.
   */
  private void tryUncaught(Connection connection, CheckFunction function, Duration limit)
      throws SQLException {
    Sql.execute(connection, "BEGIN READ ONLY");
    set(connection, function.query(), limit);
    Sql.execute(connection, "SET LOCAL exit_on_error = on");
    try {
      var unused = SqlChecks.firstRows(connection, function.call(true), limit);
    } catch (SQLException e) {
      // Any other error may be one that a sound check catches, as of a cast.
      if (PostgresSetup.DENIED.equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  /**
   * To move by no row runs nothing of a query, unless it writes. Some rights are asked for only as
   * a function runs, so a confined check is also run for a moment, for an early refusal.
   */
  private static void tryOut(Connection connection, CheckFunction function) throws SQLException {
    String readOnly = "SET LOCAL transaction_read_only = on";
    Sql.execute(connection, "SAVEPOINT untried; " + readOnly);
    Sql.tries(connection, function.call(false), state -> state.startsWith(DATA_EXCEPTION));
    Sql.execute(connection, "ROLLBACK TO untried; SET LOCAL statement_timeout = '1s'; " + readOnly);
    Sql.tries(connection, function.call(true), state -> !state.equals(PostgresSetup.DENIED));
    Sql.execute(connection, "ROLLBACK TO untried");
  }

  @Override
  public CheckRows run(Connection snapshot, CheckQuery query, Connections others)
      throws SQLException {
    Sql.execute(snapshot, "SAVEPOINT unchecked");
    set(snapshot, query, query.limit());
    // The run's own sum is also asked of followers, where the run makes no function.
    if (!query.text().equals(SqlTotals.query(layout))) {
      tryAsTheRole(snapshot, new CheckFunction(layout, query), others);
    }
    Sql.execute(snapshot, OPEN);
    CheckRows rows =
        SqlChecks.firstRows(
            snapshot, "FETCH " + (CheckRows.MAX_ROWS + 1) + " FROM ledgerwatch", query.limit());
    Optional<String> replaced = Sql.text(snapshot, REPLACED);
    if (replaced.isPresent()) {
      throw new SQLException(
          replaced.get() + " was rewritten or replaced after the snapshot was taken");
    }
    Sql.execute(snapshot, "ROLLBACK TO unchecked");
    return rows;
  }

  private void tryAsTheRole(Connection snapshot, CheckFunction function, Connections others)
      throws SQLException {
    Duration limit = function.query().limit();
    Sql.execute(snapshot, "SAVEPOINT untried");
    boolean catches = !SqlChecks.firstRows(snapshot, function.call(true), limit).rows().isEmpty();
    Sql.execute(snapshot, "ROLLBACK TO untried");
    if (catches) {
      // The snapshot is idle meanwhile. This is undone with the check's other settings.
      Sql.execute(
          snapshot,
          "SET LOCAL idle_in_transaction_session_timeout = "
              + SqlChecks.millis(limit.plus(PostgresServer.SLOW)));
      Connection other = others.take();
      try {
        tryUncaught(other, function, limit);
      } finally {
        others.giveBack(other, false);
      }
    }
  }

  private void set(Connection connection, CheckQuery query, Duration limit) throws SQLException {
    Sql.execute(connection, SETTINGS);
    Sql.text(
        connection,
        "SELECT set_config('ledgerwatch.query', ?, true), set_config('search_path', ?, true),"
            + " set_config('statement_timeout', ?, true)",
        query.text(),
        layout.searchPath(),
        Integer.toString(SqlChecks.millis(limit)));
  }
}
