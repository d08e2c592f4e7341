package io.ledgerwatch.harness.reads;

import java.time.Clock;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Adds one node's reads of an area to what it has heard of the others'. */
final class Sweeps {
  /** How long the briefest fault lasts that readers must meet. */
  static final long BRIEF_FAULT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The counts of an {@link AreaReading}. */
  private enum Count {
    SWEEPS,
    CHECKED,
    NOT_JUDGED,
    CHANGES,
    LATE_STEPS,
    LOADED_MILLIS,
    MISSED_STEPS,
    KEPT_UP_MILLIS,
    WITHDRAWN_MILLIS,
    BACKLOGS
  }

  private final String origin;
  private final Clock clock;
  private final LongSupplier lagMillis;
  private final LongSupplier nanoTime;
  private final BooleanSupplier underLoad;
  private final int partitions;

  /** The partitions that have answered in the sweep under way. */
  private final BitSet answered = new BitSet();

  private AreaReading known;
  private long sweptAt;
  private long askedAt;
  private long answeredAt;
  private long changes;

  /** When the reader last asked for the newest commits, of which it has since read all back. */
  private long coveredAt;

  /** What was known when the copy's new commits were last read back. */
  private AreaReading atLastReadBack;

  /** The time that this node has counted as kept up since then. */
  private long unconfirmedMillis;

  /** The most time that has counted as read back, of which the lead auditor may have heard. */
  private long mostReadBackMillis;

  private int missedInARow;
  private boolean lacksAList;
  private boolean latenessExcused;
  private boolean hasRead;
  private boolean hasCovered;
  private boolean askedHere;

  /** {@code process} must differ between all nodes, and between the processes of one. */
  Sweeps(
      Area area,
      String process,
      Clock clock,
      LongSupplier lagMillis,
      LongSupplier nanoTime,
      BooleanSupplier underLoad) {
    this.nanoTime = nanoTime;
    this.underLoad = underLoad;
    this.clock = clock;
    this.lagMillis = lagMillis;
    origin = process + " " + area.copy();
    partitions = area.partitions().size();
    known = AreaReading.none(area.copy());
    askedAt = nanoTime.getAsLong();
    answeredAt = askedAt - BRIEF_FAULT_NANOS;
    coveredAt = askedAt;
    atLastReadBack = known;
  }

  /** Notes that it is this node's turn from now on. */
  void begin() {
    sweptAt = nanoTime.getAsLong();
    confirm(sweptAt);
  }

  /** Notes that all that the copy showed at this time has now been read. */
  void covered(long nanos) {
    coveredAt = nanos - coveredAt > 0 ? nanos : coveredAt;
    hasCovered = true;
  }

  /** Notes that the commits which were new at this time are read back, so earlier time stands. */
  void confirm(long nanos) {
    atLastReadBack = known;
    long since = TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong() - nanos);
    unconfirmedMillis = Math.min(unconfirmedMillis, since);
  }

  /**
   * Withdraws the time since new commits were last read back, because the commits of that time are
   * read late or never. Several nodes that read the area at once withdraw that time only once.
   */
  void withdraw() {
    long total = atLastReadBack.withdrawnMillis() + unconfirmedMillis;
    add(Map.of(Count.WITHDRAWN_MILLIS, Math.max(0, total - known.withdrawnMillis())));
    confirm(nanoTime.getAsLong());
  }

  /**
   * Notes that the copy has shown more commits at once than are read back. Sweeps went on while
   * that backlog grew, so no gap between them shows for how long its commits went unread.
   *
   * @return takes the longest time that the load can have needed for it, once that is known. That
   *     is more than the reader has waited, if the copy had been falling behind for longer
   */
  LongConsumer passedOverABacklog() {
    long waited = unconfirmedMillis;
    learn(AreaReading.unreadFor(known.copy(), waited));
    withdraw();
    return millis -> {
      long more = Math.max(0, Math.min(millis - waited, known.readBackMillis()));
      learn(AreaReading.unreadFor(known.copy(), waited + more));
      add(Map.of(Count.WITHDRAWN_MILLIS, more));
    };
  }

  /** Notes that it is another node's turn, which counts the time itself. */
  void giveWay(boolean itIsBehind) {
    askedAt = nanoTime.getAsLong();
    missedInARow = itIsBehind ? 1 : 0;
    lacksAList = false;
  }

  /** Whether the last step passed commits over. */
  boolean isBehind() {
    return missedInARow > 0;
  }

  /**
   * Whether every partition has just answered. A copy that gives no answers gives no wrong ones.
   */
  boolean isAnswered() {
    return nanoTime.getAsLong() - answeredAt < BRIEF_FAULT_NANOS / 2;
  }

  /** Notes that a partition has answered, and that this many of its rows were judged. */
  void read(int partition, int rows) {
    hasRead = true;
    answered.set(partition);
    if (answered.cardinality() < partitions) {
      add(Map.of(Count.CHECKED, (long) rows));
      return;
    }
    answered.clear();
    answeredAt = nanoTime.getAsLong();
    add(
        Map.of(
            Count.CHECKED, (long) rows, Count.SWEEPS, 1L, Count.LOADED_MILLIS, takeLoadedMillis()));
  }

  /** Is called many times a second while this node asks, whether or not the copy answers. */
  void asked() {
    long now = nanoTime.getAsLong();
    boolean loaded = underLoad.getAsBoolean();
    boolean keptUp = loaded && readsNewCommits() && now - askedAt < BRIEF_FAULT_NANOS;
    long millis = TimeUnit.NANOSECONDS.toMillis(now - askedAt);
    askedAt += TimeUnit.MILLISECONDS.toNanos(millis);
    askedHere = true;
    sweptAt = loaded ? sweptAt : now;
    unconfirmedMillis += keptUp ? millis : 0;
    add(Map.of(Count.KEPT_UP_MILLIS, keptUp ? millis : 0));
  }

  void notJudged() {
    add(Map.of(Count.NOT_JUDGED, 1L));
  }

  /** Counts a change of a balance, so that one that is never judged shows in the report. */
  BalanceChange.Serial changed() {
    add(Map.of(Count.CHANGES, 1L));
    return new BalanceChange.Serial(origin, ++changes);
  }

  /** While another node may yet do better, a late step is not held against the load. */
  void excuseLateness(boolean excused) {
    latenessExcused = excused;
  }

  void late() {
    add(Map.of(Count.LATE_STEPS, latenessExcused ? 0L : 1L));
  }

  /**
   * Takes a step through history, in which the load may have made the reader pass commits over. One
   * such step is usual when a reader takes over, or a copy catches up.
   */
  void stepped(boolean missed) {
    missedInARow = missed ? missedInARow + 1 : 0;
    if (missedInARow > 1) {
      add(Map.of(Count.MISSED_STEPS, 1L));
    }
  }

  /** Notes whether the copy serves reads, and yet is late to list its new commits. */
  void lacksAList(boolean now) {
    if (now && !lacksAList) {
      withdraw();
    }
    lacksAList = now;
  }

  private boolean readsNewCommits() {
    return !isBehind() && !lacksAList;
  }

  void learn(AreaReading other) {
    known = known.merge(other);
    mostReadBackMillis = Math.max(mostReadBackMillis, known.readBackMillis());
  }

  /** Whether a load of this length may have been ended, so that no time can be made up any more. */
  boolean mayHaveEnded(Duration load) {
    return mostReadBackMillis >= load.toMillis() || known.owesABacklog();
  }

  ReadPositions positions() {
    return Objects.requireNonNullElse(known.positions(), ReadPositions.NONE);
  }

  void learn(ReadPositions positions) {
    learn(AreaReading.readAt(known.copy(), positions));
  }

  /** Notes that a pass needs the backlog after this position to be read back. */
  void oweABacklog(long after) {
    if (!known.owesABacklog()) {
      learn(positions().due(after));
      add(Map.of(Count.BACKLOGS, 1L));
    }
  }

  /** Notes that the steps have reached the newest commits, and so the end of any backlog. */
  void caughtUp() {
    if (!positions().hasAGapThatIsDue()) {
      endTheBacklog();
    }
  }

  /** Notes that commits are left for later. Further load can make up for those of a backlog. */
  void postponed() {
    if (known.owesABacklog() && underLoad.getAsBoolean()) {
      withdraw();
      endTheBacklog();
    }
  }

  /** Notes that commits may never be read back. */
  void skipped() {
    postponed();
    if (known.owesABacklog()) {
      add(Map.of(Count.BACKLOGS, AreaReading.ABANDONED - known.backlogs()));
    }
  }

  private void endTheBacklog() {
    if (known.owesABacklog() && known.backlogs() != AreaReading.ABANDONED) {
      add(Map.of(Count.BACKLOGS, 1L));
    }
  }

  AreaReading known() {
    return known;
  }

  boolean wasAskedHere() {
    return askedHere;
  }

  /** Whether any partition has answered this node since this was last asked. */
  boolean takeHasRead() {
    boolean had = hasRead;
    hasRead = false;
    return had;
  }

  private void add(Map<Count, Long> more) {
    long now = clock.millis();
    boolean swept = more.containsKey(Count.SWEEPS) && hasCovered && readsNewCommits() && now > 0;
    long covered = now - TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong() - coveredAt);
    learn(
        new AreaReading(
            known.copy(),
            swept
                ? List.of(new AreaReading.Stretch(now + lagMillis.getAsLong(), covered, 0))
                : List.of(),
            0,
            // It moves even if an earlier reader's clock was ahead, as the leader's sign of life.
            now < known.askedAt() ? known.askedAt() + 1 : now,
            known.sweeps() + more.getOrDefault(Count.SWEEPS, 0L),
            known.checked() + more.getOrDefault(Count.CHECKED, 0L),
            known.notJudged() + more.getOrDefault(Count.NOT_JUDGED, 0L),
            known.changes() + more.getOrDefault(Count.CHANGES, 0L),
            known.lateSteps() + more.getOrDefault(Count.LATE_STEPS, 0L),
            known.loadedMillis() + more.getOrDefault(Count.LOADED_MILLIS, 0L),
            known.missedSteps() + more.getOrDefault(Count.MISSED_STEPS, 0L),
            known.keptUpMillis() + more.getOrDefault(Count.KEPT_UP_MILLIS, 0L),
            known.withdrawnMillis() + more.getOrDefault(Count.WITHDRAWN_MILLIS, 0L),
            null,
            known.backlogs() + more.getOrDefault(Count.BACKLOGS, 0L)));
  }

  /** A sweep counts for the time since the last one, but for no more than a brief fault lasts. */
  private long takeLoadedMillis() {
    long since = nanoTime.getAsLong() - sweptAt;
    sweptAt += since;
    return underLoad.getAsBoolean()
        ? TimeUnit.NANOSECONDS.toMillis(Math.min(since, BRIEF_FAULT_NANOS))
        : 0;
  }
}
