package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.TransferId;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The slots of the surviving side, as the audit's fullest count of a loss held them against the
 * log. The list of lost payments is made from them, so it needs no member to answer afterwards.
 *
 * @param fullness that of the count's exhibit
 * @param closed whether the log had closed, so that every transfer was due
 * @param due for each stream, the sequence number below which the slots had to have its transfers
 * @param reached for each stream, what each slot of its ring had reached
 */
public record SurvivingSlots(
    long fullness, boolean closed, SortedMap<Long, Long> due, SortedMap<Long, List<Long>> reached)
    implements Part<SurvivingSlots> {
  public static final SurvivingSlots NONE =
      new SurvivingSlots(-1, false, new TreeMap<>(), new TreeMap<>());

  /** It bounds the size of the fact. A larger table is read again when the list is made. */
  static final int MOST_SLOTS = 1 << 16;

  private static final BinaryOperator<SurvivingSlots> FULLER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(SurvivingSlots::fullness)
              .thenComparing(SurvivingSlots::closed)
              .thenComparingInt(SurvivingSlots::hashCode));

  /** {@link #NONE} if there are too many slots. */
  public static SurvivingSlots of(
      long fullness, boolean closed, Map<Long, Long> due, Map<Long, long[]> rings) {
    if (rings.values().stream().mapToLong(ring -> ring.length).sum() > MOST_SLOTS) {
      return NONE;
    }
    SortedMap<Long, List<Long>> reached = new TreeMap<>();
    rings.forEach((stream, ring) -> reached.put(stream, Arrays.stream(ring).boxed().toList()));
    return new SurvivingSlots(fullness, closed, new TreeMap<>(due), reached);
  }

  /** Whether a transfer was due and is not in its slot. If it had committed, it is lost. */
  public boolean lack(TransferId id) {
    // While the log is open, a stream that is not named may have opened since.
    long dueBelow = due.getOrDefault(id.stream(), closed ? Long.MAX_VALUE : 0);
    List<Long> ring = reached.getOrDefault(id.stream(), List.of(0L));
    return id.sequence() < dueBelow
        && ring.get((int) (id.sequence() % ring.size())) <= id.sequence();
  }

  @Override
  public SurvivingSlots merge(SurvivingSlots other) {
    return FULLER.apply(this, other);
  }
}
