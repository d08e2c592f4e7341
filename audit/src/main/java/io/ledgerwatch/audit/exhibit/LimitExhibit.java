package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Transfer;
import java.util.List;

/**
 * A stretch of the members' history of two holds that share a limit.
 *
 * @param copies those that had passed every other check with these commits. The first is the member
 *     whose history showed the last of them
 * @param existing those of the two that had a row before the first of the operations
 * @param operations in order, each with a member's own position as its version
 * @param exact whether the last one's position is one that findings use
 * @param after a heartbeat's position before the last of the operations
 * @param through a heartbeat's position that is not before it
 */
public record LimitExhibit(
    List<String> copies,
    List<Long> existing,
    List<Transfer> operations,
    boolean exact,
    long after,
    long through)
    implements Exhibit {
  @Override
  public String subject() {
    return "limit broken by " + operations.stream().map(Transfer::id).reduce("", (a, b) -> b);
  }

  @Override
  public long fullness() {
    return copies.size();
  }
}
