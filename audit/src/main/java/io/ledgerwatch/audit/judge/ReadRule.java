package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.WrongReads;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Two answers about one row cannot both be right. Nothing stored is blamed, and no commit. */
final class ReadRule {
  private ReadRule() {}

  static List<Fault> faults(Exhibit.Reads exhibit) {
    WrongReads reads = exhibit.reads();
    if (!reads.holds()) {
      return List.of();
    }
    List<String> copies = Stream.ofNullable(reads.copy()).toList();
    List<Finding.Account> accounts =
        reads.rows().stream()
            .filter(row -> row.holds() && Text.isAccount(row.key()))
            .map(row -> account(reads, row))
            .toList();
    return List.of(
        new Fault(
            Kind.WRONG_READ,
            copies,
            copies,
            Fault.Blame.UNPROVEN,
            null,
            exhibit.after(),
            exhibit.through(),
            List.of(),
            accounts,
            null,
            ""));
  }

  /** Sentences on the longest run of wrong reads in an entry; empty if it has none. */
  static String longest(List<Event> group) {
    return group.stream()
        .flatMap(event -> event.filings().stream())
        .flatMap(
            filing ->
                filing.exhibit() instanceof Exhibit.Reads exhibit
                    ? Stream.of(exhibit.reads())
                    : Stream.empty())
        .max(Comparator.comparingLong(WrongReads::millis))
        .map(WrongReads::summary)
        .orElse("");
  }

  /** Only history says what the account held at the position of the read. */
  private static Finding.Account account(WrongReads reads, WrongReads.Row row) {
    long right = Text.balance(row.right());
    return row.how() != WrongReads.How.HISTORY || reads.copy() == null
        ? new Finding.Account(row.key(), null, Map.of())
        : new Finding.Account(
            row.key(),
            right == Decimal.MALFORMED ? null : right,
            Collections.singletonMap(reads.copy(), row.got()));
  }
}
