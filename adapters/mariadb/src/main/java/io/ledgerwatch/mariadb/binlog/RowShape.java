package io.ledgerwatch.mariadb.binlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.LedgerNames;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.io.Serializable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the id and the value are in a table's rows. Someone may have added or moved columns, and a
 * binlog gives their types but not their names.
 */
record RowShape(
    SqlTable table, int id, List<Integer> values, BitSet compressed, Map<Integer, Long> masks) {
  /** Follows the name of a column that has no sign. No name ends in a space. */
  private static final String UNSIGNED = " ";

  /** A binlog gives every integer with a sign. */
  private static final Map<ColumnType, Long> MASKS =
      Map.of(
          ColumnType.TINY,
          0xFFL,
          ColumnType.SHORT,
          0xFFFFL,
          ColumnType.INT24,
          0xFF_FFFFL,
          ColumnType.LONG,
          0xFFFF_FFFFL);

  private static final Set<ColumnType> NUMBERS =
      Set.of(ColumnType.LONGLONG, ColumnType.LONG, ColumnType.NEWDECIMAL, ColumnType.DOUBLE);
  private static final Set<ColumnType> TEXTS =
      Set.of(ColumnType.VARCHAR, ColumnType.STRING, ColumnType.BLOB);

  /**
   * Goes by the types, or else by the table as it is now. If that has changed again, several
   * columns may be the value. Empty if not even the id is known. The types of a setup's table tell
   * nothing.
   */
  static Optional<RowShape> of(
      LedgerNames ledger,
      SqlTable table,
      TableMapEventData map,
      Function<TableMapEventData, List<String>> present) {
    byte[] types = map.getColumnTypes();
    List<Integer> ids = fitting(map, NUMBERS, false);
    List<Integer> values = fitting(map, table == SqlTable.ACCOUNT ? NUMBERS : TEXTS, true);
    boolean own = table == SqlTable.ACCOUNT && ledger.setup().isPresent();
    Map<Integer, Long> masks = new HashMap<>();
    if (own || ids.size() != 1 || values.size() != 1) {
      List<String> columns = present.apply(map);
      int id = find(columns, ledger.id(table));
      int value = find(columns, ledger.column(table));
      if (columns.size() == types.length && id >= 0 && value >= 0) {
        ids = List.of(id);
        values = List.of(value);
        for (int i : List.of(id, value)) {
          MASKS.forEach(
              (type, mask) -> {
                if (columns.get(i).endsWith(UNSIGNED) && type.getCode() == types[i]) {
                  masks.put(i, mask);
                }
              });
        }
      } else {
        ids = own ? List.of() : fitting(map, Set.of(ColumnType.LONGLONG), false);
      }
    }
    BitSet compressed = new BitSet();
    values.forEach(i -> compressed.set(i, TableMaps.uncompressed(types[i]) != types[i]));
    return ids.size() == 1
        ? Optional.of(new RowShape(table, ids.get(0), values, compressed, masks))
        : Optional.empty();
  }

  /** The names of a table's columns now, in order. */
  static List<String> present(Connection connection, Database database, String table)
      throws SQLException {
    return Sql.list(
        connection,
        row -> row.getString(1),
        "SELECT concat(column_name, if(column_type LIKE '%unsigned%', ' ', '')) FROM information_schema.columns"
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
    IntFunction<@Nullable Serializable> cell = column -> row[included.get(0, column).cardinality()];
    List<Integer> held =
        values.stream().filter(column -> cell.apply(column) != null || values.size() == 1).toList();
    if (held.size() != 1) {
      return Optional.empty();
    }
    return value(unsigned(held.get(0), cell.apply(held.get(0))), compressed.get(held.get(0)))
        .map(
            value -> Map.entry(table.key(number.longValue() & masks.getOrDefault(id, -1L)), value));
  }

  /**
   * The first byte of a compressed column says how its text is packed. A run's is too short to be
   * packed, unless the server is set to, and is then not read.
   */
  private Optional<byte[]> value(@Nullable Serializable cell, boolean hasHeader) {
    if (!(cell instanceof byte[] text)) {
      return Optional.of(table.read(Objects.toString(cell, null)));
    }
    if (hasHeader && text.length > 0) {
      return text[0] == 0
          ? value(Arrays.copyOfRange(text, 1, text.length), false)
          : Optional.empty();
    }
    return Optional.of(
        table.isAsRead(text, 0, text.length) ? text : table.read(new String(text, UTF_8)));
  }

  private @Nullable Serializable unsigned(int column, @Nullable Serializable cell) {
    Long mask = masks.get(column);
    return mask != null && cell instanceof Number number
        ? (Serializable) (number.longValue() & mask)
        : cell;
  }

  private static int find(List<String> columns, String name) {
    return IntStream.range(0, columns.size())
        .filter(i -> columns.get(i).stripTrailing().equalsIgnoreCase(name))
        .findFirst()
        .orElse(-1);
  }

  private static List<Integer> fitting(
      TableMapEventData map, Set<ColumnType> kinds, boolean nullable) {
    byte[] types = map.getColumnTypes();
    return IntStream.range(0, types.length)
        .filter(i -> map.getColumnNullability().get(i) == nullable)
        .filter(i -> kinds.contains(ColumnType.byCode(TableMaps.uncompressed(types[i]) & 0xFF)))
        .boxed()
        .toList();
  }
}
