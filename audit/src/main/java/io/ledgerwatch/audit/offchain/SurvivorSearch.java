package io.ledgerwatch.audit.offchain;

import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Weights;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.SurvivorExhibit;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Holds the balances that survived a loss against the receipts that did. A store whose tables went
 * back to different moments keeps receipts without their legs.
 *
 * @param weight that of the copy's balances
 * @param undone the verified transfers that the copy's slots lack
 */
public record SurvivorSearch(
    Bank bank,
    Join.State verified,
    Unverified log,
    Present copy,
    long weight,
    UndoneTransfers undone) {
  private static final int MAX_BALANCES = 32;

  public boolean isWhole() {
    return weight == expectedWeight();
  }

  /**
   * What there is to see of a copy that is not whole.
   *
   * @param rows the verified snapshot, without which no account can be named
   * @param past the latest receipts, the last first
   * @param lostAt the first position whose receipts are known to be gone
   */
  public SurvivorExhibit exhibit(
      String name, Optional<Capture> rows, List<RecentReceipts.Place> past, long lostAt) {
    List<CopyStateMismatch.Balance> wrong =
        new CopyStateSearch(bank, log, copy)
            .wrongBalances(
                rows.filter(any -> undone.areListed()),
                Stream.concat(kept(), undone.reversals()),
                Integer.MAX_VALUE);
    return new SurvivorExhibit(
        name,
        expectedWeight(),
        weight,
        wrong.stream().limit(MAX_BALANCES).toList(),
        firstTorn(wrong, past, lostAt).orElse(null));
  }

  /** The same, where the copy's accounts are too many to hold. */
  public SurvivorExhibit exhibit(String name) {
    return new SurvivorExhibit(name, expectedWeight(), weight, List.of(), null);
  }

  /** From the verified snapshot to what the slots hold. */
  private long expectedWeight() {
    long hashKey = Hash.key(bank.seed());
    return kept()
        .mapToLong(move -> Weights.move(0, hashKey, move))
        .reduce(Weights.plus(verified.weight(), undone.weight()), Weights::plus);
  }

  private Stream<Receipt> kept() {
    return log.keptBy(copy).map(Transfer::receipt);
  }

  private Optional<Transfer> firstTorn(
      List<CopyStateMismatch.Balance> wrong, List<RecentReceipts.Place> past, long lostAt) {
    Map<Long, Long> errors = new HashMap<>();
    for (CopyStateMismatch.Balance row : wrong) {
      if (row.was() == null || Text.balance(row.is()) == Decimal.MALFORMED) {
        return Optional.empty();
      }
      errors.put(row.key(), Text.balance(row.is()) - Text.balance(row.was()) - row.moved());
    }
    if (past.stream().limit(1).allMatch(last -> last.position() < lostAt)) {
      // The transfers just before the loss were never read, so their order is not known.
      Map<TransferId, Transfer> unplaced = new HashMap<>();
      log.keptBy(copy).forEach(one -> unplaced.put(TransferId.of(one), one));
      past.forEach(place -> unplaced.remove(place.id()));
      unplaced.values().forEach(one -> errors.keySet().removeAll(one.accounts()));
    }
    return new TornLegs(new Workload(bank), past, id -> log.isKept(copy, id), lostAt).first(errors);
  }
}
