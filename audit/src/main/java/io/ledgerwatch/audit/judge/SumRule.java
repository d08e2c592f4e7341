package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.SumExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The store's own sum of all accounts is the bank's total. A sum names no row and no commit, so it
 * yields to any other entry that can be its cause, and adds nothing to that.
 */
final class SumRule {
  private SumRule() {}

  static List<Anomaly> anomalies(Bank bank, SumExhibit sum) {
    if (sum.isOf(bank)) {
      return List.of();
    }

    List<String> copies = Stream.ofNullable(sum.copy()).toList();
    return List.of(
        new Anomaly(
            Kind.WRONG_READ,
            copies,
            copies,
            Anomaly.Blame.UNPROVEN,
            null,
            sum.after(),
            sum.through(),
            List.of(),
            List.of(),
            null,
            ""));
  }

  /** The entries of all other exhibits, and one more for the wrong sums that those leave over. */
  static List<Grouping.Entry> entries(
      Setting setting, List<Filing> all, Function<List<Filing>, List<Grouping.Entry>> ofOthers) {
    List<Grouping.Entry> others = ofOthers.apply(all.stream().filter(one -> !isSum(one)).toList());
    List<Filing> left =
        all.stream()
            .filter(one -> isSum(one) && !sum(one).isOf(setting.bank()))
            .filter(
                one -> others.stream().noneMatch(other -> mayExplain(other.finding(), sum(one))))
            .sorted(
                Comparator.comparingLong((Filing one) -> sum(one).through())
                    .thenComparing(one -> one.exhibit().subject()))
            .toList();
    return left.isEmpty()
        ? others
        : Stream.concat(
                others.stream(), Stream.of(new Grouping.Entry(finding(setting, left), left)))
            .toList();
  }

  /** Transfers carry a wrong balance to every copy, so the copies of a cause rule nothing out. */
  private static boolean mayExplain(Finding cause, SumExhibit sum) {
    return cause.goodThrough() < sum.through();
  }

  private static Finding finding(Setting setting, List<Filing> filings) {
    Filing filing = filings.get(0);
    SumExhibit first = sum(filing);
    List<String> copies =
        setting.copies().stream()
            .filter(copy -> filings.stream().anyMatch(one -> copy.equals(sum(one).copy())))
            .toList();
    String summary =
        String.format(
            Locale.ROOT,
            "Asked for its own total, %s gave %s in %,d accounts. The bank has %d in %,d, and no check found the stored rows wrong. The query: %s",
            Objects.requireNonNullElse(first.copy(), "the store"),
            Explanation.printable(first.sum()),
            first.accounts(),
            setting.bank().total(),
            setting.bank().accounts(),
            Explanation.printable(first.query()));
    return new Finding(
        Kind.WRONG_READ.label() + "-sum",
        Kind.WRONG_READ.label(),
        filing.check(),
        summary,
        copies,
        null,
        false,
        filings.stream().mapToLong(one -> sum(one).after()).min().orElseThrow(),
        first.through(),
        filings.size(),
        List.of(),
        List.of(),
        filing.steps(),
        filing.reportedAt(),
        filing.namedAt(),
        List.of(),
        null,
        null);
  }

  private static boolean isSum(Filing filing) {
    return filing.exhibit() instanceof SumExhibit;
  }

  private static SumExhibit sum(Filing filing) {
    return (SumExhibit) filing.exhibit();
  }
}
