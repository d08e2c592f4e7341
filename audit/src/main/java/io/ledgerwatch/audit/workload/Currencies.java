package io.ledgerwatch.audit.workload;

/** Finds accounts of one currency. An account's currency is its number modulo {@code count}. */
record Currencies(long accounts, int count) {
  Currencies(Bank bank) {
    this(bank.accounts(), bank.terms().mix().currencies());
  }

  int of(long account) {
    return count == 1 ? 0 : (int) (account % count);
  }

  /** Any account of a currency, each as likely as the others. */
  long anyIn(int currency, long random, int choice) {
    long size = (accounts - currency + count - 1) / count;
    return currency + count * Draws.below(size, random, choice);
  }

  /** The next account of the same currency; after the last one, the first. */
  long next(long account) {
    return account + count < accounts ? account + count : of(account);
  }
}
