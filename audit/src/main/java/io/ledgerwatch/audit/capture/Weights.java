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

  private static final int UNUSED_BITS = 6;

  private Weights() {}

  public static long plus(long one, long other) {
    long sum = one + other;
    long wrapped = sum + WRAP * carry(one, other, sum);
    return Long.compareUnsigned(wrapped, PRIME) >= 0 ? wrapped + WRAP : wrapped;
  }

  /** It is 1 for half of all sums, so it is found without a branch. */
  private static long carry(long one, long other, long sum) {
    return ((one & other) | ((one | other) & ~sum)) >>> (Long.SIZE - 1);
  }

  /** Adds an amount, which may be negative, at the weight of a hash. */
  public static long add(long sum, long hash, long amount) {
    long size = Math.abs(amount);
    long weight = hash >>> UNUSED_BITS;
    long low = weight * size;
    // The high half is below 2^57, so it is still below the prime once it is wrapped.
    long product = plus(Math.multiplyHigh(weight, size) * WRAP, plus(low, 0));
    return plus(sum, amount < 0 && product != 0 ? PRIME - product : product);
  }

  /** Adds what a transfer does to the weight of all balances. */
  public static long move(long sum, long hashKey, Receipt transfer) {
    Sum moved = new Sum();
    moved.move(hashKey, transfer);
    return plus(sum, moved.value());
  }

  /**
   * What {@link #add} would give for many amounts, in 128 bits that are reduced only at the end.
   */
  static final class Sum {
    private long low;

    /** An amount changes it by little more than 2^25, which leaves room for 2^37 of them. */
    private long high;

    private long ofLargeAmounts;

    void add(long hash, long amount) {
      if (amount != (int) amount) {
        ofLargeAmounts = Weights.add(ofLargeAmounts, hash, amount);
        return;
      }
      long weight = hash >>> UNUSED_BITS;
      long product = weight * amount;
      high += Math.multiplyHigh(weight, amount) + carry(low, product, low + product);
      low += product;
    }

    void move(long hashKey, Receipt transfer) {
      for (int leg = 0, legs = transfer.legs(); leg < legs; leg++) {
        long account = transfer.account(leg);
        add(Hash.mix(hashKey, account), transfer.move(account));
      }
    }

    long value() {
      return Weights.add(plus(plus(low, 0), ofLargeAmounts), WRAP << UNUSED_BITS, high);
    }
  }
}
