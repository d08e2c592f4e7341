package io.ledgerwatch.kafka;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.sql.SqlTable;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a table's topic, and its rows that wait for their commits. Without its repeats,
 * a partition is in the order of the commits.
 */
final class Lane {
  static final long HEARTBEAT = Keys.of(Keys.MARKERS, 0);

  /** Offsets of the transaction topic between two entries of {@link #trail}. */
  private static final long TRAIL_STEP = 1024;

  private final String name;
  private final SqlTable table;
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  /** Rows of a snapshot, which wait only for the rows before them. */
  private final Deque<Restated> restated = new ArrayDeque<>();

  private final Repeats repeats = new Repeats();
  private final long start;
  private final long recallFrom;

  /** By offsets of the transaction topic: where the rows of all later commits begin here. */
  private final NavigableMap<Long, Long> trail = new TreeMap<>();

  /** The first offset of each leader but the first. */
  private final NavigableSet<Long> leaders = new TreeSet<>();

  private int epoch = Integer.MAX_VALUE;
  private long next;
  private boolean keyed;

  /** The key of the last record, if that was a deletion. */
  private @Nullable ByteBuffer deleted;

  private long lastRepeat = -1;
  private boolean inRun;
  private boolean busy;
  private boolean trimmed;
  private boolean hasHadARow;
  private long lastGap;
  private long lastGiven = -1;

  record Waiting(RowEvent event, OpenCommit commit, Lane lane, long offset, long sentMillis) {}

  private record Restated(RowEvent event, long offset) {}

  /**
   * Where a partition is read from.
   *
   * @param offset the first record that is still to be judged
   * @param recallFrom where the rows begin that a repeat may have to be compared with
   * @param inRun whether the records of earlier runs are behind it
   * @param busy whether it has had a row of the kind that a run goes on writing
   * @param trimmed whether records just before its first row may have been deleted
   * @param gap whether offsets may have been left out since the last row that was given
   */
  record Place(
      long offset, long recallFrom, boolean inRun, boolean busy, boolean trimmed, boolean gap) {
    Place atMost(long limit) {
      return new Place(
          Math.min(offset, limit), Math.min(recallFrom, limit), inRun, busy, trimmed, gap);
    }
  }

  Lane(String name, SqlTable table, Place place) {
    this.name = name;
    this.table = table;
    start = place.offset;
    recallFrom = place.recallFrom;
    next = start;
    lastGap = place.gap ? start : -1;
    trail.put(-TRAIL_STEP, place.recallFrom);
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

  /**
   * Whether this is the record just before the run, which is read only to show that no offset is
   * left out in front of the run's first.
   */
  boolean closesTheGapInFront(long offset) {
    if (offset >= recallFrom) {
      return false;
    }
    lastGap = -1;
    return true;
  }

  /** Notes any record, also one that is no row. */
  void reached(long offset) {
    lastGap = offset > next ? offset : lastGap;
    next = Math.max(next, offset + 1);
    deleted = null;
  }

  /** Notes the epoch of the leader that took a record. */
  void ledIn(int leaderEpoch, long offset) {
    if (leaderEpoch > epoch) {
      leaders.add(offset);
    }
    epoch = leaderEpoch;
  }

  /** Whether its leader changed between the last row that was given and the next that waits. */
  boolean mayBeCut() {
    Long change = leaders.higher(givenThrough());
    return change != null && !waiting.isEmpty() && change <= waiting.getFirst().offset;
  }

  /** Whether an earlier reader has dealt with this record. */
  boolean wasJudged(long offset) {
    return offset < start;
  }

  /** Notes that the last record is a deletion, so that its tombstone may follow. */
  void deletes(byte @Nullable [] key) {
    deleted = wrap(key);
  }

  boolean hasJustDeleted(byte @Nullable [] key) {
    return wrap(key).equals(deleted);
  }

  /** Whether this record's key could be read, or an earlier one's. */
  boolean hasKeys(boolean readable) {
    keyed |= readable;
    return keyed;
  }

  boolean isInRun() {
    return inRun;
  }

  void repeated(long offset) {
    lastRepeat = offset;
  }

  /** Whether the connector has sent rows again since the last one that was given. */
  boolean isReplayed() {
    return lastRepeat > lastGiven;
  }

  /** Whether a row is of an earlier run. After one that is not, the store's clock may go back. */
  boolean isEarlier(RowEvent event, long runMillis) {
    inRun |= event.commit().millis() >= runMillis;
    return !inRun;
  }

  Waiting add(RowEvent event, OpenCommit commit, long offset, long sentMillis) {
    busy |= !event.namesNoCommit() && (table != SqlTable.MARKER || event.key() == HEARTBEAT);
    hasHadARow = true;
    waiting.add(new Waiting(event, commit, this, offset, sentMillis));
    return waiting.getLast();
  }

  /** Takes the first row out, if there is one and it passes a test. */
  @Nullable Waiting takeIf(Predicate<Waiting> test) {
    return !waiting.isEmpty() && test.test(waiting.getFirst()) ? waiting.remove() : null;
  }

  /** Takes rows out wherever they are. The test sees every row once, in order. */
  List<Waiting> takeAll(Predicate<Waiting> test) {
    List<Waiting> taken = new ArrayList<>();
    for (int left = waiting.size(); left > 0; left--) {
      Waiting row = waiting.remove();
      (test.test(row) ? taken : waiting).add(row);
    }
    return taken;
  }

  /** Says that the commit of this row has been given, so nothing before it is needed any more. */
  void given(Waiting row) {
    trimmed = false;
    lastGiven = row.offset;
    repeats.overwritten(row.event.key(), row.offset);
    if (row.commit.offset() >= trail.lastKey() + TRAIL_STEP) {
      trail.put(row.commit.offset(), row.offset);
    }
  }

  void restate(RowEvent event, long offset) {
    restated.add(new Restated(event, offset));
    keepRepeat(event, offset);
  }

  /** Keeps a record that is given with no commit, as it may be the last of its row. */
  void keepRepeat(RowEvent event, long offset) {
    repeats.add(event, offset);
  }

  /** Takes out those that came before an offset, and before every row that waits. */
  void takeRepeats(long before, Consumer<RowEvent> each) {
    repeats.takeBefore(Math.min(before, firstWaiting()), each);
  }

  Optional<Waiting> first() {
    return Optional.ofNullable(waiting.peek());
  }

  /**
   * Takes out the rows of snapshots that came before an offset, and before every row that waits.
   */
  void takeRestated(long before, Consumer<RowEvent> each) {
    while (!restated.isEmpty() && restated.getFirst().offset < Math.min(before, firstWaiting())) {
      each.accept(restated.remove().event);
    }
  }

  private long firstWaiting() {
    return waiting.isEmpty() ? next : waiting.getFirst().offset;
  }

  int size() {
    return waiting.size() + restated.size();
  }

  /** Says that the heartbeat, which alone keeps markers busy, now comes in another partition. */
  void idle() {
    busy = waiting.stream().anyMatch(row -> row.event.key() == HEARTBEAT);
  }

  boolean isBusy() {
    return busy;
  }

  /** Whether it has a row of a later commit, so that none of this one can still come. */
  boolean hasPassed(OpenCommit commit) {
    return hasPassed(commit.offset());
  }

  boolean hasPassed(long commitOffset) {
    return waiting.stream().anyMatch(row -> row.commit.offset() > commitOffset);
  }

  boolean hasPassedSinceItsRepeats(OpenCommit commit) {
    return isReplayed()
        && waiting.stream()
            .anyMatch(row -> row.offset >= lastRepeat && row.commit.offset() > commit.offset());
  }

  /** Whether its first row is of a commit that the transaction topic has not shown. */
  boolean startsUnannounced() {
    return !waiting.isEmpty() && !waiting.getFirst().commit.isAnnounced();
  }

  /** The offset of the last row that was given, or else where this reader began. */
  long givenThrough() {
    return Math.max(lastGiven, start - 1);
  }

  /** Whether it is read from the first record that it ever had, and none has been given. */
  boolean hasGivenNothingEver() {
    return givenThrough() < 0;
  }

  boolean mayBeTrimmed() {
    return trimmed && hasHadARow;
  }

  /**
   * Whether offsets were left out since its last row. Compaction and Kafka's transactions do that.
   */
  boolean hasGap() {
    return lastGap > lastGiven;
  }

  /** {@code oldest} is the transaction topic's offset of the oldest commit that is remembered. */
  Place place(long oldest) {
    trail.headMap(trail.floorKey(oldest)).clear();
    long offset = Math.min(firstWaiting(), restated.isEmpty() ? next : restated.getFirst().offset);
    offset = Math.min(offset, repeats.first());
    return new Place(
        offset, Math.min(offset, trail.firstEntry().getValue()), inRun, busy, trimmed, hasGap());
  }

  private static ByteBuffer wrap(byte @Nullable [] key) {
    return ByteBuffer.wrap(key == null ? new byte[0] : key);
  }
}
