package io.ledgerwatch.harness.check;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long a reading takes if its copy is there: the time in which some call was open that was then
 * answered. It leaves out refused calls, and the waits after them.
 */
final class ServedTime {
  private record Stretch(long from, long to) {}

  /** They do not overlap, and the latest is on top. */
  private final Deque<Stretch> stretches = new ArrayDeque<>();

  void answered(long askedAt, long now) {
    long from = askedAt;
    while (!stretches.isEmpty() && stretches.element().to - from >= 0) {
      long earlier = stretches.pop().from;
      from = earlier - from < 0 ? earlier : from;
    }
    stretches.push(new Stretch(from, now));
  }

  long nanos() {
    return stretches.stream().mapToLong(one -> one.to - one.from).sum();
  }
}
