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
record RowShape(SqlTable table, int id, List<Integer> values) {
  /**
   * Goes by the types, or else by the table as it is now. If that has changed again, several
   * columns may be the value. Empty if not even the id is known.
   */
  static Optional<RowShape> of(
      SqlTable table, TableMapEventData map, Function<TableMapEventData, List<String>> present) {
    List<Integer> ids = fitting(map, ColumnType.LONGLONG, false);
    List<Integer> values =
        fitting(map, table == SqlTable.ACCOUNT ? ColumnType.LONGLONG : ColumnType.VARCHAR, true);
    if (ids.size() != 1 || values.size() != 1) {
      List<String> names = present.apply(map);
      if (names.size() == map.getColumnTypes().length
          && names.containsAll(List.of("id", table.column()))) {
        ids = List.of(names.indexOf("id"));
        values = List.of(names.indexOf(table.column()));
      }
    }
    return ids.size() == 1
        ? Optional.of(new RowShape(table, ids.get(0), values))
        : Optional.empty();
  }

  /** The names of a table's columns now, in order. */
  static List<String> present(Connection connection, Database database, String table)
      throws SQLException {
    return Sql.list(
        connection,
        row -> row.getString(1),
        "SELECT lower(column_name) FROM information_schema.columns"
            + " WHERE table_schema = ? AND table_name = ? ORDER BY ordinal_position",
        database.name(),
        table);
  }

  /**
   * Empty unless a row's image shows both columns. It holds only those that are included. A run
   * leaves an added column null, so of several the value is the only one that is not.
   */
  Optional<Map.Entry<Long, byte[]>> read(Serializable[] row, BitSet included) {
    if (!included.get(id)
        || !values.stream().allMatch(included::get)
        || !(row[included.get(0, id).cardinality()] instanceof Number number)) {
      return Optional.empty();
    }
    List<Serializable> held =
        values.stream()
            .map(column -> row[included.get(0, column).cardinality()])
            .filter(cell -> cell != null || values.size() == 1)
            .toList();
    if (held.size() != 1) {
      return Optional.empty();
    }
    Serializable value = held.get(0);
    return Optional.of(
        Map.entry(
            table.key(number.longValue()),
            value instanceof byte[] text ? text : SqlTable.value(Objects.toString(value, null))));
  }

  private static List<Integer> fitting(TableMapEventData map, ColumnType type, boolean nullable) {
    byte[] types = map.getColumnTypes();
    return IntStream.range(0, types.length)
        .filter(i -> types[i] == type.getCode() && map.getColumnNullability().get(i) == nullable)
        .boxed()
        .toList();
  }
}
