package io.ledgerwatch.mariadb.binlog;

import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.io.Serializable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Where the id and the value are in a table's rows. Someone may have added or moved columns, and a
 * binlog gives their types but not their names.
 */
record Columns(SqlTable table, int id, int value) {
  /** Empty unless the types tell, or else the table has as many columns now. */
  static Optional<Columns> of(
      SqlTable table, TableMapEventData map, Function<SqlTable, List<String>> present) {
    int[] ids = fitting(map, ColumnType.LONGLONG, false);
    int[] values =
        fitting(map, table == SqlTable.ACCOUNT ? ColumnType.LONGLONG : ColumnType.VARCHAR, true);
    if (ids.length == 1 && values.length == 1) {
      return Optional.of(new Columns(table, ids[0], values[0]));
    }
    List<String> names = present.apply(table);
    return Optional.of(new Columns(table, names.indexOf("id"), names.indexOf(table.column())))
        .filter(
            found ->
                names.size() == map.getColumnTypes().length && found.id >= 0 && found.value >= 0);
  }

  /** The names of a table's columns now, in order. */
  static List<String> present(Connection connection, Database database, SqlTable table)
      throws SQLException {
    return Sql.list(
        connection,
        row -> row.getString(1),
        "SELECT lower(column_name) FROM information_schema.columns"
            + " WHERE table_schema = ? AND table_name = ? ORDER BY ordinal_position",
        database.name(),
        table.label());
  }

  /** Empty unless a row's image has both columns. It holds only those that are included. */
  Optional<Map.Entry<Long, byte[]>> read(Serializable[] row, BitSet included) {
    if (!included.get(id)
        || !included.get(value)
        || !(row[included.get(0, id).cardinality()] instanceof Number number)) {
      return Optional.empty();
    }
    Serializable held = row[included.get(0, value).cardinality()];
    return Optional.of(
        Map.entry(
            table.key(number.longValue()),
            held instanceof byte[] text ? text : SqlTable.value(Objects.toString(held, null))));
  }

  private static int[] fitting(TableMapEventData map, ColumnType type, boolean nullable) {
    byte[] types = map.getColumnTypes();
    return IntStream.range(0, types.length)
        .filter(i -> types[i] == type.getCode() && map.getColumnNullability().get(i) == nullable)
        .toArray();
  }
}
