package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.join.Join;
import java.util.Map;

/**
 * Every check has passed on every copy through a heartbeat. A new leader starts from here.
 *
 * @param position the heartbeat's on the members
 * @param positions each copy's own
 * @param rows the accounts there
 * @param slots the slots and markers there
 * @param holds a bit for each hold under a shared limit that exists there
 */
public record Progress(
    Heartbeat heartbeat,
    long position,
    Map<String, Long> positions,
    Tally rows,
    Join.State join,
    SlotTotals slots,
    long holds) {

  /** At the opening. */
  public Progress(
      Heartbeat heartbeat,
      long position,
      Map<String, Long> positions,
      Tally rows,
      Join.State join) {
    this(heartbeat, position, positions, rows, join, SlotTotals.opening(position), 0);
  }

  public long window() {
    return heartbeat.ordinal();
  }
}
