package io.ledgerwatch.report;

import io.ledgerwatch.api.kit.Spellings;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.TransferId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The spelling with which a transfer was written whose own legs are wrong.
 *
 * @param transfer its id
 */
public record WrittenAs(String transfer, String spelling) {
  private static final List<String> OF_ITS_LEGS =
      Stream.of(Kind.MISPLACED_LEG, Kind.MISSING_LEG, Kind.WRONG_AMOUNT).map(Kind::label).toList();

  /** Empty for any other violation, and for a transfer that no spelling writes, such as a hold. */
  public static Optional<WrittenAs> of(Report report, Violation violation) {
    List<String> spellings =
        report.coverage().ingredients().stream()
            .filter(one -> one.kind().equals("spelling"))
            .map(Coverage.IngredientUse::name)
            .sorted()
            .toList();
    if (spellings.isEmpty()
        || !OF_ITS_LEGS.contains(violation.kind())
        || violation.transfers().size() != 1) {
      return Optional.empty();
    }

    Violation.Transfer transfer = violation.transfers().get(0);
    long accounts = report.plan().at("/bank/accounts").asLong(0);
    return TransferId.in(transfer.id())
        .findFirst()
        .filter(id -> transfer.amount() > 0 && Math.max(transfer.from(), transfer.to()) < accounts)
        .map(id -> Spellings.choose(spellings, receipt(id, transfer).text()))
        .map(spelling -> new WrittenAs(transfer.id(), spelling));
  }

  private static Receipt receipt(TransferId id, Violation.Transfer transfer) {
    return new Receipt(
        id.sequence(),
        transfer.from(),
        transfer.to(),
        transfer.amount(),
        Objects.requireNonNullElse(transfer.feeAccount(), 0L),
        transfer.fee(),
        0,
        transfer.furtherLegs());
  }
}
