package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.NumberingExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.exhibit.Retraction;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two answers about one row cannot both be right. Nothing stored is blamed, and no commit but one
 * that a read lacked.
 */
final class ReadRule {
  private ReadRule() {}

  static List<Anomaly> anomalies(ReadsExhibit exhibit) {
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
        new Anomaly(
            Kind.WRONG_READ,
            copies,
            copies,
            Anomaly.Blame.UNPROVEN,
            exhibit.missed(),
            exhibit.after(),
            exhibit.through(),
            List.of(),
            accounts,
            null,
            isOfASlot(reads)
                ? "The read was wrong, or else the slot was damaged and then written again."
                : ""));
  }

  static List<Anomaly> anomalies(Retraction exhibit) {
    String remark =
        "A read lacked the transfer %s, %s."
            .formatted(
                exhibit.read().transfer(),
                exhibit.later() == null
                    ? "while the copy's own history went on with all commits"
                    : "and a later one gave "
                        + WrongReads.Row.quote(exhibit.later())
                        + " for its slot");
    return List.of(
        Anomaly.between(
            Kind.WRONG_READ,
            exhibit.read().copy(),
            exhibit.after(),
            exhibit.through(),
            List.of(),
            remark));
  }

  static boolean isOfASlot(WrongReads reads) {
    return reads.rows().stream().anyMatch(row -> row.holds() && Text.isSlot(row.key()));
  }

  /** Tests for what was worked out from the reads of a copy that is shown to misread. */
  static BiPredicate<Exhibit, Anomaly> misread(Setting setting, List<Filing> filings) {
    List<@Nullable String> placed =
        wrongReads(filings.stream()).filter(WrongReads::holds).map(WrongReads::copy).toList();
    List<@Nullable String> misreading = new ArrayList<>(placed);
    retracted(filings).forEach(read -> misreading.add(read.copy()));
    filings.stream()
        .map(Filing::exhibit)
        .filter(MemberRollbackRule::isAWrongRead)
        .flatMap(lapse -> lapse.restsOn().stream())
        .forEach(read -> misreading.add(read.copy()));
    // Those have only wide bounds, so they yield to wrong reads that have a place.
    return (exhibit, anomaly) ->
        (exhibit instanceof Retraction || MemberRollbackRule.isAWrongRead(exhibit))
            ? placed.containsAll(anomaly.copies())
            : exhibit instanceof StepExhibit step
                ? step.grain() == StepExhibit.Grain.READS && misreading.contains(step.copy())
                : restsOnHistory(exhibit, anomaly)
                    && !setting.listsCommits()
                    && !anomaly.copies().isEmpty()
                    && misreading.containsAll(anomaly.copies());
  }

  static List<Exhibit.Lack> retracted(List<Filing> filings) {
    return filings.stream()
        .map(Filing::exhibit)
        .filter(Retraction.class::isInstance)
        .map(one -> ((Retraction) one).read())
        .toList();
  }

  private static boolean restsOnHistory(Exhibit exhibit, Anomaly anomaly) {
    return exhibit instanceof RowExhibit row
        ? anomaly.isDamageAtRest() && !row.outlastedWrongReads()
        : exhibit instanceof PlacementExhibit || exhibit instanceof NumberingExhibit;
  }

  /**
   * Whether one exhibit shows that a copy took back the list of changes on which an anomaly rests.
   */
  static boolean takesBack(Exhibit second, Exhibit exhibit, Anomaly anomaly) {
    if (!(second instanceof ListingExhibit listing)
        || !anomaly.copies().equals(List.of(listing.copy()))) {
      return false;
    }
    if (exhibit instanceof RowExhibit row) {
      return Stream.concat(listing.first().stream(), listing.second().stream())
          .anyMatch(change -> change.key() == row.key());
    }
    return (exhibit instanceof StepExhibit || exhibit instanceof PlacementExhibit)
        && anomaly.badAt() > listing.after()
        && anomaly.badAt() <= listing.through();
  }

  /** Sentences on the longest run of wrong reads in an entry; empty if it has none. */
  static String longest(List<Event> group) {
    return wrongReads(group.stream().flatMap(event -> event.filings().stream()))
        .max(Comparator.comparingLong(WrongReads::millis))
        .map(WrongReads::summary)
        .orElse("");
  }

  private static Stream<WrongReads> wrongReads(Stream<Filing> filings) {
    return filings.flatMap(
        filing ->
            filing.exhibit() instanceof ReadsExhibit exhibit
                ? Stream.of(exhibit.reads())
                : Stream.empty());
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
