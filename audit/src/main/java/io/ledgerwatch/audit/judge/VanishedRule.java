package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.VanishedExhibit;
import java.util.List;
import java.util.Map;

/** A follower that has gone on beyond a committed transfer must have it, as a member does. */
final class VanishedRule {
  private VanishedRule() {}

  static List<Anomaly> anomalies(VanishedExhibit gone) {
    Transfer first = gone.first();
    if (first.outcome() != Outcome.COMMITTED
        || gone.reached() > first.sequence()
        || gone.witnessReached() <= first.sequence()
        || gone.passed() < gone.through()) {
      return List.of();
    }
    List<String> copies = List.of(gone.copy());
    return List.of(
        new Anomaly(
            Kind.MISSING_COMMIT,
            copies,
            copies,
            Anomaly.Blame.UNPROVEN,
            gone.isTheFirst() ? Long.valueOf(gone.through()) : null,
            // Slots do not show what else it lost before that transfer, such as the opening.
            0,
            gone.through(),
            List.of(first),
            List.of(),
            null,
            "It was first found wrong at version %d, and has lost commits from before that, as after a restore from a backup. The earliest that it is seen to lack is still on %s."
                .formatted(gone.wrongAt(), gone.witness())));
  }

  /**
   * The search of a window may come upon the same skip later, and then says more of it. So does the
   * look at a member that went back. Rewrites a list of anomalies with their filings. Its order
   * makes no difference.
   */
  static void apply(List<Map.Entry<Anomaly, Filing>> all) {
    List<Anomaly> skips =
        all.stream()
            .filter(
                entry ->
                    entry.getValue().exhibit() instanceof PlacementExhibit
                        || MemberRollbackRule.isLapse(entry))
            .map(Map.Entry::getKey)
            .toList();
    all.removeIf(
        entry ->
            entry.getValue().exhibit() instanceof VanishedExhibit gone
                && skips.stream()
                    .anyMatch(skip -> skip.mayBeOn(gone.copy()) && skip.badAt() <= gone.through()));
  }
}
