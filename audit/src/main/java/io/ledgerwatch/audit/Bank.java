package io.ledgerwatch.audit;

import io.ledgerwatch.api.KeyRange;

/**
 * The accounts of a run and how transfers among them are drawn. An account's number is its key.
 *
 * @param skew the Zipf exponent of the accounts attempted; 0 is uniform
 */
public record Bank(long seed, long accounts, long total, double skew, long maxAmount, Terms terms) {

  public Bank(long seed, long accounts, long total, double skew, long maxAmount) {
    this(seed, accounts, total, skew, maxAmount, Terms.PLAIN);
  }

  public KeyRange keys() {
    return new KeyRange(0, accounts);
  }

  public long openingBalance(long account) {
    return total / accounts + (account < total % accounts ? 1 : 0);
  }
}
