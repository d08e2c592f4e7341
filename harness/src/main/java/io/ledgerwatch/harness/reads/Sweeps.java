package io.ledgerwatch.harness.reads;

import java.time.Clock;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Adds one node's reads of an area to what it has heard of the others'. */
final class Sweeps {
  private final Clock wallClock;
  private final int partitions;

  /** The partitions that have answered in the sweep under way. */
  private final BitSet answered = new BitSet();

  private AreaReading known;
  private boolean hasRead;
  private boolean askedHere;

  Sweeps(Area area, Clock wallClock) {
    this.wallClock = wallClock;
    partitions = area.partitions().size();
    known = AreaReading.none(area.copy());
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

  /** Only a node that has read an area speaks for it, so that each has little to tell. */
  Optional<AreaReading> ifAskedHere() {
    return askedHere ? Optional.of(known) : Optional.empty();
  }

  /** Whether any partition has answered this node since this was last asked. */
  boolean takeHasRead() {
    boolean had = hasRead;
    hasRead = false;
    return had;
  }

  private void add(boolean sweep, int rows, int notJudged, int changes, int lateSteps) {
    long now = wallClock.millis();
    learn(
        new AreaReading(
            known.copy(),
            sweep ? List.of(new AreaReading.Stretch(now, now)) : List.of(),
            0,
            now,
            known.sweeps() + (sweep ? 1 : 0),
            known.checked() + rows,
            known.notJudged() + notJudged,
            known.changes() + changes,
            known.lateSteps() + lateSteps));
  }
}
