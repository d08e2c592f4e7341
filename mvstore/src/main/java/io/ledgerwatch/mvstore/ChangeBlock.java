package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.Digits;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive changes of a {@link ChangeLog}, kept in the form in which they are sent. They are
 * encoded once, however often they are listed. A block is used again once it has been collected,
 * because it lives just long enough to reach the old generation of the heap.
 */
final class ChangeBlock {
  static final int ROW_BITS = 11;
  static final int ROWS = 1 << ROW_BITS;

  /** The distance back to a change that the log does not have. */
  static final int NO_EARLIER = Integer.MAX_VALUE;

  private static final int OBJECT_BYTES = 160;

  /** For each change, how many positions lie between it and its key's previous change. */
  final int[] back;

  int size;
  long firstVersion;
  long lastVersion;

  /** If it is one record for all the rows that a fill creates, their range. */
  @Nullable KeyRange filled;

  private final int[] beforeEnds;

  private byte[] bytes = {};
  private int keysAt;
  private int beforeAt;
  private int afterAt;
  private int length;
  private Digits beforeText = Digits.NONE;
  private long lowestKey;
  private long highestKey;
  private int beforeBytes;
  private int afterBytes;

  /** In the order of {@link Columns#write(Out, Changes)}. */
  enum Column {
    VERSIONS,
    KEYS,
    BEFORE,
    AFTER
  }

  ChangeBlock(int capacity) {
    back = new int[capacity];
    beforeEnds = new int[capacity];
  }

  /** Takes the changes whose distances it already has. */
  void seal(Changes changes, Out scratch) {
    Columns.write(scratch.clear(), changes.versions());
    keysAt = scratch.size();
    Columns.write(scratch, changes.keys());
    beforeAt = scratch.size();
    Columns.write(scratch, changes.before());
    afterAt = scratch.size();
    Columns.write(scratch, changes.after());
    length = scratch.size();
    if (bytes.length < length || bytes.length > 2 * length) {
      bytes = new byte[length + length / 16];
    }
    System.arraycopy(scratch.array(), 0, bytes, 0, length);
    System.arraycopy(changes.before().ends(), 0, beforeEnds, 0, size);
    beforeText = Columns.text(column(Column.BEFORE));
    beforeBytes = changes.before().byteCount();
    afterBytes = changes.after().byteCount();
    bound(changes.keys().array());
  }

  /** The block from one column on. */
  In column(Column column) {
    int start =
        switch (column) {
          case VERSIONS -> 0;
          case KEYS -> keysAt;
          case BEFORE -> beforeAt;
          case AFTER -> afterAt;
        };
    return new In(bytes, start, length - start);
  }

  /** All of it, as {@link Columns#changes} reads it. */
  In encoded() {
    return column(Column.VERSIONS);
  }

  int beforeBytes() {
    return beforeBytes;
  }

  int afterBytes() {
    return afterBytes;
  }

  long heapBytes() {
    return OBJECT_BYTES + bytes.length + 2L * Integer.BYTES * back.length;
  }

  boolean liesWithin(KeyRange range) {
    return range.from() <= lowestKey && highestKey < range.to();
  }

  boolean liesOutside(KeyRange range) {
    return highestKey < range.from() || range.to() <= lowestKey;
  }

  /** Loads what {@link #addBefore} will. The result means nothing. */
  int touchBefore(int row) {
    int end = beforeEnds[row];
    return beforeText.touch(end ^ (end >> 31));
  }

  void addBefore(int row, Values column) {
    int end = beforeEnds[row];
    if (end < 0) {
      column.addAbsent();
    } else {
      int start = row == 0 ? 0 : beforeEnds[row - 1] ^ (beforeEnds[row - 1] >> 31);
      beforeText.addTo(column, start, end - start);
    }
  }

  private void bound(long[] keys) {
    long lowest = Long.MAX_VALUE;
    long highest = 0;
    for (int i = 0; i < size; i++) {
      lowest = Math.min(lowest, keys[i]);
      highest = Math.max(highest, keys[i]);
    }
    lowestKey = lowest;
    highestKey = highest;
  }
}
