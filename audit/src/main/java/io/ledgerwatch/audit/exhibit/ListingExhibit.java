package io.ledgerwatch.audit.exhibit;

import java.util.List;

/** The changes that only one of a copy's two answers about a stretch of history has. */
public record ListingExhibit(
    String copy, long after, long through, List<Change> first, List<Change> second)
    implements Exhibit {
  @Override
  public Exhibit boundedBy(long position) {
    return new ListingExhibit(copy, after, Exhibit.bound(through, position), first, second);
  }

  @Override
  public String subject() {
    return "listing " + through + " of " + copy;
  }

  @Override
  public long fullness() {
    return 0;
  }
}
