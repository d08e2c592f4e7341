package io.ledgerwatch.harness.facts;

import io.ledgerwatch.api.LongForks;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import java.util.List;
import java.util.Locale;

/**
 * What the search for {@link LongForks} has seen so far.
 *
 * @param snapshots how many that need not be a prefix of their history were held against it
 * @param forks how many of those had a commit, and lacked an earlier one
 * @param example the first, in words
 */
public record SeenForks(long snapshots, long forks, String example) implements Part<SeenForks> {
  public static final SeenForks NONE = new SeenForks(0, 0, "");

  /** Each leader counts on from what it knows, so the higher count is a lower bound. */
  @Override
  public SeenForks merge(SeenForks other) {
    return new SeenForks(
        Math.max(snapshots, other.snapshots),
        Math.max(forks, other.forks),
        example.compareTo(other.example) < 0 ? other.example : example);
  }

  /** See {@link Duty#ONE_ORDER}. */
  List<Reason> undone() {
    return snapshots > 0
        ? List.of()
        : List.of(
            new Reason(
                ReasonCode.CLOSING_INCOMPLETE,
                "The plan asks for one order, and no snapshot could be held against the history under load."));
  }

  List<String> warnings() {
    return forks == 0
        ? List.of()
        : List.of(
            String.format(
                Locale.ROOT,
                "Long fork: in %,d of %,d snapshots a member showed commits in another order than the other members replay them. %s",
                forks,
                snapshots,
                example));
  }
}
