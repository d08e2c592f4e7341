package io.ledgerwatch.harness.worker;

/** What a round does with transfers that share an account with an earlier one. */
enum Sharing {
  /** Each builds on the earlier one's write. */
  CHAINED,

  /** They are not sent. */
  LEFT_OUT,

  /**
   * The first of them races the earlier one, in a call each, and the others are not sent. A store
   * may try the transactions of one call in turn, and rounds need not overlap. So nothing else is
   * sure to test its isolation.
   */
  RACING
}
