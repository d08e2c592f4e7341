package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Transfer;
import java.util.List;

/**
 * What one of the plan's checks gave in a snapshot of one member.
 *
 * @param after a position before the last snapshot in which it gave no row
 * @param nextHeartbeat the ordinal of one that comes after all that this snapshot holds
 * @param through that one's position or a later one; {@link Finding#UNBOUNDED} until one is known
 * @param heldOn the members on which it gave no row beyond that position
 * @param named committed transfers whose ids are among the rows, as far as their places are known
 */
public record CheckExhibit(
    String check,
    String query,
    String copy,
    CheckRows answer,
    long after,
    long nextHeartbeat,
    long through,
    List<String> heldOn,
    List<Transfer> named)
    implements Exhibit {

  /** The same, with what has been learned since. */
  public CheckExhibit with(long position, List<String> sound, List<Transfer> transfers) {
    return new CheckExhibit(
        check, query, copy, answer, after, nextHeartbeat, position, sound, transfers);
  }

  @Override
  public String subject() {
    return "check on " + copy + ": " + check;
  }

  /** The earliest snapshot is kept. */
  @Override
  public long fullness() {
    return (through == Finding.UNBOUNDED ? 0L : 1L)
        + heldOn.size()
        + named.size()
        - (nextHeartbeat << 16);
  }
}
