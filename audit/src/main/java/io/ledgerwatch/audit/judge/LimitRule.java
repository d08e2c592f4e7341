package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.LimitExhibit;
import io.ledgerwatch.audit.workload.HoldPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Two holds that share a limit never exist at once. Each placing reads the other hold and finds it
 * absent, so in any serial order the later of two placings is refused. Commits that share a
 * position are judged by what they leave together.
 */
public final class LimitRule {
  private LimitRule() {}

  /**
   * The part of a pair's operations that shows the first breach of its limit.
   *
   * @param existing as it was before the first of those operations
   */
  public record Breach(List<Long> existing, List<Transfer> operations) {
    /** The one at whose position both holds exist. */
    public Transfer last() {
      return operations.get(operations.size() - 1);
    }
  }

  /**
   * Finds the first breach in one pair's operations, which are in the order of their positions.
   *
   * @param existing those of the two that had a row before all of them
   */
  public static Optional<Breach> firstBreach(
      HoldPool holds, List<Long> existing, List<Transfer> operations) {
    List<Long> before = existing;
    int rows = existing.size();
    for (int from = 0, i = 0; i < operations.size(); i++) {
      Transfer one = operations.get(i);
      rows += Long.signum(one.move(holds.of(one)));
      if (i + 1 < operations.size() && operations.get(i + 1).version() == one.version()) {
        continue;
      }
      if (rows > 1) {
        return Optional.of(new Breach(before, List.copyOf(operations.subList(from, i + 1))));
      }
      if (rows == 0) {
        before = List.of();
        from = i + 1;
      }
    }
    return Optional.empty();
  }

  static List<Anomaly> anomalies(HoldPool holds, LimitExhibit limit) {
    List<Long> pair =
        Stream.concat(limit.existing().stream(), limit.operations().stream().map(holds::of))
            .distinct()
            .sorted()
            .toList();
    if (pair.size() != 2
        || !holds.sharesALimit(pair.get(0))
        || holds.partner(pair.get(0)) != pair.get(1)) {
      return List.of();
    }
    String remark =
        "Each of the holds %d and %d was placed by a transaction that found the other absent. That is write skew: snapshot isolation allows it, and serializable transactions do not."
            .formatted(pair.get(0), pair.get(1));
    return firstBreach(holds, limit.existing(), limit.operations()).stream()
        .map(breach -> anomaly(limit, breach, remark))
        .toList();
  }

  private static Anomaly anomaly(LimitExhibit limit, Breach breach, String remark) {
    if (!limit.exact()) {
      return Anomaly.between(
          Kind.BROKEN_LIMIT,
          limit.copies().get(0),
          limit.after(),
          limit.through(),
          List.of(),
          remark);
    }
    List<Transfer> latestFirst = new ArrayList<>(breach.operations());
    Collections.reverse(latestFirst);
    return Anomaly.at(
        Kind.BROKEN_LIMIT,
        limit.copies(),
        limit.copies(),
        Anomaly.Blame.OWN,
        breach.last().version(),
        breach.last().version(),
        latestFirst,
        List.of(),
        remark);
  }
}
