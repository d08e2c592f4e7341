package io.ledgerwatch.kafka;

import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A commit of which some record has come, and that has not been given yet. */
final class OpenCommit {
  private final List<Lane.Waiting> rows = new ArrayList<>(4);
  private final Set<Long> identities = new HashSet<>(8);
  private SourceCommit source;
  private long offset = Bookmark.NONE;
  private @Nullable Map<SqlTable, Integer> counts;

  OpenCommit(SourceCommit source) {
    this.source = source;
  }

  /** Takes its BEGIN or END, while no later commit has either. */
  void announce(Boundary boundary, long at) {
    source = boundary.commit();
    counts = boundary.counts();
    offset = counts == null && isAnnounced() ? offset : at;
  }

  /** Puts a row in its lane, unless it has come before. */
  void offer(RowEvent event, Lane lane, long at) {
    if (identities.add(event.identity())) {
      rows.add(lane.add(event, this, at));
    }
  }

  SourceCommit source() {
    return source;
  }

  /** Its place in the transaction topic, which is its place among the commits. */
  long offset() {
    return offset;
  }

  boolean isAnnounced() {
    return offset != Bookmark.NONE;
  }

  boolean hasEnd() {
    return counts != null;
  }

  int count(SqlTable table) {
    return counts == null ? 0 : counts.getOrDefault(table, 0);
  }

  /** The lanes that have a later one of its rows of a table than any that it lacks. */
  Set<Lane> lanesBeyondWhatIsMissing(SqlTable table) {
    NavigableMap<Integer, Lane> come = new TreeMap<>();
    rows.stream()
        .filter(row -> row.lane().table() == table)
        .forEach(row -> come.put(row.event().ordinal(), row.lane()));
    int missing = count(table);
    while (come.containsKey(missing)) {
      missing--;
    }
    return Set.copyOf(come.tailMap(missing).values());
  }

  /** In the order in which they came. */
  List<Lane.Waiting> rows() {
    return rows;
  }
}
