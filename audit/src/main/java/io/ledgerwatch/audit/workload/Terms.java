package io.ledgerwatch.audit.workload;

/**
 * How a bank's transfers differ from plain ones.
 *
 * @param custom whether the store's own function makes them. It may write any row any number of
 *     times, so only the net change of a balance is judged
 * @param repeat the share of them that is sent again
 * @param fee what each pays to one of the first {@code feeAccounts} accounts; 0 for no fees
 * @param overdraft how far below zero the store's own function may take an account
 */
public record Terms(
    boolean custom, double repeat, long fee, long feeAccounts, Mix mix, long overdraft) {
  public static final Terms PLAIN = new Terms(false, 0, 0, 1);

  public Terms(boolean custom, double repeat, long fee, long feeAccounts) {
    this(custom, repeat, fee, feeAccounts, Mix.PLAIN, 0);
  }

  public Terms with(Mix other) {
    return new Terms(custom, repeat, fee, feeAccounts, other, overdraft);
  }

  public Terms withOverdraft(long limit) {
    return new Terms(custom, repeat, fee, feeAccounts, mix, limit);
  }

  /** The most rows that one operation reads or writes, with its receipt. */
  public int mostRows() {
    return 1 + Math.max(mix.legs(), fee > 0 || mix.sharedLimits() ? 3 : 0);
  }

  /** Whether the account is one of those to which fees are paid, if there are any. */
  public boolean collectsFees(long account) {
    return account < feeAccounts;
  }
}
