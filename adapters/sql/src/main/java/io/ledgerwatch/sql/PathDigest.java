package io.ledgerwatch.sql;

import java.util.Arrays;

/**
 * The count of some rows and the sums of their hashes, which no order changes. There is a sum for
 * each block of ids, so that two digests tell where they differ.
 */
final class PathDigest {
  private static final int BLOCK_BITS = 18;
  private static final int LAST_BLOCK = (1 << 13) - 1;

  private final long key;
  private final long[] sums = new long[LAST_BLOCK + 1];
  private long count;

  /** Only digests with one key can be compared. A new key makes a chance collision pass. */
  PathDigest(long key) {
    this.key = key | 1;
  }

  /** Takes a row as text. Its block follows from the id that it starts with, if it has one. */
  void add(byte[] row) {
    long hash = key;
    for (byte next : row) {
      hash = (Long.rotateLeft(hash, 23) ^ (next & 0xFF)) * key;
    }
    hash = (hash ^ hash >>> 32) * key;
    sums[block(row)] += hash ^ hash >>> 29;
    count++;
  }

  /** A condition for the first block of ids in which the two differ; empty if they are equal. */
  String difference(PathDigest other, String idColumn) {
    int block = Arrays.mismatch(sums, other.sums);
    if (block < 0) {
      return "";
    }
    return "%s + 0 BETWEEN %d AND %d"
        .formatted(
            idColumn,
            block == 0 ? -Long.MAX_VALUE : (long) block << BLOCK_BITS,
            block == LAST_BLOCK ? Long.MAX_VALUE : ((block + 1L) << BLOCK_BITS) - 1);
  }

  @Override
  public String toString() {
    return count + " rows, hash " + Arrays.stream(sums).sum();
  }

  private static int block(byte[] row) {
    long id = 0;
    for (int i = 0; i < row.length && row[i] >= '0' && row[i] <= '9'; i++) {
      id = id * 10 + row[i] - '0';
    }
    return (int) Math.min(LAST_BLOCK, id >>> BLOCK_BITS);
  }
}
