package io.ledgerwatch.api;

import java.util.List;
import java.util.Optional;

/** The keys from {@code from}, included, to {@code to}, excluded. */
public record KeyRange(long from, long to) {
  /** Every key of every table. */
  public static final KeyRange ALL = new KeyRange(0, table(Keys.MARKERS).to());

  public KeyRange {
    if (from < 0 || to < from) {
      throw new IllegalArgumentException("not a key range: " + from + " to " + to);
    }
  }

  public static KeyRange table(int table) {
    return new KeyRange(Keys.of(table, 0), Keys.of(table, 0) + Keys.INDEX_LIMIT);
  }

  public static KeyRange single(long key) {
    return new KeyRange(key, key + 1);
  }

  /** Says how a store's partitions fail to cover all keys once and in order, if they do. */
  public static Optional<String> flawIn(List<KeyRange> partitions) {
    long next = ALL.from;
    for (KeyRange partition : partitions) {
      if (partition.from != next) {
        return Optional.of("the partitions have a gap or an overlap at key " + next);
      }
      next = partition.to;
    }
    return next == ALL.to ? Optional.empty() : Optional.of("the partitions end at key " + next);
  }

  public boolean contains(long key) {
    return key >= from && key < to;
  }

  /** The keys in both ranges, if there are any. */
  public Optional<KeyRange> intersect(KeyRange other) {
    long start = Math.max(from, other.from);
    long end = Math.min(to, other.to);
    return start < end ? Optional.of(new KeyRange(start, end)) : Optional.empty();
  }
}
