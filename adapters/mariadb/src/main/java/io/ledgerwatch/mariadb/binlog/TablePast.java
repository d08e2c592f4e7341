package io.ledgerwatch.mariadb.binlog;

import java.util.List;
import java.util.Optional;

/** What can be found out about the table of some logged rows. Each answer may ask the server. */
public interface TablePast {
  List<Column> now();

  default Optional<StartingColumns> atStart() {
    return Optional.empty();
  }

  /** Whether its columns may have changed places between the run's start and those rows. */
  default boolean reorderedBefore() {
    return false;
  }

  /** The same, between those rows and now. */
  default boolean reorderedSince() {
    return false;
  }

  /** The keys of its {@link ColumnOrder} at those rows, if every statement before them is known. */
  default Optional<List<String>> orderThen() {
    return Optional.empty();
  }

  /** Where some of today's columns were in those rows, if the statements since leave one way. */
  default Optional<List<Integer>> placesThen(
      List<String> logged, List<Column> now, List<Integer> wanted) {
    return Optional.empty();
  }
}
