package io.ledgerwatch.audit.judge;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy that is off the chain may lack the latest commits, and may keep some of which nobody was
 * told. It is blamed only for a commit of its own or one that it skipped, for rows that its own
 * slots contradict, or for aborted transfers that it will keep for good because it has halted.
 */
final class CopyStateRule {
  private CopyStateRule() {}

  static List<Anomaly> anomalies(Bank bank, CopyStateMismatch remains) {
    String copy = remains.copy();
    String halt = remains.mishaps().halt();
    String halted =
        halt.isEmpty() ? "" : " It applies no more commits: " + Explanation.printable(halt) + ".";
    List<CopyStateMismatch.Balance> wrong =
        remains.balances().stream().filter(row -> isWrong(bank, row)).toList();
    List<Finding.Account> accounts = wrong.stream().map(row -> account(copy, row)).toList();
    Kind kind =
        wrong.stream().allMatch(row -> Text.plausible(bank, row.key(), row.is()))
            ? Kind.STRAY_WRITE
            : Kind.MALFORMED_ROW;
    Mishaps.LocalCommit local = remains.mishaps().local();
    if (local != null) {
      String remark =
          "It made the commit %s by itself, and no other copy has it.%s"
              .formatted(Explanation.printable(local.label()), halted);
      return List.of(
          Anomaly.between(kind, copy, local.after(), local.after() + 1, accounts, remark));
    }
    CopyStateMismatch.Kept kept = remains.kept();
    if (kept != null && kept.first().outcome() == Outcome.ABORTED && !halt.isEmpty()) {
      return List.of(aborted(remains, kept, halted));
    }
    if (kind == Kind.STRAY_WRITE && !remains.skipped().isEmpty()) {
      return List.of(skipped(remains, accounts, halted));
    }
    CopyStateMismatch.Weighing all = remains.weighing();
    if (all != null && all.weight() != all.expected()) {
      String unnamed =
          "The fingerprint of its balances is not that of the last verified snapshot and the transfers that its slots hold since. No account is named, as that snapshot's rows were out of reach.";
      return List.of(
          Anomaly.between(
              kind, copy, remains.after(), remains.through(), accounts, unnamed + halted));
    }
    String remark =
        "No commit was seen, so the kind is uncertain: a transfer that was applied wrongly would look the same. The last verified snapshot and the transfers that the slots hold since give another row.";
    return wrong.isEmpty()
        ? List.of()
        : List.of(
            Anomaly.between(
                kind, copy, remains.after(), remains.through(), accounts, remark + halted));
  }

  /** A member's commits of its own, as the cause of what the others lack. */
  static Anomaly split(Anomaly local, Anomaly loss) {
    return new Anomaly(
        Kind.SPLIT_BRAIN,
        local.copies(),
        Stream.concat(loss.examined().stream(), local.copies().stream()).distinct().toList(),
        Anomaly.Blame.UNPROVEN,
        null,
        local.goodThrough(),
        local.badAt(),
        loss.transfers(),
        List.of(),
        loss.lost(),
        local.remark() + " The others lack writes that were acknowledged from there on.");
  }

  /** The store's name for the commit that these exhibits blame, if it has no version. */
  static @Nullable String label(List<Filing> filings) {
    return filings.stream()
        .flatMap(filing -> Stream.ofNullable(local(filing.exhibit())))
        .map(Mishaps.LocalCommit::label)
        .findFirst()
        .orElse(null);
  }

  static Mishaps.@Nullable LocalCommit local(Exhibit exhibit) {
    return exhibit instanceof CopyStateMismatch remains ? remains.mishaps().local() : null;
  }

  private static Anomaly aborted(
      CopyStateMismatch remains, CopyStateMismatch.Kept kept, String halted) {
    List<String> copies = List.of(remains.copy());
    boolean named = kept.own() != 0;
    return new Anomaly(
        Kind.ABORTED_COMMIT,
        copies,
        copies,
        named ? Anomaly.Blame.OWN : Anomaly.Blame.UNPROVEN,
        named ? Long.valueOf(kept.own()) : null,
        remains.after(),
        remains.through(),
        List.of(kept.first()),
        List.of(),
        null,
        String.format(
            Locale.ROOT,
            "%sIt keeps %s%,d such transfers.%s",
            named ? "That version is " + remains.copy() + "'s own. " : "",
            named ? "" : "at least ",
            kept.transfers(),
            halted));
  }

  /** A skipped transfer whose slot was used again shows only in balances, and may be earlier. */
  private static Anomaly skipped(
      CopyStateMismatch remains, List<Finding.Account> wrong, String halted) {
    List<String> copies = List.of(remains.copy());
    Transfer first = remains.skipped().get(0);
    List<Finding.Account> unexplained =
        wrong.stream()
            .filter(
                row ->
                    remains.skipped().stream()
                        .noneMatch(one -> one.accounts().contains(row.account())))
            .toList();
    boolean named = unexplained.isEmpty();
    return new Anomaly(
        Kind.MISSING_COMMIT,
        copies,
        copies,
        Anomaly.Blame.UNPROVEN,
        named ? Long.valueOf(first.version()) : null,
        remains.after(),
        first.version(),
        List.of(first),
        unexplained,
        null,
        "Its slots lack that transfer, and hold a later one."
            + (named
                ? ""
                : " Other balances do not follow from its slots, so more may be wrong, and earlier.")
            + halted);
  }

  private static boolean isWrong(Bank bank, CopyStateMismatch.Balance row) {
    Long expected = expected(row);
    return !Text.plausible(bank, row.key(), row.is())
        || (expected != null && expected != Text.balance(row.is()));
  }

  private static @Nullable Long expected(CopyStateMismatch.Balance row) {
    long was = Text.balance(row.was());
    return was == Decimal.MALFORMED ? null : was + row.moved();
  }

  static Finding.Account account(String copy, CopyStateMismatch.Balance row) {
    return new Finding.Account(row.key(), expected(row), Collections.singletonMap(copy, row.is()));
  }
}
