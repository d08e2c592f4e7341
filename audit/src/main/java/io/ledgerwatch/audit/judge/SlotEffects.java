package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.SlotsExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.StoredRowExhibit;
import io.ledgerwatch.audit.workload.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Losses are counted, and a borrower's snapshots are rolled back, by what the slots hold. Both
 * mislead once a commit has left its slot wrong.
 */
final class SlotEffects {
  private SlotEffects() {}

  /** Rewrites a list of anomalies with their filings. Its order makes no difference. */
  static void apply(Setting setting, List<Map.Entry<Anomaly, Filing>> all) {
    List<Exhibit> exhibits = all.stream().map(entry -> entry.getValue().exhibit()).toList();
    all.removeIf(entry -> lostOnlyReceipts(setting, exhibits, entry));
    List<Map.Entry<Anomaly, Filing>> given = List.copyOf(all);
    all.removeIf(
        entry ->
            given.stream()
                .anyMatch(
                    cause ->
                        unsettles(setting, given, cause, entry)
                            || showsOldReceipts(setting, cause, entry)
                            || updatesAnAbsentSlot(setting, cause, entry)));
    for (Map.Entry<Anomaly, Filing> entry : given) {
      if (entry.getValue().exhibit() instanceof LossExhibit loss
          && loss.fork() == null
          && loss.first() != null) {
        given.stream()
            .filter(other -> movedItsMoney(other, loss))
            .map(Map.Entry::getKey)
            .min(Grouping.EARLIEST)
            .ifPresent(cause -> restate(all, entry, loss, cause));
      }
    }
  }

  /** Transfers that seem lost were in the balances when their receipts were seen to be gone. */
  private static boolean lostOnlyReceipts(
      Setting setting, List<Exhibit> exhibits, Map.Entry<Anomaly, Filing> entry) {
    return entry.getValue().exhibit() instanceof LossExhibit loss
        && loss.fork() == null
        && entry.getKey().copies().stream()
            .filter(copy -> !setting.downstream().contains(copy))
            .allMatch(
                copy -> exhibits.stream().anyMatch(one -> damagedBy(one, copy) >= loss.position()))
        && exhibits.stream()
            .anyMatch(one -> one instanceof StoredRowExhibit || one instanceof SlotsExhibit);
  }

  /** The position by which an exhibit shows a copy's slots to be damaged; -1 if it does not. */
  private static long damagedBy(Exhibit exhibit, String copy) {
    if (exhibit instanceof SlotsExhibit slots && slots.copy().equals(copy)) {
      return slots.through();
    }
    return exhibit instanceof StoredRowExhibit row
            && row.copy().equals(copy)
            && row.lasted()
            && Text.isSlot(row.key())
        ? row.through()
        : -1;
  }

  /**
   * The accounts of a commit that a borrower skipped cannot be rolled back by its history. If it
   * skipped more than the search has kept, any row that was read after the first may be wrong by
   * one of them.
   */
  private static boolean unsettles(
      Setting setting,
      List<Map.Entry<Anomaly, Filing>> all,
      Map.Entry<Anomaly, Filing> cause,
      Map.Entry<Anomaly, Filing> effect) {
    if (!(effect.getValue().exhibit() instanceof RowExhibit row)
        || !setting.borrowers().contains(row.copy())
        || !isSkippedBy(setting, row.copy(), cause.getKey())) {
      return false;
    }
    boolean cutShort =
        all.stream().filter(one -> isSkippedBy(setting, row.copy(), one.getKey())).count()
            >= Relation.FEWEST_KEPT;
    Anomaly wrong = effect.getKey();
    return cutShort
        ? cause.getKey().badAt() <= wrong.seenAt(row)
        : cause.getKey().badAt() <= wrong.badAt() && cause.getKey().sharesAnAccount(wrong);
  }

  private static boolean isSkippedBy(Setting setting, String borrower, Anomaly anomaly) {
    return anomaly.kind() == Kind.MISSING_COMMIT
        && anomaly.copies().contains(borrower)
        && !anomaly.copies().contains(setting.copies().get(0));
  }

  /**
   * A copy that skipped the commit which made a slot passes over later updates of that row, as a
   * logical subscriber does. Later transfers of that slot then leave their legs and no receipt.
   */
  private static boolean updatesAnAbsentSlot(
      Setting setting, Map.Entry<Anomaly, Filing> cause, Map.Entry<Anomaly, Filing> effect) {
    if (!(cause.getValue().exhibit() instanceof PlacementExhibit skipped)
        || cause.getKey().kind() != Kind.MISSING_COMMIT
        || !cause.getKey().copies().equals(effect.getKey().copies())) {
      return false;
    }
    Predicate<TransferId> isLaterInItsSlot =
        id ->
            id.stream() == skipped.id().stream()
                && id.sequence() > skipped.id().sequence()
                && skipped.copies().stream()
                    .flatMap(shown -> shown.receipts().stream())
                    .map(PlacementExhibit.Write::slot)
                    .anyMatch(
                        slot ->
                            slot.before() == null
                                && setting.slots() > 0
                                && !setting.isAstray(slot.key(), id.sequence()));
    Exhibit exhibit = effect.getValue().exhibit();
    if (exhibit instanceof PlacementExhibit later) {
      return effect.getKey().kind() == Kind.MISSING_COMMIT && isLaterInItsSlot.test(later.id());
    }
    return exhibit instanceof StepExhibit step
        && step.logged().stream()
            .filter(one -> isLaterInItsSlot.test(TransferId.of(one)))
            .anyMatch(
                one ->
                    Set.copyOf(one.accounts())
                        .equals(
                            step.changes().stream()
                                .map(Exhibit.Change::key)
                                .collect(Collectors.toSet())));
  }

  /** With no row history, a slot that is written over junk seems to have taken all its past. */
  private static boolean showsOldReceipts(
      Setting setting, Map.Entry<Anomaly, Filing> cause, Map.Entry<Anomaly, Filing> effect) {
    return !setting.listsCommits()
        && cause.getValue().exhibit() instanceof StepExhibit step
        && cause.getKey().kind() == Kind.MALFORMED_ROW
        && step.keys().stream().anyMatch(Text::isSlot)
        && cause.getKey().badAt() <= effect.getKey().badAt()
        && effect.getKey().kind() == Kind.MISSING_COMMIT
        && effect.getValue().exhibit() instanceof PlacementExhibit placement
        && placement.copies().stream()
            .allMatch(shown -> shown.receipts().isEmpty() || shown.copy().equals(step.copy()));
  }

  /** Whether a commit applied every leg of the first transfer that the slots lack. */
  private static boolean movedItsMoney(Map.Entry<Anomaly, Filing> entry, LossExhibit loss) {
    Transfer first = Objects.requireNonNull(loss.first());
    Anomaly anomaly = entry.getKey();
    if (entry.getValue().exhibit() instanceof PlacementExhibit placement) {
      return anomaly.kind() == Kind.MISPLACED_LEG && placement.id().equals(TransferId.of(first));
    }
    return (loss.position() == 0 || loss.position() == anomaly.badAt())
        && bareLegs(entry)
            .filter(
                legs ->
                    legs.size() == first.legs()
                        && legs.entrySet().stream()
                            .allMatch(leg -> first.move(leg.getKey()) == leg.getValue()))
            .isPresent();
  }

  /** The legs of a step that moved money with no receipt, by account. */
  private static Optional<Map<Long, Long>> bareLegs(Map.Entry<Anomaly, Filing> entry) {
    Anomaly anomaly = entry.getKey();
    if (!(entry.getValue().exhibit() instanceof StepExhibit step)
        || (anomaly.kind() != Kind.STRAY_WRITE && anomaly.kind() != Kind.MISSING_LEG)
        || anomaly.accounts().size() > Operation.MOST_LEGS) {
      return Optional.empty();
    }
    Map<Long, Long> moved = new HashMap<>();
    for (Finding.Account one : anomaly.accounts()) {
      long is = Text.balance(one.actual().get(step.copy()));
      moved.put(
          one.account(),
          one.expected() == null || is == Decimal.MALFORMED ? 0 : is - one.expected());
    }
    boolean written =
        step.changes().stream().map(Exhibit.Change::key).toList().containsAll(moved.keySet());
    boolean oneDebit = moved.values().stream().filter(by -> by <= 0).count() == 1;
    return written
            && oneDebit
            && moved.size() > 1
            && moved.values().stream().mapToLong(by -> by).sum() == 0
        ? Optional.of(moved)
        : Optional.empty();
  }

  /** The loss becomes a further sight of that commit, and so do the legs of its other transfers. */
  private static void restate(
      List<Map.Entry<Anomaly, Filing>> all,
      Map.Entry<Anomaly, Filing> lossEntry,
      LossExhibit loss,
      Anomaly cause) {
    Kind kind = cause.kind() == Kind.STRAY_WRITE ? Kind.MISSING_LEG : cause.kind();
    List<Transfer> first = List.of(Objects.requireNonNull(loss.first()));
    all.replaceAll(
        entry -> {
          Anomaly seen = entry.getKey();
          if (entry.equals(lossEntry)) {
            return Map.entry(as(kind, cause, seen, first), entry.getValue());
          } else if (movedItsMoney(entry, loss)) {
            return Map.entry(as(kind, seen, seen, first), entry.getValue());
          }
          return loss.lost().transfers() > 1
                  && seen.badAt() > cause.badAt()
                  && bareLegs(entry).isPresent()
              ? Map.entry(as(Kind.MISSING_LEG, seen, seen, seen.transfers()), entry.getValue())
              : entry;
        });
  }

  private static Anomaly as(Kind kind, Anomaly place, Anomaly seen, List<Transfer> transfers) {
    return new Anomaly(
        kind,
        seen.copies(),
        seen.examined(),
        place.blame(),
        place.commit(),
        place.goodThrough(),
        place.badAt(),
        transfers,
        seen.accounts(),
        null,
        place.remark());
  }
}
