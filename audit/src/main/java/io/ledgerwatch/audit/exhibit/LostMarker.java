package io.ledgerwatch.audit.exhibit;

import java.util.List;

/**
 * A fence or a marker that the store acknowledged, against its row. A {@link LossExhibit} says
 * more, and takes its place.
 *
 * @param written the fence's sequence number, or the marker's count
 * @param after a position before the write
 * @param through a position read since
 * @param rows on the copies that show a later heartbeat, or as a later acknowledged write read it
 */
public record LostMarker(long key, long written, long after, long through, List<Slot> rows)
    implements Exhibit {
  @Override
  public Exhibit boundedBy(long position) {
    return new LostMarker(key, written, after, Exhibit.bound(through, position), rows);
  }

  @Override
  public String observation() {
    return "write " + written + " to " + key;
  }

  @Override
  public String subject() {
    return "loss";
  }

  @Override
  public long fullness() {
    return -1;
  }
}
