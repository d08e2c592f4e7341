package io.ledgerwatch.mariadb.binlog;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a statement does to the columns of one table. They go by {@link ColumnOrder#key}. */
sealed interface TableChange {
  Table table();

  record Table(String database, String name) {}

  /** The name is now that of a table with no columns yet. */
  record Created(Table table) implements TableChange {}

  /**
   * The name is now that of another table, or of its copy.
   *
   * @param by null if the statement does not say which
   */
  record Replaced(Table table, @Nullable Table by) implements TableChange {}

  /**
   * An {@code ALTER TABLE}, or the columns of a {@code CREATE TABLE}.
   *
   * @param redefined the new name of each column that may have got another name or type
   * @param versioning whether the table begins or ceases to keep its past
   */
  record Altered(
      Table table,
      Set<String> dropped,
      Map<String, String> redefined,
      List<Placed> placed,
      boolean versioning)
      implements TableChange {}

  /**
   * A column that goes to the front, behind another, or with neither to the end.
   *
   * @param applies to the columns that the table had before the statement
   */
  record Placed(
      String key, boolean first, @Nullable String after, Predicate<List<String>> applies) {}
}
