package io.ledgerwatch.kafka;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a table's topic, and its rows that wait for their commits. Without its repeats,
 * a partition is in the order of the commits.
 */
final class Lane {
  static final long HEARTBEAT = Keys.of(Keys.MARKERS, 0);

  private final String name;
  private final SqlTable table;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private long next;
  private boolean inRun;
  private boolean busy;
  private boolean trimmed;
  private long lastGap = -1;
  private long lastGiven = -1;

  record Waiting(RowEvent event, OpenCommit commit, Lane lane, long offset) {}

  /**
   * Where a partition is read from.
   *
   * @param inRun whether the records of earlier runs are behind it
   * @param busy whether it has had a row of the kind that a run goes on writing
   * @param trimmed whether records just before its first row may have been deleted
   */
  record Place(long offset, boolean inRun, boolean busy, boolean trimmed) {
    Place atMost(long limit) {
      return new Place(Math.min(offset, limit), inRun, busy, trimmed);
    }
  }

  Lane(String name, SqlTable table, Place place) {
    this.name = name;
    this.table = table;
    next = place.offset;
    inRun = place.inRun;
    busy = place.busy;
    trimmed = place.trimmed;
  }

  String name() {
    return name;
  }

  SqlTable table() {
    return table;
  }

  /** Notes any record, also one that is no row. */
  void reached(long offset) {
    lastGap = offset > next ? offset : lastGap;
    next = offset + 1;
  }

  /** Whether a row is of an earlier run. After one that is not, the store's clock may go back. */
  boolean isEarlier(RowEvent event, long runMillis) {
    inRun |= event.commit().millis() >= runMillis;
    return !inRun;
  }

  Waiting add(RowEvent event, OpenCommit commit, long offset) {
    busy |= table != SqlTable.MARKER || event.key() == HEARTBEAT;
    waiting.add(new Waiting(event, commit, this, offset));
    return waiting.getLast();
  }

  /** Takes the first row out, if there is one and it passes a test. */
  @Nullable Waiting takeIf(Predicate<Waiting> test) {
    return !waiting.isEmpty() && test.test(waiting.getFirst()) ? waiting.remove() : null;
  }

  /** Says that the commit of this row has been given, so nothing before it is needed any more. */
  void given(long offset) {
    trimmed = false;
    lastGiven = offset;
  }

  int size() {
    return waiting.size();
  }

  boolean isBusy() {
    return busy;
  }

  /** Whether it has a row of a later commit, so that none of this one can still come. */
  boolean hasPassed(OpenCommit commit) {
    return waiting.stream().anyMatch(row -> row.commit.offset() > commit.offset());
  }

  boolean mayBeTrimmed() {
    return trimmed && !waiting.isEmpty();
  }

  /**
   * Whether offsets were left out since its last row. Compaction and Kafka's transactions do that.
   */
  boolean hasGap() {
    return lastGap > lastGiven;
  }

  Place place() {
    return new Place(waiting.isEmpty() ? next : waiting.getFirst().offset, inRun, busy, trimmed);
  }
}
