package io.ledgerwatch.audit.workload;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Decimal;

/**
 * The accounts of a run, the rules for their rows, and the settings from which a {@link Workload}
 * draws transfers among them. An account's number is its key.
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

  /** Whether the key is that of one of this bank's accounts. */
  public boolean has(long key) {
    return key < accounts;
  }

  /** The end of this bank's accounts in a range. It is not above the start if there are none. */
  public long endIn(KeyRange range) {
    return Math.min(range.to(), accounts);
  }

  public long openingBalance(long account) {
    return total / accounts + (account < total % accounts ? 1 : 0);
  }

  /** The end of the run of accounts that begins with this one and opens with the same balance. */
  public long endOfEqualOpening(long account) {
    long richer = total % accounts;
    return account < richer ? richer : accounts;
  }

  /**
   * Whether a row of the accounts' table is well formed. Its balance may still be wrong.
   *
   * @param balance as {@link Decimal#read} gives it
   */
  public boolean allows(long key, long balance) {
    return has(key) && balance != Decimal.MALFORMED;
  }

  /** Whether an account of a sound store can hold so much. */
  public boolean isWithinLimits(long balance) {
    return balance >= 0 && balance <= total;
  }

  /** Whether the count and the sum of all rows in one snapshot are right. */
  public boolean conserves(long rows, long sum) {
    return rows == accounts && sum == total;
  }
}
