package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.StoredRowExhibit;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A copy with borrowed history is read through a lender: the first member, or another with the same
 * positions while that one is away. Where a lender alone is wrong, the borrower seems wrong whether
 * it has the fault or not: it shows the member's commit, or rows that do not follow from it. So it
 * is not cleared, and is blamed only for what that fault cannot explain.
 */
public final class Lending {
  private Lending() {}

  /** Takes out what may only be a lender's fault. The order makes no difference. */
  static void apply(Setting setting, List<Map.Entry<Anomaly, Filing>> all) {
    setting.lenders().forEach(lender -> apply(setting, lender, all));
  }

  private static void apply(Setting setting, String lender, List<Map.Entry<Anomaly, Filing>> all) {
    DamageAtRest damage = DamageAtRest.in(setting, all.stream().map(Map.Entry::getKey));
    List<Anomaly> ofOthers =
        all.stream()
            .map(Map.Entry::getKey)
            .filter(one -> hasAnotherMember(setting, lender, one.copies()))
            .toList();
    List<Anomaly> lent =
        all.stream()
            .filter(entry -> isLent(entry.getValue().exhibit()))
            .map(Map.Entry::getKey)
            .filter(one -> blamesAlone(setting, lender, one.copies()))
            .filter(
                one ->
                    ofOthers.stream()
                        .noneMatch(other -> areAlike(one, other) || damage.mayShare(one, other)))
            .toList();
    all.removeIf(
        entry -> {
          Anomaly seen = entry.getKey();
          return isLent(entry.getValue().exhibit())
              && !seen.copies().isEmpty()
              && setting.borrowers().containsAll(seen.copies())
              && !isSkippedByItself(setting, lender, entry, all)
              && ofOthers.stream().noneMatch(other -> areAlike(seen, other))
              && lent.stream().anyMatch(fault -> mayComeOf(fault, entry, ofOthers));
        });
  }

  /**
   * A borrower's rows are rolled back through its lender's later commits, so a wrong lender spoils
   * them at any position. They count only once they have been read through a sound member.
   */
  private static boolean mayComeOf(
      Anomaly fault, Map.Entry<Anomaly, Filing> entry, List<Anomaly> ofOthers) {
    Anomaly seen = entry.getKey();
    Exhibit exhibit = entry.getValue().exhibit();
    return seen.sharesAnAccount(fault)
        || (exhibit instanceof RowExhibit
            ? secondLender(exhibit)
                .filter(member -> !fault.copies().contains(member) && isSound(member, ofOthers))
                .isEmpty()
            : seen.seenAt(exhibit) > fault.goodThrough());
  }

  /** Whether a member has no fault of its own. It may have been given another member's error. */
  public static boolean isSound(String member, List<Anomaly> anomalies) {
    return anomalies.stream()
        .noneMatch(one -> one.copies().contains(member) && one.blame() != Anomaly.Blame.INHERITED);
  }

  /** The member that was chosen to lend for a second reading of a borrower's row, if any. */
  static Optional<String> secondLender(Exhibit exhibit) {
    return exhibit instanceof RowExhibit row ? Optional.ofNullable(row.lender()) : Optional.empty();
  }

  /** A borrower's own slots show what it lacks, if the members agree on that commit. */
  private static boolean isSkippedByItself(
      Setting setting,
      String lender,
      Map.Entry<Anomaly, Filing> entry,
      List<Map.Entry<Anomaly, Filing>> all) {
    return entry.getKey().kind() == Kind.MISSING_COMMIT
        && entry.getValue().exhibit() instanceof PlacementExhibit
        && hasAnotherMember(setting, lender, entry.getKey().examined())
        && all.stream()
            .filter(other -> other.getValue().equals(entry.getValue()))
            .allMatch(other -> setting.borrowers().containsAll(other.getKey().copies()));
  }

  /** Whether some copies include one lender, and none of the store's other members. */
  static boolean blamesTheLenderAlone(Setting setting, Collection<String> copies) {
    return setting.lenders().stream().anyMatch(lender -> blamesAlone(setting, lender, copies));
  }

  private static boolean blamesAlone(Setting setting, String lender, Collection<String> copies) {
    return copies.contains(lender)
        && !hasAnotherMember(setting, lender, copies)
        && hasAnotherMember(setting, lender, setting.copies());
  }

  /** A borrower shows a receipt before its place only if its lender never lists it. */
  static boolean showsLenderToLack(Setting setting, PlacementExhibit exhibit, String copy) {
    return copy.equals(setting.copies().get(0))
        && exhibit.copies().stream()
            .anyMatch(one -> setting.borrowers().contains(one.copy()) && !one.receipts().isEmpty());
  }

  /**
   * The copy that gave two answers. What a borrower is seen to have written is added to its
   * lender's changes, and may differ between auditors. But rows that were only missing were the
   * lender's.
   */
  static String lister(Setting setting, ListingExhibit listing) {
    return setting.borrowers().contains(listing.copy()) && listing.first().isEmpty()
        ? setting.copies().get(0)
        : listing.copy();
  }

  private static boolean hasAnotherMember(
      Setting setting, String lender, Collection<String> copies) {
    return copies.stream()
        .anyMatch(
            copy ->
                !copy.equals(lender)
                    && !setting.downstream().contains(copy)
                    && !setting.repeatsAMember(copy));
  }

  /** Whether it was worked out from a history, or from rows at a position. */
  static boolean isLent(Exhibit exhibit) {
    return exhibit instanceof StepExhibit
        || exhibit instanceof PlacementExhibit
        || exhibit instanceof RowExhibit
        || exhibit instanceof ListingExhibit
        || exhibit instanceof StoredRowExhibit;
  }

  /** Copies take their snapshots at different times, so they can show one wrong row apart. */
  private static boolean areAlike(Anomaly one, Anomaly other) {
    return one.kind() == other.kind()
        && (one.blame() == Anomaly.Blame.INHERITED) == (other.blame() == Anomaly.Blame.INHERITED)
        && (one.badAt() == other.badAt() || (one.commit() == null && one.sharesAnAccount(other)));
  }
}
