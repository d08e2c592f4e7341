package io.ledgerwatch.kafka;

import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** The rows of the next commit that have left their lanes. */
final class NextCommit {
  private final OpenCommit commit;
  private final List<Lane.Waiting> rows = new ArrayList<>();
  private final List<Lane.Waiting> repeats = new ArrayList<>();
  private final List<Lane.Waiting> unreached = new ArrayList<>();
  private final Set<Long> identities = new HashSet<>();
  private final Map<Long, RowEvent> latest = new HashMap<>();
  private final Map<SqlTable, Integer> counts = new EnumMap<>(SqlTable.class);
  private int looked;

  NextCommit(OpenCommit commit) {
    this.commit = commit;
  }

  OpenCommit commit() {
    return commit;
  }

  /** Tries to reach each of the commit's rows that is new, or that was behind other rows before. */
  void gather(Consumer<Lane.Waiting> reach) {
    unreached.addAll(commit.copies().subList(looked, commit.copies().size()));
    looked = commit.copies().size();
    unreached.forEach(reach);
    unreached.removeIf(this::has);
  }

  void add(Lane.Waiting row) {
    RowEvent event = row.event();
    if (has(row)) {
      repeats.add(row);
    } else {
      rows.add(row);
      latest.put(event.key(), event);
      counts.merge(row.lane().table(), 1, Integer::sum);
    }
    identities.add(event.identity());
    identities.add(RowEvent.mix(event.identity(), event.content()));
  }

  /**
   * Whether it has this change, in any form. Places alone cannot tell, as Debezium may number rows
   * anew. But a further change of a row replaces the value that the last one left.
   */
  boolean has(Lane.Waiting row) {
    RowEvent event = row.event();
    RowEvent last = latest.get(event.key());
    if (last == null) {
      return false;
    }
    return Objects.equals(event.before(), last.after())
        ? identities.contains(RowEvent.mix(event.identity(), event.content()))
        : identities.contains(event.identity())
            || (event.replacesAValue() && last.content() == event.content());
  }

  boolean has(SqlTable table) {
    return counts.containsKey(table);
  }

  boolean lacks(SqlTable table) {
    return counts.getOrDefault(table, 0) < commit.count(table);
  }

  boolean lacksRows() {
    return lacks(SqlTable.ACCOUNT) || lacks(SqlTable.RECEIPT) || lacks(SqlTable.MARKER);
  }

  boolean isWhole() {
    return commit.hasEnd() && !commit.isResumed() && !lacksRows();
  }

  /** Whether one of its rows is behind one whose place among the commits is not known yet. */
  boolean isHeldUp() {
    return unreached.stream().anyMatch(row -> !has(row) && row.lane().startsUnannounced());
  }

  /** Whether one of its rows has come, but behind a later commit's. */
  boolean isOvertaken() {
    return unreached.stream().anyMatch(row -> !has(row));
  }

  /** Whether a record comes after one of these rows in its partition. */
  boolean precedes(Lane.Waiting other) {
    return rows.stream()
        .anyMatch(row -> row.lane().equals(other.lane()) && row.offset() < other.offset());
  }

  List<Lane.Waiting> rows() {
    return rows;
  }

  List<Lane.Waiting> repeats() {
    return repeats;
  }
}
