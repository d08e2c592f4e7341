package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlChecks;
import io.ledgerwatch.sql.SqlTotals;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.postgresql.util.PSQLException;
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

  /** The class of errors about values, which planning can meet and preparing need not. */
  private static final String DATA_EXCEPTION = "22";

  private static final String AS_THE_ROLE =
      " (as it calls %s, it is first run as the ledger's role, which can change nothing, and %s."
          + " For a superuser's, GRANT EXECUTE on a restricted function TO pg_monitor)";

  @Override
  public void prepare(Connection connection, CheckQuery query) throws SQLException {
    CheckFunction function = new CheckFunction(layout, query);
    LedgerRole role = new LedgerRole(layout);
    new PostgresSchema(layout).begin(connection);
    set(connection, new CheckQuery(query.name(), query.text(), PostgresServer.SLOW));
    Optional<String> call = Optional.empty();
    try {
      call =
          PlainQuery.otherCall(
              connection, NamedCode.of(connection, layout.searchPath(), query.text()));
      function.drop(connection);
      if (call.isPresent()) {
        String why = "as it calls " + call.get() + ", ";
        role.run(
            connection, need -> new IllegalArgumentException(why + need), function::makeConfined);
      } else {
        function.makePlain(connection);
      }
      tryOut(connection, function);
      Sql.execute(connection, "COMMIT");
    } catch (PSQLException e) {
      String remedy =
          call.filter(any -> PostgresSetup.DENIED.equals(e.getSQLState()))
              .map(name -> AS_THE_ROLE.formatted(name, role.readsOnly()))
              .orElse("");
      ServerErrorMessage said = e.getServerErrorMessage();
      throw said == null ? e : new SQLException(said.getMessage() + remedy, e.getSQLState(), e);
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
  public CheckRows run(Connection snapshot, CheckQuery query) throws SQLException {
    Sql.execute(snapshot, "SAVEPOINT unchecked");
    set(snapshot, query);
    // The run's own sum is also asked of followers, where the run makes no function.
    if (!query.text().equals(SqlTotals.query(layout))) {
      Sql.execute(snapshot, "SAVEPOINT untried");
      var unused =
          SqlChecks.firstRows(snapshot, new CheckFunction(layout, query).call(true), query.limit());
      Sql.execute(snapshot, "ROLLBACK TO untried");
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

  private void set(Connection connection, CheckQuery query) throws SQLException {
    Sql.execute(connection, SETTINGS);
    Sql.text(
        connection,
        "SELECT set_config('ledgerwatch.query', ?, true), set_config('search_path', ?, true),"
            + " set_config('statement_timeout', ?, true)",
        query.text(),
        layout.searchPath(),
        Integer.toString(SqlChecks.millis(query.limit())));
  }
}
