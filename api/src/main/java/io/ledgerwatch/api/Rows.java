package io.ledgerwatch.api;

import org.jspecify.annotations.Nullable;

/**
 * Rows of one copy at one version, column by column.
 *
 * @param version the version that the store really read at; Ledgerwatch checks it in every reply
 */
public record Rows(long version, Longs keys, Values values) {
  public Rows(long version, int capacity) {
    this(version, new Longs(capacity), new Values(capacity));
  }

  public int size() {
    return keys.size();
  }

  /** Adds a row; a null value says that the key has no row. */
  public void add(long key, byte @Nullable [] value) {
    keys.add(key);
    values.add(value);
  }

  /** Whether so many rows from an index on equal those of another page, at the same version. */
  public boolean same(int from, Rows other, int otherFrom, int count) {
    return version == other.version
        && keys.same(from, other.keys, otherFrom, count)
        && values.same(from, other.values, otherFrom, count);
  }
}
