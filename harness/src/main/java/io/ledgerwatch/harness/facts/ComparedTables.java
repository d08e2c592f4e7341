package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import java.util.List;

/**
 * How far the tables of a team's own ledger are known to be the same on all members.
 *
 * @param agreed the latest of the close's last heartbeats at or after which all members have agreed
 * @param through a position before the snapshots in which they did
 */
public record ComparedTables(long agreed, long through) implements Part<ComparedTables> {
  public static final ComparedTables NONE = new ComparedTables(0, 0);

  public boolean isDone() {
    return agreed > 0;
  }

  @Override
  public ComparedTables merge(ComparedTables other) {
    return new ComparedTables(Math.max(agreed, other.agreed), Math.max(through, other.through));
  }

  /** See {@link Duty#TABLES}. */
  List<Reason> undone() {
    String text = "After the load, the ledger's tables could not be compared between the members.";
    return isDone() ? List.of() : List.of(new Reason(ReasonCode.CLOSING_INCOMPLETE, text));
  }
}
