package io.ledgerwatch.mariadb.binlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.TableMapEventMetadata;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import io.ledgerwatch.sql.LedgerNames;
import io.ledgerwatch.sql.SqlTable;
import java.io.Serializable;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the id and the value are in a table's rows. Someone may have added or moved columns, and a
 * binlog by default gives their types but not their names.
 *
 * @param periodEnd the column that says until when a row was current; -1 if the table keeps no past
 */
public record RowShape(
    SqlTable table,
    int id,
    List<Integer> values,
    int periodEnd,
    BitSet compressed,
    Map<Integer, Long> masks) {
  /** The period of a current row ends in the last second that the server's timestamps have. */
  private static final Set<Long> LAST_SECONDS = Set.of(0x7FFF_FFFFL, 0xFFFF_FFFFL);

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
   * Empty if the columns cannot be told. The tables that Ledgerwatch makes are known by their
   * types, though several columns may then be the value. Those of a setup's table tell nothing
   * alone.
   */
  public static Optional<RowShape> of(
      LedgerNames ledger, SqlTable table, TableMapEventData map, TablePast past) {
    List<Integer> ids = fitting(map, NUMBERS, false);
    List<Integer> values = fitting(map, table == SqlTable.ACCOUNT ? NUMBERS : TEXTS, true);
    boolean plain = table != SqlTable.ACCOUNT || ledger.setup().isEmpty();
    boolean mayHavePeriod = fitting(map, Set.of(ColumnType.TIMESTAMP_V2), false).size() > 1;
    if (!plain || mayHavePeriod || ids.size() != 1 || values.size() != 1) {
      Optional<RowShape> named = named(ledger, table, map, past);
      if (named.isPresent() || !plain) {
        return named;
      }
      ids = fitting(map, Set.of(ColumnType.LONGLONG), false);
    }
    return ids.size() == 1 && !values.isEmpty()
        ? Optional.of(new RowShape(table, ids.get(0), values, -1, compressed(map), Map.of()))
        : Optional.empty();
  }

  /** Where the id, the value and any end of a period are among some columns; -1 for none. */
  static List<Integer> places(LedgerNames ledger, SqlTable table, List<Column> columns) {
    List<String> names = columns.stream().map(Column::name).toList();
    List<Integer> places =
        new ArrayList<>(List.of(find(names, ledger.id(table)), find(names, ledger.column(table))));
    IntStream.range(0, columns.size())
        .filter(i -> columns.get(i).endsPeriod())
        .forEach(places::add);
    return places;
  }

  /** Goes by the binlog's own names, or else by the one way in which known columns fit it. */
  private static Optional<RowShape> named(
      LedgerNames ledger, SqlTable table, TableMapEventData map, TablePast past) {
    List<Column> now = past.now();
    List<String> names = now.stream().map(Column::name).toList();
    List<Integer> wanted = places(ledger, table, now);
    if (wanted.contains(-1)) {
      return Optional.empty();
    }

    List<List<Integer>> ways =
        Optional.ofNullable(map.getEventMetadata())
            .map(TableMapEventMetadata::getColumnNames)
            .map(logged -> List.of(wanted.stream().map(i -> find(logged, names.get(i))).toList()))
            .orElseGet(() -> byTypes(Column.types(map), now, wanted, past));
    if (ways.size() != 1 || ways.get(0).subList(0, 2).contains(-1)) {
      return Optional.empty();
    }
    List<Integer> places = ways.get(0);
    Map<Integer, Long> masks = new HashMap<>();
    for (int i = 0; i < 2; i++) {
      int place = places.get(i);
      if (now.get(wanted.get(i)).unsigned()) {
        Optional.ofNullable(ColumnType.byCode(map.getColumnTypes()[place] & 0xFF))
            .map(MASKS::get)
            .ifPresent(mask -> masks.put(place, mask));
      }
    }
    int periodEnd = places.size() > 2 ? places.get(2) : -1;
    return Optional.of(
        new RowShape(
            table, places.get(0), List.of(places.get(1)), periodEnd, compressed(map), masks));
  }

  /**
   * Types cannot tell two columns of one type apart, and such columns may have changed places, even
   * there and back. So today's order holds only if no statement since the rows may have changed it.
   * Otherwise the statements before them tell the order, or else those since.
   */
  private static List<List<Integer>> byTypes(
      List<String> logged, List<Column> now, List<Integer> wanted, TablePast past) {
    List<List<Integer>> today = ways(logged, now.stream().map(Column::type).toList(), wanted);
    Optional<StartingColumns> start = past.atStart();
    List<List<Integer>> atStart =
        start.map(then -> ways(logged, then.types(), then.places())).orElse(List.of());
    List<List<Integer>> common =
        today.stream()
            .filter(
                way ->
                    atStart.stream()
                        .anyMatch(other -> other.subList(0, 2).equals(way.subList(0, 2))))
            .toList();
    List<List<Integer>> asToday = common.isEmpty() ? today : common;
    boolean typesTell = atStart.size() == 1 && !onlyIfUnique(common, logged).isEmpty();
    if (start.isEmpty() || typesTell || !past.reorderedSince()) {
      return asToday;
    }
    return past.orderThen()
        .map(keys -> inOrder(new ColumnOrder(keys), logged, now, wanted))
        .or(() -> Optional.of(atStart).filter(ways -> ways.size() == 1 && !past.reorderedBefore()))
        .or(() -> past.placesThen(logged, now, wanted).map(List::of))
        .orElseGet(() -> onlyIfUnique(asToday, logged));
  }

  /** The ways in which the id and the value each have a type that no other column has. */
  private static List<List<Integer>> onlyIfUnique(List<List<Integer>> ways, List<String> logged) {
    return ways.stream()
        .filter(
            way ->
                way.stream()
                    .limit(2)
                    .allMatch(place -> Collections.frequency(logged, logged.get(place)) == 1))
        .toList();
  }

  /** Hidden columns come after those that an order has. */
  private static List<List<Integer>> inOrder(
      ColumnOrder order, List<String> logged, List<Column> now, List<Integer> wanted) {
    int shown = order.keys().size();
    if (shown > logged.size()) {
      return List.of();
    }
    boolean hasHiddenPeriod = logged.size() > shown && logged.get(shown).equals("timestamp");
    List<Integer> places =
        new ArrayList<>(wanted.stream().map(i -> order.placeOf(now.get(i).name())).toList());
    if (hasHiddenPeriod) {
      places.add(2, shown + 1);
    }
    return List.of(places);
  }

  /** Rows with no place for a period were logged while the table kept no past. */
  private static List<List<Integer>> ways(
      List<String> logged, List<String> known, List<Integer> wanted) {
    ColumnPlaces places = new ColumnPlaces(logged, known);
    List<List<Integer>> ways = places.of(wanted);
    return ways.isEmpty() ? places.of(wanted.subList(0, 2)) : ways;
  }

  private static BitSet compressed(TableMapEventData map) {
    byte[] types = map.getColumnTypes();
    BitSet compressed = new BitSet();
    for (int i = 0; i < types.length; i++) {
      compressed.set(i, TableMaps.uncompressed(types[i]) != types[i]);
    }
    return compressed;
  }

  /** Whether an image with these columns has any of those that matter. */
  boolean isAmong(BitSet included) {
    return included.get(id)
        || values.stream().anyMatch(included::get)
        || (periodEnd >= 0 && included.get(periodEnd));
  }

  /** Whether it has both the id and the value. */
  boolean isWithin(BitSet included) {
    return included.get(id) && values.stream().allMatch(included::get);
  }

  /** Whether this is a past row that a system-versioned table keeps, and no plain query shows. */
  boolean isHistory(Serializable[] row, BitSet included) {
    return periodEnd >= 0
        && included.get(periodEnd)
        && row[included.get(0, periodEnd).cardinality()] instanceof Timestamp end
        && !LAST_SECONDS.contains(end.toInstant().getEpochSecond());
  }

  /**
   * Empty unless a row's image shows both columns. It holds only those that are included. A run
   * leaves an added column null, so of several the value is the only one that is not.
   */
  Optional<Map.Entry<Long, byte[]>> read(Serializable[] row, BitSet included) {
    IntFunction<@Nullable Serializable> cell = column -> row[included.get(0, column).cardinality()];
    Optional<Long> key = isWithin(included) ? key(cell.apply(id)) : Optional.empty();
    if (key.isEmpty()) {
      return Optional.empty();
    }
    List<Integer> held =
        values.stream().filter(column -> cell.apply(column) != null || values.size() == 1).toList();
    if (held.size() != 1) {
      return Optional.empty();
    }
    return value(unsigned(held.get(0), cell.apply(held.get(0))), compressed.get(held.get(0)))
        .map(value -> Map.entry(key.get(), value));
  }

  /** An account that a ledger with keys opens by itself has no number, and gets a stray key. */
  private Optional<Long> key(@Nullable Serializable cell) {
    if (cell instanceof Number number) {
      return Optional.of(table.key(number.longValue() & masks.getOrDefault(id, -1L)));
    }
    return cell == null ? Optional.of(table.keyWithoutId()) : Optional.empty();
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
        .filter(i -> columns.get(i).equalsIgnoreCase(name))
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
