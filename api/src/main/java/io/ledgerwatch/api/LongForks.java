package io.ledgerwatch.api;

/**
 * What a run does about long forks. A member may show a commit before one that comes earlier in its
 * history. The other members replay that history in order, so two readers can then disagree about
 * which of the two came first.
 */
public enum LongForks {
  /** They are not looked for, as the store has no such members, or its history cannot show them. */
  UNSOUGHT,
  /** They are legal. The report says how many were seen. */
  COUNTED,
  /** The plan asks for one order, so they are looked for all the time, and fail the run. */
  FORBIDDEN
}
