package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.workload.Bank;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Between two changes a row has one value. A wrong value is called stored only if the next change
 * replaced it, or if it was still there seconds later. Otherwise a read was wrong.
 */
final class RowRule {
  private RowRule() {}

  static List<Anomaly> anomalies(Setting setting, RowExhibit row) {
    List<Observation> all = row.observations();
    if (all.get(0).source() == Source.OPENING) {
      return opening(setting.bank(), row, all.get(0));
    }
    // The history alone goes first: a read that was rolled back shows damage earlier than it came.
    boolean borrowed = setting.borrowers().contains(row.copy());
    return firstAnomaly(row, borrowed, source -> source == Source.BEFORE)
        .or(() -> firstAnomaly(row, borrowed, source -> true))
        .stream()
        .toList();
  }

  private static Optional<Anomaly> firstAnomaly(
      RowExhibit row, boolean borrowed, Predicate<Source> judged) {
    List<Observation> all = row.observations();
    int right = 0;
    for (int i = 1; i < all.size(); i++) {
      Source source = all.get(i).source();
      if (source == Source.AFTER || source == Source.CHECKED) {
        right = i;
      } else if (judged.test(source) && !same(all.get(i), all.get(right))) {
        return Optional.of(anomaly(row, borrowed, right, i));
      }
    }
    return Optional.empty();
  }

  static List<Anomaly> anomalies(Setting setting, ListingExhibit listing) {
    if (Set.copyOf(listing.first()).equals(Set.copyOf(listing.second()))) {
      return List.of();
    }
    List<Finding.Account> accounts =
        Stream.concat(listing.first().stream(), listing.second().stream())
            .map(Exhibit.Change::key)
            .filter(Text::isAccount)
            .distinct()
            .map(key -> new Finding.Account(key, null, Map.of()))
            .toList();
    String remark = "Asked twice what had changed, it gave two answers.";
    return List.of(
        Anomaly.between(
            Kind.WRONG_READ,
            Lending.lister(setting, listing),
            listing.after(),
            listing.through(),
            accounts,
            remark));
  }

  private static List<Anomaly> opening(Bank bank, RowExhibit row, Observation read) {
    String right = bank.has(row.key()) ? Long.toString(bank.openingBalance(row.key())) : null;
    if (Objects.equals(read.value(), right)) {
      return List.of();
    }
    boolean lasts = row.observations().stream().allMatch(other -> same(other, read));
    return List.of(wrong(lasts ? Kind.BAD_OPENING : Kind.WRONG_READ, row, right, 0, read));
  }

  private static Anomaly anomaly(RowExhibit row, boolean borrowed, int rightAt, int wrongAt) {
    List<Observation> all = row.observations();
    Set<Source> confirming = confirming(all, wrongAt);
    if (confirming.contains(Source.BEFORE) || confirming.contains(Source.RECOVERED_READ)) {
      return stored(row, borrowed, rightAt, wrongAt);
    }
    Observation wrong = all.get(wrongAt);
    if (confirming.contains(Source.LATER_READ)) {
      return stored(row, borrowed, rightAt, wrongAt).with(Anomaly.Blame.BY_READS);
    }
    String remark =
        confirming.isEmpty() ? "" : "Whether the stored row is wrong too is not known yet.";
    // A copy may never have made the changes that it borrows, so only a check shows it right.
    // After a gap, a later commit may have written over a row that was stored wrong in the gap.
    boolean unwatched = borrowed || all.get(rightAt).source() == Source.ACROSS_A_GAP;
    long after = unwatched ? all.get(0).position() : wrong.position() - 1;
    return Anomaly.between(
        Kind.WRONG_READ,
        row.copy(),
        after,
        wrong.position(),
        accounts(row, all.get(rightAt).value(), wrong),
        remark);
  }

  private static Anomaly stored(RowExhibit row, boolean borrowed, int rightAt, int wrongAt) {
    List<Observation> all = row.observations();
    Observation right = all.get(rightAt);
    Observation wrong = all.get(wrongAt);
    boolean undone =
        right.source() == Source.AFTER
            && right.exact()
            && rightAt > 0
            && same(all.get(rightAt - 1), wrong);
    if (!undone) {
      // In a gap the copy may have been restored from a backup, and have lost verified commits.
      boolean mayBeRestored = right.source() == Source.ACROSS_A_GAP;
      long after = mayBeRestored ? 0 : (borrowed ? all.get(0) : right).position();
      String remark =
          mayBeRestored
              ? "It was last seen right at version %d. Its history has a gap after that, in which it may have gone back further, as after a restore from a backup."
                  .formatted(right.position())
              : "";
      return Anomaly.between(
          Kind.DAMAGED_ROW,
          row.copy(),
          after,
          wrong.position(),
          accounts(row, right.value(), wrong),
          remark);
    }
    List<String> copies = List.of(row.copy());
    return Anomaly.at(
        Kind.UNDONE_COMMIT,
        copies,
        copies,
        Anomaly.Blame.UNPROVEN,
        right.position(),
        right.position(),
        List.of(),
        accounts(row, right.value(), wrong),
        "That was seen at version %d.".formatted(wrong.position()));
  }

  /**
   * The sources that give a wrong value, up to the row's next change; none if one takes it back.
   */
  private static Set<Source> confirming(List<Observation> all, int wrongAt) {
    List<Observation> later =
        all.stream().skip(wrongAt).takeWhile(one -> one.source() != Source.AFTER).toList();
    return later.stream().allMatch(one -> same(one, all.get(wrongAt)))
        ? later.stream().map(Observation::source).collect(Collectors.toSet())
        : Set.of();
  }

  private static Anomaly wrong(
      Kind kind, RowExhibit row, @Nullable String right, long after, Observation wrong) {
    return Anomaly.between(
        kind, row.copy(), after, wrong.position(), accounts(row, right, wrong), "");
  }

  private static List<Finding.Account> accounts(
      RowExhibit row, @Nullable String right, Observation wrong) {
    Map<String, @Nullable String> actual = new LinkedHashMap<>();
    actual.put(row.copy(), wrong.value());
    long balance = Text.balance(right);
    return List.of(
        new Finding.Account(row.key(), balance == Decimal.MALFORMED ? null : balance, actual));
  }

  private static boolean same(Observation one, Observation other) {
    return Objects.equals(one.value(), other.value());
  }
}
