package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import java.util.List;

/** A follower that has gone on beyond a committed transfer must have it, as a member does. */
final class VanishedRule {
  private VanishedRule() {}

  static List<Anomaly> anomalies(Exhibit.Vanished gone) {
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
}
