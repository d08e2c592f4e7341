package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * A copy with borrowed history is read through the first member. Where that member alone is wrong,
 * the borrower seems wrong whether it has the fault or not: it shows the member's commit, or rows
 * that do not follow from it. So it is not cleared, and is blamed only for what that fault cannot
 * explain.
 */
final class Lending {
  private Lending() {}

  /** Takes out what may only be the first member's fault. The order makes no difference. */
  static void apply(Setting setting, List<Map.Entry<Anomaly, Filing>> all) {
    DamageAtRest damage = DamageAtRest.in(setting, all.stream().map(Map.Entry::getKey));
    List<Anomaly> ofOthers =
        all.stream()
            .map(Map.Entry::getKey)
            .filter(one -> hasAnotherMember(setting, one.copies()))
            .toList();
    List<Anomaly> lent =
        all.stream()
            .filter(entry -> isLent(entry.getValue().exhibit()))
            .map(Map.Entry::getKey)
            .filter(one -> blamesTheLenderAlone(setting, one.copies()))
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
              && !isSkippedByItself(setting, entry, all)
              && ofOthers.stream().noneMatch(other -> areAlike(seen, other))
              && lent.stream()
                  .anyMatch(
                      one ->
                          seen.seenAt(entry.getValue().exhibit()) > one.goodThrough()
                              || seen.sharesAnAccount(one))
              && !isOfAnotherRow(setting, entry, lent);
        });
  }

  /** A borrower's own slots show what it lacks, if the members agree on that commit. */
  private static boolean isSkippedByItself(
      Setting setting, Map.Entry<Anomaly, Filing> entry, List<Map.Entry<Anomaly, Filing>> all) {
    return entry.getKey().kind() == Kind.MISSING_COMMIT
        && entry.getValue().exhibit() instanceof Exhibit.Placement
        && hasAnotherMember(setting, entry.getKey().examined())
        && all.stream()
            .filter(other -> other.getValue().equals(entry.getValue()))
            .allMatch(other -> setting.borrowers().containsAll(other.getKey().copies()));
  }

  /** The lender's history of a row is right if all its faults are known, and are in other rows. */
  private static boolean isOfAnotherRow(
      Setting setting, Map.Entry<Anomaly, Filing> entry, List<Anomaly> lent) {
    return setting.listsCommits()
        && entry.getValue().exhibit() instanceof Exhibit.Row row
        && entry.getKey().isDamageAtRest()
        && lent.size() < Relation.FEWEST_KEPT
        && lent.stream().noneMatch(fault -> mayConcern(fault, row.key()));
  }

  private static boolean mayConcern(Anomaly fault, long account) {
    return fault.kind() == Kind.WRONG_READ
        || fault.kind() == Kind.RENUMBERED
        || fault.accounts().isEmpty()
        || fault.accounts().size() >= Relation.FEWEST_KEPT
        || fault.accounts().stream().anyMatch(one -> one.account() == account)
        || fault.transfers().stream().anyMatch(one -> one.accounts().contains(account));
  }

  /** Whether the first member is among some copies, and none of the store's other members. */
  static boolean blamesTheLenderAlone(Setting setting, Collection<String> copies) {
    return copies.contains(setting.copies().get(0))
        && !hasAnotherMember(setting, copies)
        && hasAnotherMember(setting, setting.copies());
  }

  /** A borrower shows a receipt before its place only if its lender never lists it. */
  static boolean showsLenderToLack(Setting setting, Exhibit.Placement exhibit, String copy) {
    return copy.equals(setting.copies().get(0))
        && exhibit.copies().stream()
            .anyMatch(one -> setting.borrowers().contains(one.copy()) && !one.receipts().isEmpty());
  }

  /**
   * The copy that gave two answers. What a borrower is seen to have written is added to its
   * lender's changes, and may differ between auditors. But rows that were only missing were the
   * lender's.
   */
  static String lister(Setting setting, Exhibit.Listing listing) {
    return setting.borrowers().contains(listing.copy()) && listing.first().isEmpty()
        ? setting.copies().get(0)
        : listing.copy();
  }

  private static boolean hasAnotherMember(Setting setting, Collection<String> copies) {
    return copies.stream()
        .anyMatch(
            copy ->
                !copy.equals(setting.copies().get(0))
                    && !setting.downstream().contains(copy)
                    && !setting.repeatsAMember(copy));
  }

  /** Whether it was worked out from a history, or from rows at a position. */
  static boolean isLent(Exhibit exhibit) {
    return exhibit instanceof Exhibit.Step
        || exhibit instanceof Exhibit.Placement
        || exhibit instanceof Exhibit.Row
        || exhibit instanceof Exhibit.Listing
        || exhibit instanceof Exhibit.Stored;
  }

  /** Copies take their snapshots at different times, so they can show one wrong row apart. */
  private static boolean areAlike(Anomaly one, Anomaly other) {
    return one.kind() == other.kind()
        && (one.blame() == Anomaly.Blame.INHERITED) == (other.blame() == Anomaly.Blame.INHERITED)
        && (one.badAt() == other.badAt() || (one.commit() == null && one.sharesAnAccount(other)));
  }
}
