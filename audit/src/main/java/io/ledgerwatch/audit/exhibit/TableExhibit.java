package io.ledgerwatch.audit.exhibit;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The digests of one table of a team's ledger, after the load. All members had the same receipts.
 *
 * @param rounds each gives every member's digest. A round's snapshots show a heartbeat that was
 *     sent after the round before it had ended
 * @param through a position that came after the last round
 */
public record TableExhibit(String table, List<Map<String, String>> rounds, long through)
    implements Exhibit {
  /** A table that only changes between two reads does not differ in the same way so many times. */
  public static final int ROUNDS = 3;

  /** Whether the table stood still on every member, and was not the same on all. */
  public boolean differsAtRest() {
    return rounds.size() >= ROUNDS
        && Set.copyOf(rounds).size() == 1
        && Set.copyOf(rounds.get(0).values()).size() > 1;
  }

  @Override
  public Exhibit boundedBy(long position) {
    return new TableExhibit(table, rounds, Exhibit.bound(through, position));
  }

  @Override
  public String subject() {
    return "table " + table;
  }

  @Override
  public long fullness() {
    return -through;
  }
}
