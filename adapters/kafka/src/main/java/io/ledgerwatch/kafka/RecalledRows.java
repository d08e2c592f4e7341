package io.ledgerwatch.kafka;

import java.util.Arrays;

/** Hashes of the rows that an earlier reader gave last, to compare their repeats with. */
final class RecalledRows {
  private long[] hashes = new long[16];
  private int size;
  private boolean sorted;

  void add(RowEvent row) {
    if (size == hashes.length) {
      hashes = Arrays.copyOf(hashes, size + size / 4 * 2);
    }
    hashes[size++] = name(row);
    hashes[size++] = RowEvent.mix(name(row), row.content());
    sorted = false;
  }

  /** Whether this change is known with other values. */
  boolean differs(RowEvent repeat) {
    if (!sorted) {
      Arrays.sort(hashes, 0, size);
      sorted = true;
    }
    return has(name(repeat)) && !has(RowEvent.mix(name(repeat), repeat.content()));
  }

  private boolean has(long hash) {
    return Arrays.binarySearch(hashes, 0, size, hash) >= 0;
  }

  private static long name(RowEvent row) {
    return RowEvent.mix(row.identity(), row.commit().id());
  }
}
