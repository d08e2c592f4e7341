package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A history that is kept beside the rows can lose a commit that the rows keep. Each account of that
 * transfer then seems to have changed with no commit, though its balance is right.
 */
public final class UnlistedRule {
  private UnlistedRule() {}

  /** Whether a stored row changed with no commit, and by just this transfer's leg. */
  public static boolean explains(Judge judge, Transfer transfer, RowExhibit row) {
    return explains(judge.setting(), transfer, row);
  }

  /** The cause of an entry, as an unlisted commit if its rows show one. */
  static Optional<Anomaly> of(Setting setting, Event cause, Anomaly damage) {
    return cause.filings().stream()
        .filter(filing -> filing.exhibit() instanceof RowExhibit)
        .map(filing -> (RowExhibit) filing.exhibit())
        .filter(row -> row.unlisted() != null && explains(setting, row.unlisted(), row))
        .map(row -> Objects.requireNonNull(row.unlisted()))
        .findFirst()
        .map(
            transfer ->
                new Anomaly(
                    Kind.UNLISTED_COMMIT,
                    damage.copies(),
                    damage.examined(),
                    Anomaly.Blame.UNPROVEN,
                    null,
                    damage.goodThrough(),
                    damage.seenAt(cause.exhibit()),
                    List.of(transfer),
                    List.of(),
                    null,
                    "Its receipt is in its slot, and its accounts moved as it says, so it is the history that has lost it."));
  }

  private static boolean explains(Setting setting, Transfer transfer, RowExhibit row) {
    long leg = transfer.move(row.key());
    return RowRule.anomalies(setting, row).stream()
        .filter(Anomaly::isDamageAtRest)
        .flatMap(anomaly -> anomaly.accounts().stream())
        .anyMatch(account -> movedBy(account, row.copy(), leg));
  }

  private static boolean movedBy(Finding.Account account, String copy, long leg) {
    return account.expected() != null
        && Long.toString(account.expected() + leg).equals(account.actual().get(copy));
  }
}
