package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Dispute;
import java.util.List;

/**
 * What the store told a worker, and how the transfer was settled.
 *
 * @param position as in {@link LossExhibit}
 * @param through a position read since
 */
public record DisputeExhibit(Dispute dispute, long position, long through, List<Slot> slots)
    implements Exhibit {
  @Override
  public String subject() {
    return "dispute " + dispute.told().id();
  }

  @Override
  public long fullness() {
    return slots.size() + slots.stream().filter(Slot::current).count();
  }
}
