package io.ledgerwatch.harness.pacing;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.harness.reads.AreaReading;
import io.ledgerwatch.harness.reads.Reading;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Notices when no node asks some part of the store for single rows, so that a brief wrong read
 * there would be missed. Each question changes that area's record, whether or not it is answered.
 */
final class ReaderWatch {
  private final long patienceNanos;
  private List<AreaReading> areas = List.of();
  private long[] changedAt = {};
  private long seenAt;

  /** A fleet's readers tell the leader through relays, and its last resorts wait five seconds. */
  ReaderWatch(boolean fleet) {
    patienceNanos = Duration.ofSeconds(fleet ? 15 : 5).toNanos();
  }

  void see(long now, Reading reading) {
    List<AreaReading> before = areas;
    areas = reading.areas();
    changedAt = Arrays.copyOf(changedAt, areas.size());
    seenAt = now;
    for (int i = 0; i < areas.size(); i++) {
      if (i >= before.size() || !areas.get(i).equals(before.get(i))) {
        changedAt[i] = now;
      }
    }
  }

  /** Why the load must pause until a reader is back. */
  Optional<Reason> hindrance() {
    return IntStream.range(0, areas.size())
        .filter(i -> seenAt - changedAt[i] > patienceNanos)
        .mapToObj(
            i -> "No node reads the single rows of a partition of " + areas.get(i).copy() + ".")
        .map(text -> new Reason(ReasonCode.TOO_LITTLE_READING, text))
        .findFirst();
  }
}
