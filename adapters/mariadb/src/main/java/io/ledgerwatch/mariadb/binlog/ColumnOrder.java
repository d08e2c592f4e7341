package io.ledgerwatch.mariadb.binlog;

import io.ledgerwatch.mariadb.binlog.TableChange.Altered;
import io.ledgerwatch.mariadb.binlog.TableChange.Placed;
import io.ledgerwatch.mariadb.binlog.TableChange.Replaced;
import io.ledgerwatch.mariadb.binlog.TableChange.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * The order of a table's columns, as statements change it.
 *
 * @param keys one for each column. They stand for names, which a note has no room for
 */
record ColumnOrder(List<String> keys) {
  static String key(String name) {
    return Integer.toUnsignedString(name.toLowerCase(Locale.ROOT).hashCode(), Character.MAX_RADIX);
  }

  /** -1 if it has no such column. */
  int placeOf(String name) {
    return keys.indexOf(key(name));
  }

  /**
   * A table's order after some changes, from the orders that were known before them. Nothing if an
   * unknown table may have taken its place.
   */
  static Optional<ColumnOrder> after(
      Map<Table, ColumnOrder> known, List<TableChange> changes, Table table) {
    Map<Table, ColumnOrder> orders = new HashMap<>(known);
    for (TableChange change : changes) {
      if (change instanceof Altered altered) {
        orders.computeIfPresent(change.table(), (any, order) -> order.after(altered));
      } else if (change instanceof Replaced replaced) {
        ColumnOrder its = orders.get(replaced.by());
        orders.compute(change.table(), (any, former) -> its);
      } else {
        orders.put(change.table(), new ColumnOrder(List.of()));
      }
    }
    return Optional.ofNullable(orders.get(table));
  }

  /** As the servers do: first all drops and new names at once, and then each placement in turn. */
  private ColumnOrder after(Altered change) {
    List<String> order = new ArrayList<>(keys);
    order.removeAll(change.dropped());
    order.replaceAll(key -> change.redefined().getOrDefault(key, key));
    for (Placed column : change.placed()) {
      if (column.applies().test(keys)) {
        order.remove(column.key());
        int last = column.after() == null ? order.size() : order.indexOf(column.after()) + 1;
        order.add(column.first() ? 0 : last, column.key());
      }
    }
    return new ColumnOrder(order);
  }
}
