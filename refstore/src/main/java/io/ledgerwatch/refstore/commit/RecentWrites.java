package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Longs;

/**
 * The version of the last write to each recently written key, in a fixed amount of memory. A key
 * hashes to a bucket of four, newest first, from which the oldest write drops out. So a key that is
 * not there was last written no later than the oldest one that is: the record may see a conflict
 * where there is none, but never misses one.
 *
 * <pre>
 * a bucket: | key | version | key | version | key | version | key | version |
 * </pre>
 *
 * <p>An unused place reads as key 0 at version 0, which is true: nothing has dropped out yet.
 */
final class RecentWrites {
  private static final int BUCKET_LONGS = 8;

  private final long[] slots;
  private final int shift;
  private long horizon;

  /** Keeps the prefetching loads from being optimised away. */
  @SuppressWarnings("unused")
  private long touched;

  RecentWrites(int bucketBits) {
    slots = new long[BUCKET_LONGS << bucketBits];
    shift = Long.SIZE - bucketBits;
  }

  /** From now on, any key may have been written at any version up to this one. */
  void forgetThrough(long version) {
    horizon = version;
  }

  /** Whether a row that was read as of this version may have been written since. */
  boolean changedSince(long key, long stamp) {
    return stamp < lastWrittenBy(key);
  }

  /** A version no lower than that of the row's last write. */
  long lastWrittenBy(long key) {
    int at = bucket(key);
    int last = at + BUCKET_LONGS - 2;
    while (at < last && slots[at] != key) {
      at += 2;
    }
    return Math.max(slots[at + 1], horizon);
  }

  /** Notes a write at a version no lower than any before it. */
  void add(long key, long version) {
    long movedKey = key;
    long movedVersion = version;
    for (int at = bucket(key), end = at + BUCKET_LONGS; at < end; at += 2) {
      long oldKey = slots[at];
      long oldVersion = slots[at + 1];
      slots[at] = movedKey;
      slots[at + 1] = movedVersion;
      if (oldKey == key) {
        return;
      }
      movedKey = oldKey;
      movedVersion = oldVersion;
    }
  }

  /** Loads the buckets of these keys in a loop with no branches, so the cache misses overlap. */
  void prefetch(Longs keys, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      int at = bucket(keys.get(i));
      sum += slots[at] + slots[at + BUCKET_LONGS - 1];
    }
    touched = sum;
  }

  private int bucket(long key) {
    long mixed = key * 0x9E3779B97F4A7C15L;
    return (int) (((mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L) >>> shift) * BUCKET_LONGS;
  }
}
