package io.ledgerwatch.audit.workload;

/**
 * The operations that a run draws besides transfers between two accounts.
 *
 * @param legs the most that one payment has
 * @param currencies an account's currency is its number modulo this
 * @param holds the share of operations that place, capture or void one of the {@link HoldPool}
 * @param sharedLimits whether some holds come in pairs, of which only one may exist at a time
 */
public record Mix(int legs, int currencies, double holds, boolean sharedLimits) {
  public static final Mix PLAIN = new Mix(2, 1, 0, false);
  public static final int MOST_CURRENCIES = 16;

  /** Whether it draws more than one {@link OperationKind}. */
  public boolean hasSeveralKinds() {
    return legs > 2 || holds > 0;
  }

  /** A payment never has one account twice, and all its legs may be in one currency. */
  public long leastAccounts() {
    return (long) legs * currencies;
  }
}
