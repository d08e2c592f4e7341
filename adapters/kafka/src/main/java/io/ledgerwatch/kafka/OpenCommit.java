package io.ledgerwatch.kafka;

import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A commit of which some record has come, and that has not been given yet. */
final class OpenCommit {
  private final List<Lane.Waiting> rows = new ArrayList<>(4);
  private final List<Lane.Waiting> copies = new ArrayList<>(4);
  private final Set<Long> identities = new HashSet<>(8);
  private SourceCommit source;
  private long offset = Bookmark.NONE;
  private @Nullable Map<SqlTable, Integer> counts;

  /** Kafka's stamp on its last BEGIN, if it has more than one. */
  private long resumedMillis = Bookmark.NONE;

  /** Kafka's stamp on its first record in the transaction topic. */
  private long announcedMillis;

  OpenCommit(SourceCommit source) {
    this.source = source;
  }

  /** Takes its BEGIN or END, while no later commit has either. */
  void announce(Boundary boundary, long at, long sentMillis) {
    if (boundary.counts() == null && isAnnounced()) {
      resumedMillis = sentMillis;
    }
    announcedMillis = isAnnounced() ? announcedMillis : sentMillis;
    source = boundary.commit();
    counts = boundary.counts();
    offset = counts == null && isAnnounced() ? offset : at;
  }

  /** Puts a row in its lane. Of two copies in different lanes, either may be the repeat. */
  void offer(RowEvent event, Lane lane, long at, long sentMillis) {
    Lane.Waiting row = lane.add(event, this, at, sentMillis);
    copies.add(row);
    if (identities.add(event.identity())) {
      rows.add(row);
    } else {
      lane.repeated(at);
    }
  }

  /**
   * Whether the connector started again within it. Up to release 3.6.0, Debezium then numbers and
   * counts only the rows that it sends afterwards.
   */
  boolean isResumed() {
    return resumedMillis != Bookmark.NONE;
  }

  /** Whether all rows of a table have come that were sent after its last BEGIN. */
  boolean hasCounted(SqlTable table) {
    return counted(table).mapToInt(row -> row.event().ordinal()).distinct().count() >= count(table);
  }

  private Stream<Lane.Waiting> counted(SqlTable table) {
    return copies.stream()
        .filter(row -> row.lane().table() == table && row.sentMillis() >= resumedMillis);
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

  /** Whether a row was committed before this, or sent before this was announced. */
  boolean follows(Lane.Waiting row) {
    return row.event().commit().millis() < source.millis() || row.sentMillis() < announcedMillis;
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
    counted(table).forEach(row -> come.put(row.event().ordinal(), row.lane()));
    int missing = count(table);
    while (come.containsKey(missing)) {
      missing--;
    }
    return Set.copyOf(come.tailMap(missing).values());
  }

  /** Its rows with their repeats, in the order in which they came. */
  List<Lane.Waiting> copies() {
    return copies;
  }

  /** Each once, in the order in which they came. */
  List<Lane.Waiting> rows() {
    return rows;
  }
}
