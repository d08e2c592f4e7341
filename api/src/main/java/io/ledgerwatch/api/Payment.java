package io.ledgerwatch.api;

import org.jspecify.annotations.Nullable;

/**
 * What one transaction of the style {@link Style#CUSTOM} asks of the store's own function {@code
 * transfer}. The adapter does these in order, and rolls all back and refuses if one fails:
 *
 * <ol>
 *   <li>makes the transaction's one write, its receipt;
 *   <li>calls the function, which must return true;
 *   <li>for a repeat, reads the {@link Original}, with no lock.
 * </ol>
 *
 * @param id the idempotency key. A repeat has all the arguments of its original
 * @param fee 0 in a run without fees, whose function takes no {@code feeAccount} and no {@code fee}
 * @param original null unless this is a repeat
 * @param call if it is not null, it is made in place of {@code transfer}. Only an adapter that
 *     {@link StoreAdapter#takesHolds} gets one
 */
public record Payment(
    String id,
    long source,
    long target,
    long amount,
    long feeAccount,
    long fee,
    @Nullable Original original,
    @Nullable LedgerCall call) {

  /** A call of {@code transfer}. */
  public Payment(
      String id,
      long source,
      long target,
      long amount,
      long feeAccount,
      long fee,
      @Nullable Original original) {
    this(id, source, target, amount, feeAccount, fee, original, null);
  }

  /** A call of another function. */
  public Payment(String id, LedgerCall call, @Nullable Original original) {
    this(id, 0, 0, 0, 0, 0, original, call);
  }

  /**
   * A slot that holds this value only if the payment that is repeated has committed. Without that
   * payment a sound function moves the money. It is read after the call, as the two may overlap.
   */
  public record Original(long key, String value) {}
}
