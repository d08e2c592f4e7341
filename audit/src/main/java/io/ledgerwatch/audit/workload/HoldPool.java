package io.ledgerwatch.audit.workload;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Hash;

/**
 * The holds of a bank. A hold is an account whose row exists only while it has money.
 * <i>Placing</i> one inserts the row, and <i>capturing</i> or <i>voiding</i> it deletes the row.
 *
 * <p>Their keys are a pool of fixed size just above the accounts, so nothing piles up. An operation
 * is drawn without a look at the store, so a hold's amount and parties follow from its key. Two
 * neighbours of one currency are <i>partners</i>: they have one amount, and each one's payer is the
 * other's payee. So captures do not drain the payers, however long a run is.
 *
 * <p>In a team's own ledger a hold's row is a lasting escrow account, and the ledger's functions
 * keep the hold itself in tables of their own.
 */
public record HoldPool(Bank bank) {
  /** The first so many are those that rivals are drawn for, and that can share limits. */
  public static final int CONTESTED = 32;

  private static final int LEAST = 8;
  private static final int MOST = 1 << 14;
  private static final int ACCOUNTS_FOR_EACH = 8;

  // What is drawn for a pair of partners.
  private static final int AMOUNT = 0;
  private static final int ONE_PARTY = 1;
  private static final int OTHER_PARTY = 2;

  /** Each currency has as many pairs as the others; 0 in a run without holds. */
  public int count() {
    if (bank.terms().mix().holds() == 0) {
      return 0;
    }
    int wanted = (int) Math.max(LEAST, Math.min(MOST, bank.accounts() / ACCOUNTS_FOR_EACH));
    return Math.max(1, wanted / (2 * currencies())) * 2 * currencies();
  }

  /** Whether a hold with no money has no row. */
  public boolean comeAndGo() {
    return count() > 0 && !bank.terms().custom();
  }

  public KeyRange keys() {
    return new KeyRange(bank.accounts(), bank.accounts() + count());
  }

  public boolean has(long key) {
    return key >= bank.accounts() && key < bank.accounts() + count();
  }

  /** Its place in an order, from 0, in which each even number is followed by its partner. */
  public int number(long hold) {
    int offset = (int) (hold - bank.accounts());
    int inBlock = offset % (2 * currencies());
    return offset - inBlock + inBlock % currencies() * 2 + inBlock / currencies();
  }

  /** The hold with a {@link #number}. */
  public long numbered(int number) {
    int inBlock = number % (2 * currencies());
    return bank.accounts() + (number - inBlock + inBlock % 2 * currencies() + inBlock / 2);
  }

  public long partner(long hold) {
    return numbered(number(hold) ^ 1);
  }

  /** Whether this is a hold that may not exist while its partner does. */
  public boolean sharesALimit(long key) {
    return bank.terms().mix().sharedLimits() && has(key) && number(key) < CONTESTED;
  }

  /** What the hold has whenever it exists. */
  public long amount(long hold) {
    return 1 + Draws.below(bank.maxAmount(), ofPair(hold), AMOUNT);
  }

  /** The account to which a void returns the money. A capture pays the partner's payer. */
  public long payer(long hold) {
    long random = ofPair(hold);
    Currencies currencies = new Currencies(bank);
    long one = currencies.anyIn(currencies.of(hold), random, ONE_PARTY);
    if (number(hold) % 2 == 0) {
      return one;
    }
    long other = currencies.anyIn(currencies.of(one), random, OTHER_PARTY);
    return other == one ? currencies.next(one) : other;
  }

  /** The hold that an operation places, captures or voids; -1 if it has none. */
  public long of(Operation operation) {
    if (operation.repeats()) {
      return -1;
    }
    return has(operation.to()) ? operation.to() : has(operation.from()) ? operation.from() : -1;
  }

  /** The row that an operation must find absent, and does not write; -1 if there is none. */
  public long mustBeAbsentFor(Operation operation) {
    return sharesALimit(operation.to()) ? partner(operation.to()) : -1;
  }

  private int currencies() {
    return bank.terms().mix().currencies();
  }

  private long ofPair(long hold) {
    return Hash.mix(Hash.key(bank.seed()), -1L - number(hold) / 2);
  }
}
