package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.workload.OperationKind;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * How many operations of each kind have been verified, in a run that draws several kinds. Commits
 * in a stretch of history that no copy had whole may be left out.
 *
 * @param through the heartbeat up to which they are counted
 * @param committed by the {@link OperationKind#plural} of each kind
 * @param least how many of each kind must be among so many commits
 */
public record OperationCounts(long through, Map<String, Long> committed, Map<String, Long> least)
    implements Part<OperationCounts> {
  public static final OperationCounts NONE = new OperationCounts(0, Map.of(), Map.of());

  /** A kind's share of the commits may be so many times less than its share of the draws. */
  private static final int MOST_STARVED = 50;

  private static final Comparator<OperationCounts> LATER =
      Comparator.comparingLong(OperationCounts::through).thenComparing(OperationCounts::toString);

  /**
   * These, and the commits of the next stretch.
   *
   * @param shares of each kind among the operations that are drawn
   */
  public OperationCounts plus(
      long end, Map<OperationKind, Double> shares, ToLongFunction<OperationKind> more) {
    Map<String, Long> counts = new TreeMap<>();
    shares
        .keySet()
        .forEach(
            kind ->
                counts.put(
                    kind.plural(),
                    committed.getOrDefault(kind.plural(), 0L) + more.applyAsLong(kind)));
    long all = counts.values().stream().mapToLong(count -> count).sum();
    Map<String, Long> owed = new TreeMap<>();
    shares.forEach(
        (kind, share) -> owed.put(kind.plural(), 1 + (long) (share * all / MOST_STARVED)));
    return new OperationCounts(end, counts, owed);
  }

  /** See {@link Duty#OPERATIONS}. */
  List<Reason> undone(String kind) {
    long count = committed.getOrDefault(kind, 0L);
    long owed = least.getOrDefault(kind, 1L);
    return count >= owed
        ? List.of()
        : List.of(
            new Reason(
                ReasonCode.TOO_LITTLE_LOAD,
                String.format(
                    Locale.ROOT,
                    "Only %,d %s committed, and a pass needs %,d. A longer run, more accounts or more money in each may help, unless the store refuses them all.",
                    count,
                    kind,
                    owed)));
  }

  @Override
  public OperationCounts merge(OperationCounts other) {
    return LATER.compare(this, other) >= 0 ? this : other;
  }
}
