package io.ledgerwatch.api;

import org.jspecify.annotations.Nullable;

/**
 * Rows read in order to be written, one for each key asked for and in that order.
 *
 * @param stamps whatever the store needs to tell later that a row has not changed since this read;
 *     Ledgerwatch hands it back in {@link Transactions} and never looks at it
 * @param writtenAt the version that wrote each row, or 0 if the store cannot tell
 * @param sources for each row, the index in {@link Store#copies} of the copy that gave it; empty if
 *     the store cannot tell
 * @param readAt for each row, that copy's position when it gave it; empty if it cannot tell exactly
 */
public record LatestRows(
    Values values, Longs stamps, Longs writtenAt, Longs sources, Longs readAt) {
  public LatestRows(Values values, Longs stamps, Longs writtenAt) {
    this(values, stamps, writtenAt, new Longs(0), new Longs(0));
  }

  public LatestRows(int capacity) {
    this(new Values(capacity), new Longs(capacity), new Longs(capacity));
  }

  public int size() {
    return values.size();
  }

  public void add(byte @Nullable [] value, long stamp, long version) {
    values.add(value);
    stamps.add(stamp);
    writtenAt.add(version);
  }
}
