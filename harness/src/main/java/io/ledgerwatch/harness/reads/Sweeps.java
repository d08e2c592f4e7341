package io.ledgerwatch.harness.reads;

import java.time.Clock;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Adds one node's reads of an area to what it has heard of the others'. */
final class Sweeps {
  /** A sweep counts for the time since the last one, but for no more than a brief fault lasts. */
  private static final long MOST_NANOS_FOR_A_SWEEP = TimeUnit.SECONDS.toNanos(1);

  private final Clock clock;
  private final LongSupplier nanoTime;
  private final BooleanSupplier underLoad;
  private final int partitions;

  /** The partitions that have answered in the sweep under way. */
  private final BitSet answered = new BitSet();

  private AreaReading known;
  private long sweptAt;
  private boolean hasRead;
  private boolean askedHere;

  Sweeps(Area area, Clock clock, LongSupplier nanoTime, BooleanSupplier underLoad) {
    this.nanoTime = nanoTime;
    this.underLoad = underLoad;
    this.clock = clock;
    partitions = area.partitions().size();
    known = AreaReading.none(area.copy());
  }

  /** Notes that it is this node's turn from now on. */
  void begin() {
    sweptAt = nanoTime.getAsLong();
  }

  /** Notes that a partition has answered, and that this many of its rows were judged. */
  void read(int partition, int rows) {
    hasRead = true;
    answered.set(partition);
    boolean whole = answered.cardinality() == partitions;
    if (whole) {
      answered.clear();
    }
    add(whole, rows, 0, 0, 0);
  }

  void asked() {
    askedHere = true;
    sweptAt = underLoad.getAsBoolean() ? sweptAt : nanoTime.getAsLong();
    add(false, 0, 0, 0, 0);
  }

  void notJudged() {
    add(false, 0, 1, 0, 0);
  }

  void changed() {
    add(false, 0, 0, 1, 0);
  }

  void late() {
    add(false, 0, 0, 0, 1);
  }

  void learn(AreaReading other) {
    known = known.merge(other);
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

  private void add(boolean sweep, int rows, int notJudged, int changes, int lateSteps) {
    long now = clock.millis();
    learn(
        new AreaReading(
            known.copy(),
            sweep && now > 0 ? List.of(new AreaReading.Stretch(now, now, 0)) : List.of(),
            0,
            // It moves even if an earlier reader's clock was ahead, as the leader's sign of life.
            now < known.askedAt() ? known.askedAt() + 1 : now,
            known.sweeps() + (sweep ? 1 : 0),
            known.checked() + rows,
            known.notJudged() + notJudged,
            known.changes() + changes,
            known.lateSteps() + lateSteps,
            known.loadedMillis() + (sweep ? takeLoadedMillis() : 0)));
  }

  private long takeLoadedMillis() {
    long since = nanoTime.getAsLong() - sweptAt;
    sweptAt += since;
    return underLoad.getAsBoolean()
        ? TimeUnit.NANOSECONDS.toMillis(Math.min(since, MOST_NANOS_FOR_A_SWEEP))
        : 0;
  }
}
