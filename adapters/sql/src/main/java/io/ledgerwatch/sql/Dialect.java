package io.ledgerwatch.sql;

import io.ledgerwatch.api.Rows;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Where SQL databases differ in how a run's tables are read. */
public interface Dialect {
  /** The table's name with its schema, quoted. */
  String name(SqlTable table);

  LedgerNames columns();

  /** Any name as an identifier. */
  String identifier(String name);

  /** The table's name within its schema, not quoted. */
  default String label(SqlTable table) {
    return columns().label(table);
  }

  /** The name of its column of ids, not quoted. */
  default String id(SqlTable table) {
    return columns().id(table);
  }

  /** The name of its column of values, not quoted. */
  default String column(SqlTable table) {
    return columns().column(table);
  }

  default String quotedLabel(SqlTable table) {
    return inSql(label(table));
  }

  default String quotedId(SqlTable table) {
    return inSql(id(table));
  }

  default String quotedColumn(SqlTable table) {
    return inSql(column(table));
  }

  /** Ledgerwatch's own names need no quotes. */
  private String inSql(String name) {
    return Set.of("account", "receipt", "marker", "id", "balance", "body").contains(name)
        ? name
        : identifier(name);
  }

  /** Both columns, as a statement lists them. */
  default String quotedPair(SqlTable table) {
    return quotedId(table) + ", " + quotedColumn(table);
  }

  /** The table as a query names it, so that a condition on the id takes an index if it has one. */
  default String indexed(Connection connection, SqlTable table) throws SQLException {
    return name(table);
  }

  /** The most rows that one query asks for. */
  default int pageRows() {
    return 20_000;
  }

  /** The end of a query that has an {@code ORDER BY}, and is to give only its first rows. */
  default String limit(int rows) {
    return "LIMIT " + rows;
  }

  /** Streams the ids and values that a query gives. Two rows differ just if their bytes do. */
  default void eachRow(Connection connection, String select, Consumer<byte[]> rows)
      throws SQLException {
    Sql.each(
        connection,
        row -> {
          String value = row.getString(2);
          rows.accept(SqlTable.value(row.getString(1) + (value == null ? "" : " " + value)));
        },
        select);
  }

  /** Starts a read-only transaction and takes its snapshot at once, by SQL statements. */
  void beginSnapshot(Connection connection) throws SQLException;

  /** Ends that transaction in the way in which it was begun. */
  default void endSnapshot(Connection connection) throws SQLException {
    Sql.execute(connection, "ROLLBACK");
  }

  /** How the plan's checks are run in such a transaction. */
  SqlChecks checks();

  /** Present if the plan has a setup. */
  default Optional<SetupTables> setupTables() {
    return Optional.empty();
  }

  /** Fails if the transaction has used a table or an index that is newer than its snapshot. */
  default void requireAsInSnapshot(Connection connection) throws SQLException {}

  /**
   * A text for each of a ledger's tables, which changes when the table is rebuilt or replaced. It
   * is for a server that cannot tell within a snapshot whether a table is newer than that.
   */
  default Set<String> tableLives(Connection connection) throws SQLException {
    return Set.of();
  }

  /** Whether all statements in such a transaction see the same rows of a table. */
  default boolean hasSnapshots(Connection connection, SqlTable table) throws SQLException {
    return true;
  }

  /**
   * Whether a read failed because its table or schema is not there. If so, the connection and its
   * snapshot must be left fit for further reads.
   */
  boolean lacksTable(Connection connection, SQLException failure) throws SQLException;

  /**
   * Prepares {@code select}, which ends in {@code WHERE id}, for these ids. There is at least one.
   */
  default PreparedStatement byIds(Connection connection, String select, long[] ids)
      throws SQLException {
    return connection.prepareStatement(
        Arrays.stream(ids)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(",", select + " IN (", ")")));
  }

  /** Runs {@code select}, which gives a table's ids and values between two ids. */
  default Rows rows(Connection connection, SqlTable table, String select, long first, long last)
      throws SQLException {
    Rows rows = new Rows(0, 1024);
    try (PreparedStatement query = connection.prepareStatement(select)) {
      query.setLong(1, first);
      query.setLong(2, last);
      Sql.rows(query, row -> rows.add(table.key(row.getLong(1)), table.read(row.getString(2))));
    }
    return rows;
  }
}
