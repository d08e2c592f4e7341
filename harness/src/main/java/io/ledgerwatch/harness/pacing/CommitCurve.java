package io.ledgerwatch.harness.pacing;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A count of transfers at each recent moment. */
final class CommitCurve {

  private final NavigableMap<Long, Long> counts = new TreeMap<>();
  private final long keptNanos;

  CommitCurve(Duration kept) {
    keptNanos = kept.toNanos();
  }

  void add(long now, long committed) {
    counts.put(now, committed);
    counts.headMap(now - keptNanos).clear();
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
