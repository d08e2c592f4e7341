package io.ledgerwatch.mariadb.binlog;

import io.ledgerwatch.mariadb.binlog.TableChange.Altered;
import io.ledgerwatch.mariadb.binlog.TableChange.Replaced;
import io.ledgerwatch.mariadb.binlog.TableChange.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Places today's columns in older rows, with no need for the binlog of the run's start. The columns
 * that no statement in between has placed or renamed were there then, and in today's order.
 *
 * @param moved the keys of the others
 * @param retyped those of the columns that may have had another type
 */
record KeptColumns(Set<String> moved, Set<String> retyped) {
  /**
   * Follows today's table and that of the rows back, through new names and copies, until they are
   * one. Nothing if the changes before and since the rows do not show that they ever were.
   */
  static Optional<KeptColumns> of(List<TableChange> before, List<TableChange> since, Table table) {
    KeptColumns kept = new KeptColumns(new HashSet<>(), new HashSet<>());
    Table today = table;
    Table logged = table;
    for (TableChange change : reversed(since)) {
      today = kept.back(today, change);
    }
    for (TableChange change : reversed(before)) {
      if (!Objects.equals(today, logged)) {
        today = kept.back(today, change);
        logged = kept.back(logged, change);
      }
    }
    return today != null && today.equals(logged) ? Optional.of(kept) : Optional.empty();
  }

  /** Where some of today's columns were in rows with these types, if they fit in only one way. */
  Optional<List<Integer>> places(List<String> logged, List<Column> now, List<Integer> wanted) {
    List<Column> kept =
        now.stream()
            .filter(column -> !column.name().isEmpty() && !moved.contains(key(column)))
            .toList();
    List<Integer> leftmost = firstFit(logged, kept);
    List<Integer> fromTheRight = reversed(firstFit(reversed(logged), reversed(kept)));
    List<Integer> places = new ArrayList<>();
    for (int column : wanted) {
      int i = kept.indexOf(now.get(column));
      if (i < 0
          || leftmost.size() < kept.size()
          || leftmost.get(i) != logged.size() - 1 - fromTheRight.get(i)) {
        return Optional.empty();
      }
      places.add(leftmost.get(i));
    }
    return Optional.of(places);
  }

  /** The name that a table had before a change, which is noted if it is the table's. */
  private @Nullable Table back(@Nullable Table table, TableChange change) {
    if (!change.table().equals(table)) {
      return table;
    }
    if (!(change instanceof Altered altered) || altered.versioning()) {
      return change instanceof Replaced replaced ? replaced.by() : null;
    }
    moved.addAll(altered.dropped());
    altered.placed().forEach(column -> moved.add(column.key()));
    altered
        .redefined()
        .forEach((old, next) -> (old.equals(next) ? retyped : moved).addAll(List.of(old, next)));
    return table;
  }

  /** The first place that each column can have after the one before it, as far as there is one. */
  private List<Integer> firstFit(List<String> logged, List<Column> columns) {
    List<Integer> places = new ArrayList<>();
    for (int place = 0; place < logged.size() && places.size() < columns.size(); place++) {
      Column next = columns.get(places.size());
      if (next.type().equals(logged.get(place)) || retyped.contains(key(next))) {
        places.add(place);
      }
    }
    return places;
  }

  private static String key(Column column) {
    return ColumnOrder.key(column.name());
  }

  private static <T> List<T> reversed(List<T> list) {
    List<T> copy = new ArrayList<>(list);
    Collections.reverse(copy);
    return copy;
  }
}
