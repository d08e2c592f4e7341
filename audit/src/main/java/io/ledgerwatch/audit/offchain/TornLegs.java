package io.ledgerwatch.audit.offchain;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.join.RecentReceipts.Place;
import io.ledgerwatch.audit.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds where a loss begins if the accounts went back to other moments than the receipts. An
 * account may lack legs of transfers that were kept, or have legs of those that were lost.
 *
 * @param past the latest receipts, the last first
 * @param lostAt the first position whose receipts are known to be gone
 */
record TornLegs(Workload workload, List<Place> past, Predicate<TransferId> isKept, long lostAt) {
  /**
   * Empty unless the legs explain every account. Legs may add up to nothing, so an earlier one can
   * be gone too.
   *
   * @param errors by how much each wrong account is above what the kept receipts leave
   */
  Optional<Transfer> first(Map<Long, Long> errors) {
    return firstWithoutALeg(errors).or(() -> firstBesideLostLegs(errors));
  }

  /** Takes each account back, leg by leg, until it has the balance that it has now. */
  private Optional<Transfer> firstWithoutALeg(Map<Long, Long> errors) {
    Map<Long, Long> left = new HashMap<>(errors);
    for (Place place : past) {
      if (!left.isEmpty() && place.position() < lostAt && isKept.test(place.id())) {
        receipt(place).forEachLeg((account, move) -> correct(left, account, move));
        if (left.isEmpty()) {
          return Optional.of(transfer(place));
        }
      }
    }
    return Optional.empty();
  }

  /** Takes each account forward through the lost transfers, and the others back. */
  private Optional<Transfer> firstBesideLostLegs(Map<Long, Long> errors) {
    List<Place> lost =
        past.stream().filter(one -> one.position() >= lostAt && !isKept.test(one.id())).toList();
    Map<Long, Long> left = new HashMap<>(errors);
    for (int i = lost.size() - 1; i >= 0 && !left.isEmpty(); i--) {
      receipt(lost.get(i)).forEachLeg((account, move) -> correct(left, account, -move));
    }
    if (left.size() == errors.size()) {
      return Optional.empty();
    }
    left.replaceAll((account, by) -> errors.get(account));
    return left.isEmpty()
        ? Optional.of(transfer(lost.get(lost.size() - 1)))
        : firstWithoutALeg(left);
  }

  private static void correct(Map<Long, Long> errors, long account, long move) {
    errors.computeIfPresent(account, (key, by) -> by == -move ? null : by + move);
  }

  private Receipt receipt(Place place) {
    return workload.draw(place.id().stream(), place.id().sequence());
  }

  private Transfer transfer(Place place) {
    return Transfer.of(
        place.id().stream(), receipt(place), Outcome.COMMITTED, place.position(), false);
  }
}
