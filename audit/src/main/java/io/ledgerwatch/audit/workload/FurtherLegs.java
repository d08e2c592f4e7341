package io.ledgerwatch.audit.workload;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import java.util.Arrays;
import java.util.List;

/**
 * Draws the legs of a payment beyond its first two. Each is one more payee of the last payer, or as
 * likely one more payer of the last payee, so that hot accounts neither gain nor lose by them. With
 * several currencies, two legs may begin a part in another currency. Every part sums to zero.
 *
 * <p>Their accounts are drawn evenly. Eight hot accounts would nearly always meet a conflict.
 */
record FurtherLegs(Currencies currencies, int mostLegs, long maxAmount) {
  // What is drawn for the payment, and then for each leg.
  private static final int LEGS = 0;
  private static final int AMOUNT = 1;
  private static final int ACCOUNT = 2;
  private static final int SECOND_ACCOUNT = 3;
  private static final int CONVERTS = 4;
  private static final int CURRENCY = 5;
  private static final int GAINS = 6;

  Receipt addTo(Receipt transfer, long random) {
    int legs = 2 + (int) Draws.below(mostLegs - 1, random, LEGS);
    if (legs == 2) {
      return transfer;
    }
    long[] accounts = new long[legs];
    long[] by = new long[legs];
    accounts[0] = transfer.from();
    accounts[1] = transfer.to();
    by[1] = transfer.amount();
    int payer = 0;
    for (int leg = 2; leg < legs; ) {
      long own = Hash.mix(random, -leg);
      long amount = 1 + Draws.below(maxAmount, own, AMOUNT);
      int currency = currencies.of(accounts[payer]);
      if (currencies.count() > 1 && leg + 1 < legs && Draws.coin(own, CONVERTS)) {
        currency += 1 + (int) Draws.below(currencies.count() - 1, own, CURRENCY);
        currency %= currencies.count();
        payer = leg;
        name(accounts, leg, currencies.anyIn(currency, own, ACCOUNT));
        by[leg++] = -amount;
        name(accounts, leg, currencies.anyIn(currency, own, SECOND_ACCOUNT));
        by[leg++] = amount;
      } else {
        boolean gains = Draws.coin(own, GAINS);
        name(accounts, leg, currencies.anyIn(currency, own, ACCOUNT));
        by[leg] = gains ? amount : -amount;
        by[gains ? payer : payer + 1] -= by[leg++];
      }
    }
    Leg[] further = new Leg[legs - 2];
    Arrays.setAll(further, i -> new Leg(accounts[i + 2], by[i + 2]));
    return new Receipt(transfer.sequence(), accounts[0], accounts[1], by[1], List.of(further));
  }

  /** Gives a leg this account, or the next one that no earlier leg has. */
  private void name(long[] accounts, int leg, long account) {
    accounts[leg] = account;
    for (int earlier = 0; earlier < leg; earlier++) {
      if (accounts[earlier] == account) {
        name(accounts, leg, currencies.next(account));
        return;
      }
    }
  }
}
