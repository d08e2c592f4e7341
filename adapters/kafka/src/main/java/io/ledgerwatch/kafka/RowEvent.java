package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One change to a row. Null is no row.
 *
 * @param place tells equal changes of one commit apart
 * @param ordinal its number among its commit's changes to that table, from 1
 * @param spelled whether its balances are text that no schema explains, for {@link Balances} to
 *     read
 */
record RowEvent(
    SourceCommit commit,
    long place,
    int ordinal,
    long key,
    @Nullable String before,
    @Nullable String after,
    boolean spelled) {
  /** Stands for the commit of a row of Debezium's snapshot, which has none. */
  static final SourceCommit SNAPSHOT = new SourceCommit("", "", 0, 0);

  /** Stands for the commit of a change that names no transaction. */
  static final SourceCommit NO_COMMIT = new SourceCommit("none", "", 0, 0);

  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  /** A deletion that is part of no commit. */
  static RowEvent tombstone(long key) {
    return new RowEvent(NO_COMMIT, 0, 0, key, null, null, false);
  }

  RowEvent withKey(long other) {
    return new RowEvent(commit, place, ordinal, other, before, after, spelled);
  }

  /** The same change with both of its values decoded. */
  RowEvent read(Function<String, byte[]> decoder) {
    return new RowEvent(
        commit,
        place,
        ordinal,
        key,
        before == null ? null : new String(decoder.apply(before), UTF_8),
        after == null ? null : new String(decoder.apply(after), UTF_8),
        false);
  }

  boolean namesNoCommit() {
    return commit.equals(NO_COMMIT);
  }

  boolean isOfSnapshot() {
    return commit.equals(SNAPSHOT);
  }

  boolean replacesAValue() {
    return before != null && after != null && !before.equals(after);
  }

  /** A hash of its row and both values. */
  long content() {
    return mix(mix(mix(1, key), before), after);
  }

  /** A hash that, within its commit, only its own repeats share, whatever values they have. */
  long identity() {
    return mix(mix(1, key), place);
  }

  static long mix(long start, @Nullable String value) {
    long hash = mix(start, value == null ? -1 : value.length());
    for (int i = 0; value != null && i < value.length(); i++) {
      hash = mix(hash, value.charAt(i));
    }
    return hash;
  }

  static long mix(long hash, long more) {
    return Long.rotateLeft((hash ^ more) * SPREAD, 31);
  }
}
