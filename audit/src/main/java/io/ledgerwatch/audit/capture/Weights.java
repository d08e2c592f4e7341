package io.ledgerwatch.audit.capture;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;

/**
 * Sums of amounts, each times a hash, modulo the prime 2^64 - 59, of which no error in a balance
 * can be a multiple. Unlike a fingerprint such a sum is linear: two changes of +2 and +3 weigh what
 * one of +5 does. So commits that share a position can be checked by their net effect, and a
 * transfer can be added to a snapshot without reading its rows.
 */
public final class Weights {
  /** What 2^64 is, modulo the prime. */
  private static final long WRAP = 59;

  /** Unsigned, as all sums are. */
  private static final long PRIME = -WRAP;

  private Weights() {}

  public static long plus(long one, long other) {
    long sum = one + other;
    boolean over = Long.compareUnsigned(sum, one) < 0 || Long.compareUnsigned(sum, PRIME) >= 0;
    return over ? sum + WRAP : sum;
  }

  /** Adds an amount, which may be negative, at the weight of a hash. */
  public static long add(long sum, long hash, long amount) {
    long size = Math.abs(amount);
    long weight = hash >>> 6;
    long low = weight * size;
    // The high half is below 2^57, so it is still below the prime once it is wrapped.
    long product = plus(Math.multiplyHigh(weight, size) * WRAP, plus(low, 0));
    return plus(sum, amount < 0 && product != 0 ? PRIME - product : product);
  }

  /** Adds what a transfer does to the weight of all balances. */
  public static long move(long sum, long hashKey, Receipt transfer) {
    long moved = sum;
    for (int leg = 0; leg < transfer.legs(); leg++) {
      long account = transfer.account(leg);
      moved = add(moved, Hash.mix(hashKey, account), transfer.move(account));
    }
    return moved;
  }
}
