package io.ledgerwatch.postgresql.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.LedgerCall;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.sql.Dialect;
import io.ledgerwatch.sql.LedgerNames;
import io.ledgerwatch.sql.SetupTables;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlChecks;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** The names of what a run makes in a database, and how its tables are read. */
public record SchemaNames(String database, String schema, LedgerNames columns) implements Dialect {
  static final int MAX_NAME_BYTES = 63;
  public static final String NO_SUCH_TABLE = "42P01";

  /** No such table or schema; or, on a follower, no table, or one that is granted by column. */
  private static final Set<String> UNLOCKABLE = Set.of(NO_SUCH_TABLE, "3F000", "42809", "42501");

  /**
   * Finds rows by the index, and then visits each page once. Beside a long transaction every dead
   * version has an index entry, and fetching those one by one takes four times as long. Plans that
   * are made outside a snapshot are neither used nor replaced.
   */
  private static final String IN_HEAP_ORDER =
      "SET LOCAL enable_bitmapscan = on; SET LOCAL enable_indexscan = off;"
          + " SET LOCAL plan_cache_mode = force_custom_plan; SET LOCAL work_mem = '48MB'";

  static boolean isName(String text) {
    return !text.isEmpty()
        && text.getBytes(UTF_8).length <= MAX_NAME_BYTES
        && text.chars().noneMatch(Character::isISOControl);
  }

  public static SchemaNames of(PostgresOptions options, String prefix) {
    return new SchemaNames(
        options.database(),
        SqlTable.schema(prefix, MAX_NAME_BYTES),
        LedgerNames.of(options.all(), MAX_NAME_BYTES));
  }

  public static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** A string constant that means the same whatever {@code standard_conforming_strings} is. */
  public static String literal(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** A value in a connection string of libpq. */
  public static String inConninfo(String text) {
    return text.matches("[\\w./:-]+")
        ? text
        : "'" + text.replace("\\", "\\\\").replace("'", "\\'") + "'";
  }

  /**
   * The name of the run's slot and publication, and of its sessions. A slot's name is shared by all
   * databases and has only letters, digits and underscores, so it ends in a checksum.
   */
  public String runName() {
    CRC32 sum = new CRC32();
    sum.update((database + '\0' + schema).getBytes(UTF_8));
    return String.format(Locale.ROOT, "ledgerwatch_%08x", sum.getValue());
  }

  public String procedure() {
    return quote(schema) + ".write_rows";
  }

  /** A call of a setup's function {@code transfer}, given the SQL of its arguments. */
  public String transfer(String id, String source, String target, String amount, String... fee) {
    String further = fee.length == 0 ? "" : ", " + accountKey(fee[0]) + ", " + fee[1];
    return "%s.transfer(%s, %s, %s, %s%s)"
        .formatted(quote(schema), id, accountKey(source), accountKey(target), amount, further);
  }

  /**
   * A call of another function of a setup.
   *
   * @param numbers the SQL of an array of the call's accounts, and then its amounts
   * @param accounts the SQL of how many of them are accounts
   */
  public String call(LedgerCall.Function function, String id, String numbers, String accounts) {
    IntFunction<String> account = at -> accountKey("nullif(%s[%d], -1)".formatted(numbers, at));
    String arguments =
        switch (function) {
          case PAY ->
              "ARRAY(SELECT %s FROM unnest(%s[:%s]) WITH ORDINALITY AS leg ORDER BY leg.ordinality), %2$s[%3$s + 1:]"
                  .formatted(accountKey("leg.leg"), numbers, accounts);
          case PLACE_HOLD ->
              String.join(
                  ", ", account.apply(1), account.apply(2), account.apply(3), numbers + "[4]");
          case CAPTURE_HOLD -> account.apply(1) + ", " + account.apply(2);
          case VOID_HOLD -> account.apply(1);
        };
    return "%s.%s(%s, %s)".formatted(quote(schema), function.label(), id, arguments);
  }

  /** How a setup's functions know the account whose number some SQL gives. */
  String accountKey(String number) {
    return columns().accountKey().isEmpty()
        ? number
        : "%s.ledgerwatch_key(%s)".formatted(quote(schema), number);
  }

  /** For a user's SQL. Extensions are mostly in {@code public}. */
  public String searchPath() {
    return quote(schema) + ", public";
  }

  /** The same schema, with the tables that Ledgerwatch makes itself. */
  public SchemaNames plain() {
    return new SchemaNames(database, schema, LedgerNames.PLAIN);
  }

  boolean has(Connection connection, SqlTable table) throws SQLException {
    return Sql.text(connection, "SELECT to_regclass(?)::text", name(table)).isPresent();
  }

  /** All three tables, in the order in which a transaction locks them. */
  public String tables() {
    return Stream.of(SqlTable.values()).map(this::name).collect(Collectors.joining(", "));
  }

  /** The same, without the tables that inherit from them. */
  String tablesAlone() {
    return Stream.of(SqlTable.values())
        .map(table -> "ONLY " + name(table))
        .collect(Collectors.joining(", "));
  }

  @Override
  public String name(SqlTable table) {
    return quote(schema) + "." + quotedLabel(table);
  }

  @Override
  public String identifier(String name) {
    return quote(name);
  }

  /** A condition on {@code pg_class} that picks the three tables. */
  public String inCatalog() {
    return " relnamespace = to_regnamespace(%s) AND relname IN (%s, 'receipt', 'marker')"
        .formatted(literal(quote(schema)), literal(columns.accountTable()));
  }

  /**
   * A large bitmap holds whole pages, and would find rows that the index does not. The timeout ends
   * a scan whose reader is paused or cut off.
   */
  @Override
  public String indexed(Connection connection, SqlTable table) throws SQLException {
    Sql.execute(
        connection,
        "SET LOCAL enable_bitmapscan = off; SET LOCAL enable_indexscan = on; SET LOCAL enable_indexonlyscan = off"
            + "; SET LOCAL tcp_user_timeout = '20s'");
    return name(table);
  }

  /** The fewer the queries, the fewer visits to each page. */
  @Override
  public int pageRows() {
    return 500_000;
  }

  /** In a transaction that it did not begin, the driver streams nothing but a {@code COPY}. */
  @Override
  public void eachRow(Connection connection, String select, Consumer<byte[]> rows)
      throws SQLException {
    copy(connection, "(" + select + ")", rows);
  }

  /** Streams a table, or a query in brackets. */
  static void copy(Connection connection, String source, Consumer<byte[]> rows)
      throws SQLException {
    CopyOut copy =
        connection
            .unwrap(BaseConnection.class)
            .getCopyAPI()
            .copyOut("COPY " + source + " TO STDOUT");
    for (byte[] row = copy.readFromCopy(); row != null; row = copy.readFromCopy()) {
      rows.accept(row);
    }
  }

  /**
   * The locks come before the snapshot. To an older snapshot, a table that {@code ALTER TABLE} has
   * rewritten, or that was emptied and filled again, looks empty.
   *
   * <p>Only a snapshot that lacks a table gets the savepoint to which a failed read goes back. On
   * old releases a standby skips rows inside a savepoint: see docs/postgresql-standby-savepoint.md.
   */
  @Override
  public void beginSnapshot(Connection connection) throws SQLException {
    PostgresServer.limit(connection, PostgresServer.USUAL);
    String begin = PostgresServer.begin(connection, "REPEATABLE READ READ ONLY") + IN_HEAP_ORDER;
    try {
      Sql.execute(connection, begin + "; " + lock(tables()) + "; SELECT 1");
      return;
    } catch (SQLException e) {
      if (!UNLOCKABLE.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
    }
    Sql.execute(connection, "ROLLBACK");
    Sql.execute(connection, begin);
    for (SqlTable table : SqlTable.values()) {
      Sql.tries(connection, lock(name(table)), UNLOCKABLE::contains);
    }
    Sql.execute(connection, "SELECT 1; SAVEPOINT taken");
  }

  /**
   * To an older snapshot, a table that was rewritten looks empty. A standby also lets it use an
   * index that was built after it, and that lacks its rows. The catalogs are read in the snapshot.
   */
  @Override
  public void requireAsInSnapshot(Connection connection) throws SQLException {
    Optional<String> newer =
        Sql.text(
            connection,
            """
            SELECT relation::regclass::text FROM pg_locks LEFT JOIN pg_class c ON c.oid = relation
              LEFT JOIN pg_index ON indexrelid = relation
            WHERE pid = pg_backend_pid() AND relation >= 16384
              AND (c.oid IS NULL OR (relkind = 'r' AND relfilenode <> pg_relation_filenode(c.oid))
                OR (relkind = 'i' AND pg_is_in_recovery()
                  AND (NOT indisvalid OR relfilenode <> pg_relation_filenode(c.oid))))""");
    if (newer.isPresent()) {
      throw new SQLException(newer.get() + " was built or replaced after the snapshot was taken");
    }
  }

  private static String lock(String tables) {
    return "LOCK " + tables + " IN ACCESS SHARE MODE";
  }

  @Override
  public boolean lacksTable(Connection connection, SQLException failure) throws SQLException {
    if (!NO_SUCH_TABLE.equals(failure.getSQLState())) {
      return false;
    }
    if (connection.unwrap(BaseConnection.class).getTransactionState() != TransactionState.IDLE) {
      Sql.execute(connection, "ROLLBACK TO taken");
    }
    return true;
  }

  @Override
  public PreparedStatement byIds(Connection connection, String select, long[] ids)
      throws SQLException {
    PreparedStatement query = connection.prepareStatement(select + " = ANY(?)");
    query.setObject(1, ids);
    return query;
  }

  @Override
  public Rows rows(Connection connection, SqlTable table, String select, long first, long last)
      throws SQLException {
    return PackedRows.read(connection, table, select, first, last);
  }

  @Override
  public Optional<SetupTables> setupTables() {
    return columns.setup().map(any -> new PostgresSetupTables(this));
  }

  @Override
  public SqlChecks checks() {
    return new PostgresChecks(this);
  }
}
