package io.ledgerwatch.api;

import java.util.Locale;

/**
 * How an adapter writes the accounts of a transfer. Writes to other tables are conditional in every
 * style, and a debit never leaves a negative balance.
 */
public enum Style {
  /** Each write holds only if its row has not changed since Ledgerwatch read it. */
  CONDITIONAL,
  /** The transaction reads each balance itself, then writes the result with no condition. */
  READ_WRITE,
  /** The same, with reads that lock. */
  LOCKING,
  /** The store adds the difference. */
  RELATIVE,
  /** The store's own function makes each {@link Payment}. Any plain write is conditional. */
  CUSTOM;

  /** Whether an account's write stands for its difference: the new value less the expected one. */
  public boolean writesDifferences() {
    return this != CONDITIONAL && this != CUSTOM;
  }

  /** The value of {@code load.style}, such as {@code read-write}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
