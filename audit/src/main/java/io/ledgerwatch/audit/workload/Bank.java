package io.ledgerwatch.audit.workload;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Decimal;

/**
 * The accounts of a run, the rules for their rows, and the settings from which a {@link Workload}
 * draws operations among them. An account's number is its key.
 *
 * <p>The {@link HoldPool} follow the accounts. To every check a hold is one more account, which
 * opens with 0: {@link HoldRows} shows an absent hold so.
 *
 * <p>To every check a balance is what its account can still spend, so it is never negative: {@link
 * Overdrafts} adds the account's {@link #overdraft} to what the store holds.
 *
 * @param total the sum of the balances as the store holds them
 * @param skew the Zipf exponent of the accounts attempted; 0 is uniform
 */
public record Bank(long seed, long accounts, long total, double skew, long maxAmount, Terms terms) {

  public Bank(long seed, long accounts, long total, double skew, long maxAmount) {
    this(seed, accounts, total, skew, maxAmount, Terms.PLAIN);
  }

  public HoldPool holds() {
    return new HoldPool(this);
  }

  /** The store as every check of this bank must see it. */
  public Store viewOf(Store store) {
    return Overdrafts.over(HoldRows.over(store, this), this);
  }

  /** How many keys it has: the accounts, and then the holds. */
  public long size() {
    return accounts + holds().count();
  }

  public KeyRange keys() {
    return new KeyRange(0, size());
  }

  /** Whether the key is that of one of this bank's accounts or holds. */
  public boolean has(long key) {
    return key < accounts || holds().has(key);
  }

  /** The end of this bank's keys in a range. It is not above the start if there are none. */
  public long endIn(KeyRange range) {
    return Math.min(range.to(), size());
  }

  /** How far below zero the row with this key may be in the store. */
  public long overdraft(long key) {
    return key < accounts ? terms.overdraft() : 0;
  }

  /** The sum of the balances as the checks see them. */
  public long spendable() {
    return total + accounts * terms.overdraft();
  }

  public long openingBalance(long account) {
    return openingAsStored(account) + overdraft(account);
  }

  public long openingAsStored(long account) {
    return account >= accounts ? 0 : total / accounts + (account < total % accounts ? 1 : 0);
  }

  /** The end of the run of accounts that begins with this one and opens with the same balance. */
  public long endOfEqualOpening(long account) {
    long richer = total % accounts;
    return account < richer ? richer : account < accounts ? accounts : size();
  }

  /**
   * Whether a row of the accounts' table is well formed. Its balance may still be wrong.
   *
   * @param balance as {@link Decimal#read} gives it
   */
  public boolean allows(long key, long balance) {
    return key < accounts
        ? balance != Decimal.MALFORMED
        : holds().has(key) && (balance == 0 || balance == holds().amount(key));
  }

  /** Whether an account of a sound store can hold so much. */
  public boolean isWithinLimits(long balance) {
    return balance >= 0 && balance <= spendable();
  }

  /** Whether the count and the sum of all keys in one snapshot are right. */
  public boolean conserves(long rows, long sum) {
    return rows == size() && sum == spendable();
  }

  /** The same for the store's own count and sum, which leave out the holds that are absent. */
  public boolean conservesAsStored(long rows, long sum) {
    return rows >= accounts && rows <= size() && sum == total;
  }
}
