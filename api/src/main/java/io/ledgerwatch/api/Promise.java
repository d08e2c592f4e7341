package io.ledgerwatch.api;

/** What a store promises beyond atomic commits. Each promise adds a check; blame needs none. */
public enum Promise {
  /** A commit has the same position on every member. */
  SAME_POSITIONS,
  /** The reply to a commit gives its position on the members. Needs {@link #SAME_POSITIONS}. */
  POSITION_IN_REPLY,
  /** {@link Store#readLatest} shows every commit that was acknowledged before it was sent. */
  FRESH_READS,
  /**
   * A member's history lists every write, also one of the value that the row has already. A write
   * that it lacks is then named even if that member can no longer be read.
   */
  HISTORY_LISTS_EVERY_WRITE
}
