package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.harness.facts.Part;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each copy's history held when a reader first listed it, from one heartbeat to the next. The
 * audit may list it much later, and a copy that has mended its past by then must not look sound.
 *
 * @param verified the window through which they are no longer needed
 * @param stretches in the order of their heartbeats
 */
public record FirstLists(long verified, List<Listing> stretches) implements Part<FirstLists> {
  public static final FirstLists NONE = new FirstLists(0, List.of());

  /** Minutes of four copies. The load pauses before the audit falls that far behind. */
  private static final int MAX_STRETCHES = 4096;

  private static final int HEARTBEATS_IN_A_SLICE = 16;
  private static final Comparator<Listing> IN_ORDER =
      Comparator.<Listing>comparingLong(one -> one.end.ordinal())
          .thenComparing(Listing::copy)
          .thenComparing(Listing::toString);

  /**
   * The changes above one position of a copy, through that of a heartbeat.
   *
   * @param receipts the fingerprint of {@link PieceTally#transfers}
   * @param balances that of {@link PieceTally#rows}; null if not all accounts were listed
   * @param torn whether a commit did not match its receipt, which a later write can hide from both
   */
  public record Listing(
      String copy,
      long after,
      long through,
      Heartbeat end,
      long receipts,
      @Nullable Long balances,
      boolean torn) {
    private Listing and(Listing next) {
      Long both = balances == null || next.balances == null ? null : balances + next.balances;
      return new Listing(
          copy, after, next.through, next.end, receipts + next.receipts, both, torn || next.torn);
    }

    private boolean differsFrom(PieceTally tally) {
      return torn
          || receipts != tally.transfers().fingerprint()
          || (balances != null && balances != tally.rows().fingerprint());
    }
  }

  /** Whether a reader has listed the same stretch as the audit, and was given other changes. */
  public boolean contradict(
      String copy, long after, long through, Heartbeat end, PieceTally tally) {
    // The audit ends no window at a heartbeat that was not acknowledged, so one may span several.
    Set<Listing> begun =
        new HashSet<>(Set.of(new Listing(copy, after, after, Heartbeat.NONE, 0, 0L, false)));
    stretches.stream()
        .filter(one -> one.after >= after && one.through <= through && one.copy.equals(copy))
        .forEachOrdered(
            next ->
                begun.addAll(
                    begun.stream()
                        .filter(one -> one.through == next.after)
                        .map(one -> one.and(next))
                        .toList()));
    return begun.stream()
        .anyMatch(one -> one.through == through && one.end.equals(end) && one.differsFrom(tally));
  }

  @Override
  public FirstLists merge(FirstLists other) {
    long further = Math.max(verified, other.verified);
    return new FirstLists(
        further,
        Stream.concat(stretches.stream(), other.stretches.stream())
            .filter(one -> one.end.ordinal() > further)
            .distinct()
            .sorted(IN_ORDER)
            .limit(MAX_STRETCHES)
            .toList());
  }

  @Override
  public List<FirstLists> slices() {
    Map<Long, List<Listing>> some =
        stretches.stream()
            .collect(
                Collectors.groupingBy(
                    one -> one.end.ordinal() / HEARTBEATS_IN_A_SLICE,
                    TreeMap::new,
                    Collectors.toList()));
    return Stream.concat(
            Stream.of(new FirstLists(verified, List.of())),
            some.values().stream().map(its -> new FirstLists(0, its)))
        .toList();
  }

  @Override
  public boolean canWait() {
    return true;
  }
}
