package io.ledgerwatch.mariadb.binlog;

import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A column of a table as it is now.
 *
 * @param type as much of its type as both the catalog and a binlog tell
 * @param endsPeriod whether it says until when a row of a system-versioned table was current
 * @param hidden whether the catalog leaves it out
 */
public record Column(
    String name, String type, boolean unsigned, boolean endsPeriod, boolean hidden) {
  private static final Map<Integer, String> TYPES =
      Map.of(
          ColumnType.TINY.getCode(),
          "tinyint",
          ColumnType.SHORT.getCode(),
          "smallint",
          ColumnType.INT24.getCode(),
          "mediumint",
          ColumnType.LONG.getCode(),
          "int",
          ColumnType.LONGLONG.getCode(),
          "bigint",
          ColumnType.NEWDECIMAL.getCode(),
          "decimal",
          ColumnType.DOUBLE.getCode(),
          "double",
          ColumnType.TIMESTAMP.getCode(),
          "timestamp",
          ColumnType.TIMESTAMP_V2.getCode(),
          "timestamp");

  private static final String OF_TABLE = " WHERE table_schema = ? AND table_name = ?";

  Column(String name, String type, boolean unsigned, boolean endsPeriod) {
    this(name, type, unsigned, endsPeriod, false);
  }

  /**
   * In the order of a binlog's rows. MariaDB logs columns at the end that its catalog hides: a
   * period that was not declared, and then a hash for each unique key that is too long for a tree.
   */
  static List<Column> all(Connection connection, Database database, String table)
      throws SQLException {
    List<Column> columns =
        new ArrayList<>(
            Sql.list(
                connection,
                row ->
                    new Column(
                        row.getString(1),
                        type(row.getString(2), row.getBoolean(3)),
                        row.getBoolean(4),
                        row.getBoolean(5)),
                "SELECT column_name, data_type, is_nullable = 'YES', column_type LIKE '%unsigned%',"
                    + " generation_expression <=> 'ROW END' FROM information_schema.columns"
                    + OF_TABLE
                    + " ORDER BY ordinal_position",
                database.name(),
                table));
    String versioned =
        "SELECT 1 FROM information_schema.tables"
            + OF_TABLE
            + " AND table_type = 'SYSTEM VERSIONED'";
    if (columns.stream().noneMatch(Column::endsPeriod)
        && Sql.text(connection, versioned, database.name(), table).isPresent()) {
      columns.add(new Column("row_start", "timestamp", false, false, true));
      columns.add(new Column("row_end", "timestamp", false, true, true));
    }
    columns.addAll(
        Sql.list(
            connection,
            row -> new Column("", type("bigint", row.getBoolean(1)), true, false, true),
            "SELECT max(nullable = 'YES') FROM information_schema.statistics"
                + OF_TABLE
                + " AND index_type = 'HASH' GROUP BY index_name",
            database.name(),
            table));
    return columns;
  }

  /** The types of a table's columns when it was logged. */
  static List<String> types(TableMapEventData map) {
    byte[] codes = map.getColumnTypes();
    return IntStream.range(0, codes.length)
        .mapToObj(
            i -> type(TYPES.getOrDefault(codes[i] & 0xFF, ""), map.getColumnNullability().get(i)))
        .toList();
  }

  private static String type(String name, boolean nullable) {
    return (TYPES.containsValue(name) ? name : "other") + (nullable ? " null" : "");
  }
}
