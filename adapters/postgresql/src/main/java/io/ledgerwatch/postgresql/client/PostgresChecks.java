package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlChecks;
import io.ledgerwatch.sql.SqlTotals;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.ServerErrorMessage;

/** Runs a plan's checks, and only inside the {@link CheckFunction}. */
record PostgresChecks(SchemaNames layout) implements SqlChecks {

  /** A query is planned as in any session, and stops once its client is gone. */
  private static final String SETTINGS =
      "SET LOCAL enable_seqscan = on; SET LOCAL enable_indexscan = on;"
          + " SET LOCAL enable_bitmapscan = on; SET LOCAL cursor_tuple_fraction = 1;"
          + " SET LOCAL plan_cache_mode = auto;"
          + " SELECT set_config(name, '1s', true) FROM pg_settings WHERE name = 'client_connection_check_interval'";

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
        WHERE inhparent IN (TABLE locked) AND relispartition
          AND to_jsonb(pg_inherits) -> 'inhdetachpending' IS DISTINCT FROM 'true'
          AND pg_partition_root(oid) IS DISTINCT FROM pg_partition_root(inhparent)""";

  /** The class of errors about values, which planning can meet in a check that is valid. */
  private static final String DATA_EXCEPTION = "22";

  /** The states {@code data_corrupted} and {@code index_corrupted}. */
  private static final Set<String> CORRUPTION = Set.of("XX001", "XX002");

  private static final String AS_THE_ROLE =
      " (a check runs as the ledger's role, which can change nothing, and %s."
          + " For a superuser's, GRANT EXECUTE on a restricted function TO pg_monitor)";

  @Override
  public void prepare(Connection connection, CheckQuery query) throws SQLException {
    if (connection.getMetaData().getDatabaseMajorVersion() < 14) {
      throw new IllegalArgumentException("a check needs PostgreSQL 14 or later");
    }
    new PostgresSchema(layout).begin(connection);
    try {
      String notes = function().notes(connection);
      function().make(connection);
      Sql.execute(connection, "SAVEPOINT untried; SET LOCAL transaction_read_only = on");
      tryOut(connection, query.text());
      Sql.execute(connection, "ROLLBACK TO untried");
      notes = new RoleDependence(layout).requireNone(connection, query.text(), notes);
      Sql.execute(connection, "ROLLBACK TO untried");
      function().note(connection, notes);
      Sql.execute(connection, "COMMIT");
    } catch (SQLException e) {
      if (PostgresSetup.DENIED.equals(e.getSQLState())) {
        throw new IllegalArgumentException(
            message(e) + AS_THE_ROLE.formatted(new LedgerRole(layout).readsOnly()), e);
      }
      throw new SQLException(message(e), e.getSQLState(), e);
    }
  }

  /**
   * Gives an early refusal. The check is parsed, then planned, and then run for a moment, since a
   * function asks for some rights only as it runs.
   */
  private void tryOut(Connection connection, String text) throws SQLException {
    set(connection, PostgresServer.SLOW);
    // To open a cursor on EXPLAIN only parses the check, so every error here is a mistake in it.
    function().open(connection, "EXPLAIN (VERBOSE) " + text);
    attempt(connection, text, 0, state -> state.startsWith(DATA_EXCEPTION));
    set(connection, Duration.ofSeconds(1));
    attempt(connection, text, CheckRows.MAX_ROWS + 1, state -> !state.equals(PostgresSetup.DENIED));
  }

  private void attempt(Connection connection, String text, int mostRows, Predicate<String> excused)
      throws SQLException {
    Sql.execute(connection, "SAVEPOINT attempt");
    try {
      function().call(connection, text, mostRows);
    } catch (SQLException e) {
      if (!excused.test(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK TO attempt");
    }
  }

  @Override
  public CheckRows run(Connection snapshot, CheckQuery query) throws SQLException {
    Sql.execute(snapshot, "SAVEPOINT unchecked");
    set(snapshot, query.limit());
    // The run's own sum is also asked of followers, where the run makes no function.
    boolean isOwnSum = query.text().equals(SqlTotals.query(layout));
    CheckRows rows = isOwnSum ? ownSum(snapshot, query) : rowsOrCorruption(snapshot, query);
    Optional<String> replaced = Sql.text(snapshot, REPLACED);
    if (replaced.isPresent()) {
      throw new SQLException(
          replaced.get() + " was rewritten or replaced after the snapshot was taken");
    }
    if (!isOwnSum) {
      new RoleDependence(layout).requireStillNone(snapshot, query.text());
    }
    Sql.execute(snapshot, "ROLLBACK TO unchecked; RELEASE unchecked");
    return rows;
  }

  /** A cursor's plan takes none of the server's parallel workers. */
  private static CheckRows ownSum(Connection snapshot, CheckQuery sum) throws SQLException {
    Sql.execute(snapshot, "DECLARE ledgerwatch NO SCROLL CURSOR FOR " + sum.text());
    return SqlChecks.firstRows(snapshot, "FETCH ALL FROM ledgerwatch", sum.limit());
  }

  private CheckRows rowsOrCorruption(Connection snapshot, CheckQuery query) throws SQLException {
    Duration usual = Duration.ofMillis(snapshot.getNetworkTimeout());
    PostgresServer.limit(snapshot, Duration.ofMillis(SqlChecks.millis(query.limit().plus(usual))));
    CheckRows rows;
    try {
      rows = withoutSecrets(function().call(snapshot, query.text(), CheckRows.MAX_ROWS + 1));
    } catch (SQLException e) {
      if (!CORRUPTION.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      Sql.execute(snapshot, "ROLLBACK TO unchecked");
      rows = SqlChecks.corruption(message(e));
    }
    PostgresServer.limit(snapshot, usual);
    return rows;
  }

  private static CheckRows withoutSecrets(List<List<@Nullable String>> namesAndRows) {
    UnaryOperator<String> hider = KnownSecrets.ofProcess().hider();
    List<List<@Nullable String>> rows = namesAndRows.subList(1, namesAndRows.size());
    rows.forEach(row -> row.replaceAll(value -> value == null ? null : hider.apply(value)));
    return new CheckRows(namesAndRows.get(0).stream().map(String::valueOf).toList(), rows, false);
  }

  private static String message(SQLException failure) {
    return PostgresSetup.details(failure)
        .map(ServerErrorMessage::getMessage)
        .orElse(String.valueOf(failure.getMessage()));
  }

  private static void set(Connection connection, Duration limit) throws SQLException {
    Sql.execute(
        connection, SETTINGS + "; SET LOCAL statement_timeout = " + SqlChecks.millis(limit));
  }

  private CheckFunction function() {
    return new CheckFunction(layout);
  }
}
