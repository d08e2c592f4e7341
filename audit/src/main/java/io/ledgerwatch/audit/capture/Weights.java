package io.ledgerwatch.audit.capture;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;

/**
 * Sums of amounts, each times a hash, modulo the prime 2^61 - 1. Unlike a fingerprint such a sum is
 * linear: two changes of +2 and +3 weigh what one of +5 does. So commits that share a position can
 * be checked by their net effect, and a transfer can be added to a snapshot without reading its
 * rows.
 */
public final class Weights {
  private static final long PRIME = (1L << 61) - 1;

  private Weights() {}

  public static long plus(long one, long other) {
    long sum = one + other;
    return sum >= PRIME ? sum - PRIME : sum;
  }

  /** Adds an amount, which may be negative, at the weight of a hash. */
  public static long add(long sum, long hash, long amount) {
    long size = Math.abs(amount);
    long factor = (size & PRIME) + (size >>> 61);
    long weight = hash >>> 4;
    long low = weight * factor;
    long product = (low & PRIME) + (low >>> 61 | Math.multiplyHigh(weight, factor) << 3);
    product = product >= PRIME ? product - PRIME : product;
    return plus(sum, amount < 0 && product != 0 ? PRIME - product : product);
  }

  /** Adds what a transfer does to the weight of all balances. */
  public static long move(long sum, long hashKey, Receipt transfer) {
    long debited = add(sum, Hash.mix(hashKey, transfer.from()), -transfer.amount());
    return add(debited, Hash.mix(hashKey, transfer.to()), transfer.amount());
  }
}
