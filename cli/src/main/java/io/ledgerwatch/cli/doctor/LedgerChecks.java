package io.ledgerwatch.cli.doctor;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.Payment;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.workload.Terms;
import java.util.List;
import java.util.Optional;

/** Tries what the plan brings itself: its function {@code transfer}, and its checks. */
final class LedgerChecks {
  private static final long FEE_ACCOUNT = 0;
  private static final long SOURCE = 5;
  private static final long SLOT = CheckSteps.slot(800);
  private static final long AMOUNT = 3;

  private final CheckSteps bank;
  private final CheckedStore patient;
  private final Terms terms;

  /** The next account of the source's currency. */
  private final long target;

  LedgerChecks(CheckSteps bank, Terms terms) {
    this.terms = terms;
    target = SOURCE + terms.mix().currencies();
    this.bank = bank;
    patient = bank.patient();
  }

  String transfer() {
    long fee = Math.min(terms.fee(), 2);
    List<Long> opening = balances();
    List<Long> paid =
        List.of(opening.get(0) - AMOUNT - fee, opening.get(1) + AMOUNT, opening.get(2) + fee);
    Commit first =
        pay(SLOT, new Payment("w0-1-0", SOURCE, target, AMOUNT, FEE_ACCOUNT, fee, null))
            .orElseThrow(
                () ->
                    new ContractBreach(
                        "it refused or failed to pay %d from a balance of %d"
                            .formatted(AMOUNT, opening.get(0))));
    requireBalances(paid, "a payment of " + AMOUNT + (fee == 0 ? "" : " with a fee of " + fee));
    long tooMuch = paid.get(0) + terms.overdraft() - fee + 1;
    ContractBreach.require(
        pay(SLOT + 1, new Payment("w0-1-1", SOURCE, target, tooMuch, FEE_ACCOUNT, fee, null))
            .isEmpty(),
        "it took %d from a balance of %d, and bank.overdraft is %d",
        tooMuch + fee,
        paid.get(0),
        terms.overdraft());
    if (terms.repeat() > 0) {
      Payment.Original original = new Payment.Original(SLOT, first.first().after());
      var unused =
          pay(SLOT + 2, new Payment("w0-1-0", SOURCE, target, AMOUNT, FEE_ACCOUNT, fee, original));
      requireBalances(paid, "a repeat of that payment");
    }
    String refuses = "refuses an overdraft";
    if (terms.overdraft() > 0) {
      overdrawAndRepay(tooMuch - 1, fee);
      refuses += " only beyond " + terms.overdraft();
    }
    return terms.repeat() == 0
        ? "it moves the money, and " + refuses
        : "it moves the money, " + refuses + ", and moves nothing in a repeat";
  }

  private void overdrawAndRepay(long amount, long fee) {
    ContractBreach.require(
        pay(SLOT + 3, new Payment("w0-1-3", SOURCE, target, amount, FEE_ACCOUNT, fee, null))
            .isPresent(),
        "it refused to take an account to -%d, which bank.overdraft allows",
        terms.overdraft());
    ContractBreach.require(
        pay(SLOT + 4, new Payment("w0-1-4", target, SOURCE, amount, FEE_ACCOUNT, fee, null))
            .isPresent(),
        "it refused a payment to an account that is overdrawn");
  }

  /** The accounts are not the plan's bank, so any rows say nothing of a check. */
  String queries(List<CheckQuery> queries) {
    bank.settle(bank.now());
    Snapshots snapshots = patient.store().snapshots().orElseThrow();
    for (CheckedCopy member : bank.atomic(copy -> !copy.kind().downstream())) {
      for (CheckQuery query : queries) {
        try (Snapshots.Snapshot snapshot = patient.ask(() -> snapshots.open(member.name()))) {
          patient.within(query.limit(), snapshot.check(query));
        } catch (StoreException e) {
          throw new ContractBreach(
              "\"%s\" did not run on %s: %s"
                  .formatted(query.name(), member.name(), e.getMessage()));
        }
      }
    }
    return "each runs on every member";
  }

  private Optional<Commit> pay(long slot, Payment payment) {
    Transactions batch = new Transactions(1);
    patient.add(batch, slot, patient.until(() -> patient.readLatest(slot)), 0);
    batch.end(payment);
    return patient.commit(batch).get(0);
  }

  private void requireBalances(List<Long> right, String after) {
    List<Long> left = balances();
    ContractBreach.require(
        left.equals(right),
        "after %s, its source, its target and account %d have %s, and should have %s",
        after,
        FEE_ACCOUNT,
        left,
        right);
  }

  private List<Long> balances() {
    return bank.current(SOURCE, target, FEE_ACCOUNT).stream().map(Decimal::read).toList();
  }
}
