package io.ledgerwatch.harness.reads;

import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Weights;
import org.jspecify.annotations.Nullable;

/**
 * What is kept of a {@link PieceTally} of some changes, to compare two lists of them. These add up
 * over stretches of history, and over ranges of keys.
 *
 * @param receipts the fingerprint of {@link PieceTally#transfers}
 * @param accounts null if not all accounts were listed
 */
public record ListedSums(long receipts, @Nullable Accounts accounts) {
  /**
   * The fingerprint of {@link PieceTally#rows}, and what the commit check needs: a later write can
   * hide a missing leg from the fingerprint.
   */
  record Accounts(long balances, long unreceipted, long surplus, long malformed) {
    Accounts plus(Accounts other) {
      return new Accounts(
          balances + other.balances,
          Weights.plus(unreceipted, other.unreceipted),
          surplus + other.surplus,
          malformed + other.malformed);
    }
  }

  public static ListedSums of(PieceTally tally, boolean allAccounts) {
    Accounts accounts =
        new Accounts(
            tally.rows().fingerprint(), tally.unreceipted(), tally.surplus(), tally.malformed());
    return new ListedSums(tally.transfers().fingerprint(), allAccounts ? accounts : null);
  }

  ListedSums plusReceipts(long fingerprint) {
    return new ListedSums(receipts + fingerprint, accounts);
  }

  public ListedSums plus(ListedSums other) {
    return new ListedSums(
        receipts + other.receipts,
        accounts == null || other.accounts == null ? null : accounts.plus(other.accounts));
  }

  /**
   * Whether two copies' lists of one area cannot be of the same commits. Only copies with the same
   * positions must have as many changes.
   */
  public boolean differFrom(ListedSums other, boolean samePositions) {
    return receipts != other.receipts
        || (accounts != null
            && other.accounts != null
            && (samePositions
                ? !accounts.equals(other.accounts)
                : accounts.balances != other.accounts.balances));
  }

  /** Whether these cannot be of the same changes as a list that has passed every check. */
  public boolean contradict(ListedSums sound) {
    return differFrom(sound, false)
        || (accounts != null
            && sound.accounts != null
            && (accounts.unreceipted != 0 || accounts.surplus > 0 || accounts.malformed > 0));
  }
}
