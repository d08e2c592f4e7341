package io.ledgerwatch.kafka;

import org.jspecify.annotations.Nullable;

/**
 * One change to a row. Its values are as the record spells them, and null is no row.
 *
 * @param place tells equal changes of one commit apart
 * @param ordinal its number among its commit's changes to that table, from 1
 */
record RowEvent(
    SourceCommit commit,
    long place,
    int ordinal,
    long key,
    @Nullable String before,
    @Nullable String after) {
  /** Stands for the commit of a row of Debezium's snapshot, which has none. */
  static final SourceCommit SNAPSHOT = new SourceCommit("", "", 0, 0);

  /** Stands for the commit of a change that names no transaction. */
  static final SourceCommit NO_COMMIT = new SourceCommit("none", "", 0, 0);

  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  boolean isOfSnapshot() {
    return commit.equals(SNAPSHOT);
  }

  boolean replacesAValue() {
    return before != null && after != null && !before.equals(after);
  }

  /** A hash of what it writes. */
  long content() {
    long hash = mix(1, key);
    for (int i = 0; after != null && i < after.length(); i++) {
      hash = mix(hash, after.charAt(i));
    }
    return hash;
  }

  /** A hash that only its own repeats share, within its commit. */
  long identity() {
    return mix(content(), place);
  }

  private static long mix(long hash, long more) {
    return Long.rotateLeft((hash ^ more) * SPREAD, 31);
  }
}
