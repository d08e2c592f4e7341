package io.ledgerwatch.audit;

import java.util.Locale;

/**
 * What can be wrong. Each names the shape of the rows, and none the cause inside a store. Where one
 * commit shows several, the earlier constant names it.
 */
public enum Kind {
  SPLIT_BRAIN("writes were acknowledged apart from the other members, which lack them"),
  LOST_HISTORY("acknowledged commits are gone"),
  RENUMBERED("commits have other versions than on the other copies, in the same order"),
  BAD_OPENING("the accounts did not hold their opening balances"),
  INVENTED_COMMIT("a receipt names a transfer that no worker sent"),
  ABORTED_COMMIT("a transfer that was aborted is applied"),
  REPEATED_COMMIT("a transfer that had been applied is applied again"),
  MISPLACED_COMMIT("a transfer is applied at another version than its own"),
  MALFORMED_ROW("a row was deleted, added, or given a value that Ledgerwatch never writes"),
  MISPLACED_LEG("part of a transfer went to the wrong row"),
  MISSING_LEG("only part of a transfer is applied"),
  STRAY_WRITE("a row was written that no transfer accounts for"),
  MISSING_COMMIT("a committed transaction is missing"),
  WRONG_AMOUNT("a balance moved by another amount than its receipt says"),
  WRONG_BALANCE("the rows read at the commit are not what it should have left"),
  UNLISTED_COMMIT("a transfer is applied, and the history lacks its commit"),
  DAMAGED_ROW("a stored row changed, and no commit changed it"),
  UNDONE_COMMIT("a committed row later went back to what it held before the commit"),
  WRONG_READ("a read gave an answer that the store itself contradicts"),
  DISPUTED_OUTCOME("the store told a worker one outcome, and the transfer's slot shows another"),
  BROKEN_LIMIT("two holds exist at once, though the limit that they share covers only one"),
  FAILED_CHECK("a check of the plan gave rows"),
  WRONG_STATEMENT("two answers in one transaction differ, though they must agree"),
  DIFFERING_TABLE("a table of the ledger has other rows on one member than on another");

  private final String meaning;

  Kind(String meaning) {
    this.meaning = meaning;
  }

  /** The name in reports, such as {@code missing-leg}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public String meaning() {
    return meaning;
  }
}
