package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Transfer;

/**
 * The earliest transfer that a follower's slots lack, though the audit had passed it there.
 *
 * @param through where that transfer was, or else a later position
 * @param isTheFirst whether it was just there, and the follower can lack no earlier one
 * @param wrongAt where the follower was first found wrong
 * @param reached what that transfer's slot has reached on the follower
 * @param passed a position that the follower had passed, by its heartbeat
 * @param witnessReached what the slot has reached on a member
 */
public record VanishedExhibit(
    String copy,
    Transfer first,
    long through,
    boolean isTheFirst,
    long wrongAt,
    long reached,
    long passed,
    String witness,
    long witnessReached)
    implements Exhibit {
  @Override
  public String subject() {
    return "vanished from " + copy;
  }

  @Override
  public long fullness() {
    return (isTheFirst ? Long.MAX_VALUE : 0) - through;
  }
}
