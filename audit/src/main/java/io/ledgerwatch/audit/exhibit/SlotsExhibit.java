package io.ledgerwatch.audit.exhibit;

/**
 * The fingerprint of what a copy's slots have reached, from two scans, when its balances were
 * right. A {@link StoredRowExhibit} row says more, and takes its place.
 *
 * @param expected what the commits since the last scan have made of it
 * @param after the position of that scan
 */
public record SlotsExhibit(String copy, long expected, long fingerprint, long after, long through)
    implements Exhibit {
  @Override
  public Exhibit boundedBy(long position) {
    return new SlotsExhibit(copy, expected, fingerprint, after, Exhibit.bound(through, position));
  }

  @Override
  public String subject() {
    return "slots of " + copy;
  }

  @Override
  public long fullness() {
    return 0;
  }
}
