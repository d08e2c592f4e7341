package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** For each follower that counts its {@link io.ledgerwatch.api.Drops}, what that count has been. */
public record DropCounts(Map<String, Seen> copies, Map<String, Refusal> refusals)
    implements Part<DropCounts> {
  public static final DropCounts NONE = new DropCounts(Map.of());

  public DropCounts(Map<String, Seen> copies) {
    this(copies, Map.of());
  }

  /** Why a follower gave no count yet, when it had gone past a position of the members. */
  public record Refusal(long position, String why) {
    private static final Comparator<Refusal> LATER =
        Comparator.comparingLong(Refusal::position).thenComparing(Refusal::why);
  }

  /**
   * One follower's count.
   *
   * @param lowest what it has been at the least, so that anything more came during the run
   * @param transfers it had not risen once the follower had gone past so many
   * @param position the members' position of those
   */
  public record Seen(long lowest, long transfers, long position) {
    public static final Seen NOT_YET = new Seen(Long.MAX_VALUE, -1, 0);

    Seen merge(Seen other) {
      return new Seen(
          Math.min(lowest, other.lowest),
          Math.max(transfers, other.transfers),
          Math.max(position, other.position));
    }
  }

  @Override
  public DropCounts merge(DropCounts other) {
    Map<String, Seen> both = new TreeMap<>(copies);
    other.copies.forEach((copy, seen) -> both.merge(copy, seen, Seen::merge));
    Map<String, Refusal> latest = new TreeMap<>(refusals);
    other.refusals.forEach(
        (copy, its) -> latest.merge(copy, its, BinaryOperator.maxBy(Refusal.LATER)));
    return new DropCounts(both, latest);
  }

  /** See {@link Duty#DROPS}. */
  List<Reason> undone(String copy, Facts facts) {
    Progress progress = facts.progress();
    long verified = progress == null ? 0 : progress.join().transfers();
    Seen seen = copies.getOrDefault(copy, Seen.NOT_YET);
    Refusal refusal = refusals.get(copy);
    String words =
        refusal != null && refusal.position > seen.position
            ? " cannot be vouched for: " + refusal.why + "."
            : " has not said whether it left out any of the last changes.";
    return seen.transfers >= verified
        ? List.of()
        : List.of(new Reason(ReasonCode.CLOSING_INCOMPLETE, copy + words));
  }
}
