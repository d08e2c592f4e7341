package io.ledgerwatch.harness.time;

import java.util.ArrayList;
import java.util.List;

/**
 * A time in which nothing need have happened.
 *
 * @param waitMillis the part of it that slow answers on both sides explain
 */
record Gap(long from, long to, long waitMillis) {
  long millis() {
    return to - from;
  }

  /** Whether a moment lies inside, and so far from the start that it would part two gaps. */
  boolean isCutBy(long moment) {
    return from + Spans.LEAST_GAP_MILLIS <= moment && moment < to;
  }

  boolean overlaps(long start, long end) {
    return start < to && from < end;
  }

  /** The part between two moments. Its length is negative if there is none. */
  Gap within(long earliest, long latest) {
    return new Gap(Math.max(from, earliest), Math.min(to, latest), waitMillis);
  }

  /** The parts of some gaps that lie within this one, and are at least so long. */
  List<Gap> parts(List<Gap> others, long leastMillis) {
    return others.stream()
        .map(other -> other.within(from, to))
        .filter(part -> part.millis() >= leastMillis)
        .toList();
  }

  /** Of two that overlap, since the commit between them was slow, the longer stays whole. */
  static List<Gap> apart(List<Gap> inOrder) {
    List<Gap> apart = new ArrayList<>();
    for (Gap gap : inOrder) {
      Gap next = gap;
      while (!apart.isEmpty() && apart.get(apart.size() - 1).to > next.from) {
        Gap last = apart.remove(apart.size() - 1);
        if (last.millis() >= next.millis()) {
          next = next.within(last.to, next.to);
          apart.add(last);
        } else {
          keep(last.within(last.from, next.from), apart);
        }
      }
      keep(next, apart);
    }
    return apart;
  }

  private static void keep(Gap gap, List<Gap> kept) {
    if (gap.millis() >= Spans.LEAST_GAP_MILLIS) {
      kept.add(gap);
    }
  }
}
