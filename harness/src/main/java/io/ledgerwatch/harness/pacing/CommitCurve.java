package io.ledgerwatch.harness.pacing;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A count of transfers at each recent moment. */
final class CommitCurve {
  /** The seconds in which the highest rate is forgotten by a factor of e. */
  private static final double MEMORY_SECONDS = 60;

  private final NavigableMap<Long, Long> counts = new TreeMap<>();
  private final long keptNanos;
  private double highest;

  CommitCurve(Duration kept) {
    keptNanos = kept.toNanos();
  }

  void add(long now, long committed) {
    double passed = counts.isEmpty() ? 0 : (now - counts.lastKey()) / 1e9;
    counts.put(now, committed);
    highest =
        Math.max(perSecond(Duration.ofSeconds(1)), highest * Math.exp(-passed / MEMORY_SECONDS));
    counts.headMap(now - keptNanos).clear();
  }

  /** Takes a rate from before the count began for the highest of late. */
  void presume(double perSecond) {
    highest = perSecond;
  }

  /** Whether the count had begun by then. */
  boolean knows(long nanos) {
    return counts.firstKey() < nanos;
  }

  /** The highest rate of late. */
  double highestPerSecond() {
    return highest;
  }

  long at(long nanos) {
    Map.Entry<Long, Long> before = counts.floorEntry(nanos);
    return (before == null ? counts.firstEntry() : before).getValue();
  }

  /** The mean rate over the latest stretch of time. */
  double perSecond(Duration latest) {
    long to = counts.lastKey();
    Long before = counts.floorKey(to - latest.toNanos());
    long from = before == null ? to - latest.toNanos() : before;
    return (at(to) - at(from)) * 1e9 / (to - from);
  }
}
