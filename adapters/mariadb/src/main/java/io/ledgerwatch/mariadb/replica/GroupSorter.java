package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.mariadb.binlog.Gtid;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Holds a group's commits back until those before them have come. One thread uses it. */
final class GroupSorter<T> {
  /** How long the last commits of a block may be logged after the first of the next. */
  private static final int BLOCK_PATIENCE_COMMITS = 500;

  private static final long BLOCK_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A longer time between two calls may have been a pause of this process. */
  private static final long LONGEST_STEP_NANOS = Duration.ofSeconds(1).toNanos();

  private final GroupNumbers numbers;
  private final LongSupplier nanoTime;
  private final NavigableMap<Long, T> held = new TreeMap<>();

  /** The number that was released last, or -1. */
  private long last = -1;

  private boolean waits = true;
  private long waitedNanos;
  private long lookedAt;

  GroupSorter(GroupNumbers numbers, LongSupplier nanoTime) {
    this.numbers = numbers;
    this.nanoTime = nanoTime;
  }

  void hold(long number, T commit) {
    lookedAt = held.isEmpty() ? nanoTime.getAsLong() : lookedAt;
    last = waits ? last : -1;
    waits = true;
    held.put(number, commit);
  }

  /** No commit is still to come that belongs before any of those that are held. */
  void stopWaiting() {
    waits = false;
  }

  void clear() {
    held.clear();
    last = -1;
  }

  int size() {
    return held.size();
  }

  /** Releases the commit that follows these, if it has come. */
  Optional<T> next(GtidSet released) {
    if (held.isEmpty()) {
      return Optional.empty();
    }
    long now = nanoTime.getAsLong();
    waitedNanos += Math.min(now - lookedAt, LONGEST_STEP_NANOS);
    lookedAt = now;
    long lowest = held.firstKey();
    long from =
        last >= 0
            ? last
            : Objects.requireNonNullElse(released.intervals(numbers.origin()).floorKey(lowest), 1L);
    long due = released.firstLacking(new Gtid(numbers.origin(), from));
    if (waits && !held.containsKey(due) && !blockHasEnded(due)) {
      return Optional.empty();
    }
    last = held.containsKey(due) ? due : lowest;
    waitedNanos = 0;
    return Optional.ofNullable(held.remove(last));
  }

  private boolean blockHasEnded(long due) {
    boolean mayBeAhead = held.firstKey() > due && held.lastKey() - due < numbers.reach();
    return !mayBeAhead
        && (held.size() >= BLOCK_PATIENCE_COMMITS || waitedNanos >= BLOCK_PATIENCE_NANOS);
  }
}
