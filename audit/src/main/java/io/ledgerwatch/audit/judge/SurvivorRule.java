package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.SurvivorExhibit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Balances that do not follow from the receipts which survived a loss show that more is lost than
 * the slots tell. They are no finding by themselves, and yield to any other cause of wrong rows.
 */
final class SurvivorRule {
  private static final String REMARK =
      "The balances that survived do not follow from the receipts that did, so the loss may begin earlier.";

  private SurvivorRule() {}

  /** One with no bounds, which {@link #apply} gives those of the loss. */
  static List<Anomaly> anomalies(SurvivorExhibit survivor) {
    return survivor.weight() == survivor.expected()
        ? List.of()
        : List.of(
            Anomaly.between(
                Kind.LOST_HISTORY,
                survivor.copy(),
                0,
                Finding.UNBOUNDED,
                survivor.balances().stream()
                    .map(row -> CopyStateRule.account(survivor.copy(), row))
                    .toList(),
                REMARK));
  }

  /** Rewrites a list of anomalies with their filings. Its order makes no difference. */
  static void apply(List<Map.Entry<Anomaly, Filing>> all) {
    List<Map.Entry<Anomaly, Filing>> survivors =
        all.stream().filter(one -> one.getValue().exhibit() instanceof SurvivorExhibit).toList();
    all.removeAll(survivors);
    for (Map.Entry<Anomaly, Filing> entry : List.copyOf(all)) {
      Anomaly loss = entry.getKey();
      if (loss.kind() != Kind.LOST_HISTORY
          || all.stream().anyMatch(other -> mayExplainThem(other, loss))) {
        continue;
      }
      List<Map.Entry<Anomaly, Filing>> torn =
          survivors.stream()
              .filter(one -> one.getKey().copies().stream().anyMatch(loss::mayBeOn))
              .toList();
      if (!torn.stream().allMatch(one -> comesOfSkips(one.getKey(), all))) {
        all.remove(entry);
        Stream.concat(Stream.of(entry), torn.stream())
            .forEach(one -> all.add(Map.entry(widened(loss, torn, one.getKey()), one.getValue())));
      }
    }
  }

  private static boolean mayExplainThem(Map.Entry<Anomaly, Filing> entry, Anomaly loss) {
    Anomaly other = entry.getKey();
    Exhibit exhibit = entry.getValue().exhibit();
    return exhibit instanceof StepExhibit step
        ? step.grain() == StepExhibit.Grain.POSITION
        : exhibit instanceof BranchExhibit
            || (other.badAt() <= loss.goodThrough()
                && other.kind() != Kind.UNDONE_COMMIT
                && other.kind() != Kind.WRONG_READ);
  }

  /** Whether each wrong account is of a transfer on which the copies' histories differ. */
  private static boolean comesOfSkips(Anomaly survivor, List<Map.Entry<Anomaly, Filing>> all) {
    List<Long> skipped =
        all.stream()
            .filter(one -> one.getValue().exhibit() instanceof PlacementExhibit)
            .flatMap(one -> one.getKey().accounts().stream())
            .map(Finding.Account::account)
            .toList();
    return !survivor.accounts().isEmpty()
        && survivor.accounts().stream().map(Finding.Account::account).allMatch(skipped::contains);
  }

  private static Anomaly widened(
      Anomaly loss, List<Map.Entry<Anomaly, Filing>> torn, Anomaly seen) {
    Transfer first =
        torn.stream()
            .flatMap(one -> Stream.ofNullable(((SurvivorExhibit) one.getValue().exhibit()).first()))
            .filter(one -> one.version() <= loss.badAt())
            .min(Comparator.comparingLong(Transfer::version).thenComparing(Transfer::id))
            .orElse(null);
    return new Anomaly(
        Kind.LOST_HISTORY,
        loss.copies(),
        loss.examined(),
        Anomaly.Blame.UNPROVEN,
        first == null ? null : Long.valueOf(first.version()),
        0,
        first == null ? loss.badAt() : first.version(),
        first == null ? loss.transfers() : List.of(first),
        seen.accounts(),
        Objects.requireNonNull(loss.lost()).inexact(),
        REMARK);
  }
}
