package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlChecks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * Opens a check as a cursor. Its text goes as a parameter, so the driver makes nothing of its
 * semicolons and question marks, and the server takes nothing but one query.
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

  private static final String PREPARE =
      "DO $$ BEGIN EXECUTE 'PREPARE ledgerwatch AS '"
          + " || pg_catalog.current_setting('ledgerwatch.query'); END $$";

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

  /** The native functions that may act, and that the server keeps from roles which only watch. */
  private static final String OF_SUPERUSERS =
      """
      SELECT proname FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE current_setting('is_superuser')::boolean AND NOT lanpltrusted AND provolatile = 'v'
      GROUP BY proname HAVING NOT bool_or(has_function_privilege('pg_monitor', p.oid, 'EXECUTE'))""";

  /** To move by no row runs nothing of a query, unless it writes. */
  @Override
  public void prepare(Connection connection, CheckQuery query) throws SQLException {
    requireNoLastingCall(connection, query);
    Sql.execute(connection, "BEGIN READ ONLY");
    set(connection, query);
    try {
      Sql.tries(
          connection, OPEN + "; MOVE 0 IN ledgerwatch", state -> state.startsWith(DATA_EXCEPTION));
      Sql.execute(connection, PREPARE + "; DEALLOCATE ledgerwatch; ROLLBACK");
    } catch (PSQLException e) {
      ServerErrorMessage said = e.getServerErrorMessage();
      throw said == null ? e : new SQLException(said.getMessage(), e.getSQLState(), e);
    }
  }

  /**
   * A read-only transaction stops only writes to tables. A weaker role would stop more, but would
   * see less than the login does, and a check that finds no row passes.
   */
  private void requireNoLastingCall(Connection connection, CheckQuery query) throws SQLException {
    NamedCode code = NamedCode.of(connection, layout.searchPath(), query.text());
    Optional<String> call = code.callOnSlots().or(code::callOnSessions);
    if (call.isPresent()) {
      throw new SQLException("a check may only read, and this one could call " + call.get());
    }
    for (String function : Sql.list(connection, row -> row.getString(1), OF_SUPERUSERS)) {
      if (code.calls(function)) {
        throw new SQLException(
            "a check may only read, and this one could call %s; to allow that, GRANT EXECUTE on it TO pg_monitor"
                .formatted(function));
      }
    }
  }

  @Override
  public CheckRows run(Connection snapshot, CheckQuery query) throws SQLException {
    Sql.execute(snapshot, "SAVEPOINT unchecked");
    set(snapshot, query);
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
