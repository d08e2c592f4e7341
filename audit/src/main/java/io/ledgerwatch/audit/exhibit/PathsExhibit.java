package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.api.Snapshots;
import java.util.List;

/**
 * Rows that one snapshot of a copy gave differently by its index and by a scan.
 *
 * @param after a position before the last snapshot in which the two agreed
 */
public record PathsExhibit(String copy, long after, long through, List<Snapshots.Mismatch> rows)
    implements Exhibit {
  @Override
  public Exhibit boundedBy(long position) {
    return new PathsExhibit(copy, after, Exhibit.bound(through, position), rows);
  }

  @Override
  public String subject() {
    return "paths of " + copy;
  }

  @Override
  public long fullness() {
    return -through;
  }
}
