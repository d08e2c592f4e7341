package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Longs;
import java.util.Arrays;

/**
 * The version of the last write to each recently written key, in a fixed amount of memory. A key
 * hashes to a bucket of four places, newest first, from which the oldest write drops out. So a key
 * that is not there was last written no later than the oldest one that is. Two keys with the same
 * bucket and tag count as one. So the record may see a conflict where there is none, but never
 * misses one. Which place has a key is as good as random, so no branch depends on that.
 *
 * <pre>
 * a place: | the version, less the horizon: 43 bits | tag, from the key's hash: 20 bits |
 * </pre>
 *
 * <p>An unused place reads as a write at the horizon, which is true: nothing has dropped out yet.
 */
final class RecentWrites {
  private static final int PLACES = 4;
  private static final int TAG_BITS = 20;
  private static final long TAG = (1L << TAG_BITS) - 1;
  private static final long MOST_ABOVE_HORIZON = Long.MAX_VALUE >>> TAG_BITS;

  /** Receipts come in runs, so keys that differ only in these low bits have adjacent buckets. */
  private static final int RUN_BITS = 3;

  private static final int RUN = 1 << RUN_BITS;

  private final long[] places;
  private final int bucketMask;
  private final int shift;
  private int[] fetching = {};
  private long horizon;
  private boolean empty = true;

  /** Keeps the prefetching loads from being optimised away. */
  @SuppressWarnings("unused")
  private long touched;

  RecentWrites(int bucketBits) {
    places = new long[PLACES << bucketBits];
    bucketMask = (1 << bucketBits) - 1;
    shift = Long.SIZE - bucketBits - TAG_BITS;
  }

  /** From now on, any key may have been written at any version up to this one. */
  void forgetThrough(long version) {
    if (!empty) {
      Arrays.fill(places, 0);
    }
    empty = true;
    horizon = version;
  }

  /** Whether a row that was read as of this version may have been written since. */
  boolean changedSince(long key, long stamp) {
    return stamp < lastWrittenBy(key);
  }

  /** A version no lower than that of the row's last write. */
  long lastWrittenBy(long key) {
    long hash = hash(key);
    int at = bucket(hash);
    long place = choose(matches(places[at + 2], hash), places[at + 2], places[at + 3]);
    place = choose(matches(places[at + 1], hash), places[at + 1], place);
    place = choose(matches(places[at], hash), places[at], place);
    return horizon + (place >>> TAG_BITS);
  }

  /** Notes a write at a version no lower than any before it. */
  void add(long key, long version) {
    if (version - horizon > MOST_ABOVE_HORIZON) {
      forgetThrough(version);
    }
    empty = false;
    long hash = hash(key);
    int at = bucket(hash);
    long first = places[at];
    long second = places[at + 1];
    long third = places[at + 2];
    long found = matches(first, hash);
    places[at] = (version - horizon) << TAG_BITS | (hash & TAG);
    places[at + 1] = choose(found, second, first);
    found |= matches(second, hash);
    places[at + 2] = choose(found, third, second);
    found |= matches(third, hash);
    places[at + 3] = choose(found, places[at + 3], third);
  }

  /** Loads the buckets of these keys in a short loop, so the cache misses overlap. */
  void prefetch(Longs keys, int from, int to) {
    if (fetching.length < to - from) {
      fetching = new int[to - from];
    }
    for (int i = from; i < to; i++) {
      fetching[i - from] = bucket(hash(keys.get(i)));
    }
    touched = touch(places, fetching, to - from);
  }

  private static long touch(long[] places, int[] buckets, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += places[buckets[i]] + places[buckets[i] + PLACES - 1];
    }
    return sum;
  }

  /** The tag is in its low bits, and the bucket above that. */
  private long hash(long key) {
    long mixed = (key >>> RUN_BITS) * 0x9E3779B97F4A7C15L;
    return (mixed >>> shift) + (key & (RUN - 1)) * ((1L << TAG_BITS) + 1);
  }

  private int bucket(long hash) {
    return ((int) (hash >>> TAG_BITS) & bucketMask) * PLACES;
  }

  /** All ones if the place has the hash's tag, and otherwise zero. */
  private static long matches(long place, long hash) {
    return (((place ^ hash) & TAG) - 1) >> 63;
  }

  private static long choose(long mask, long ifOnes, long ifZero) {
    return ifZero ^ ((ifOnes ^ ifZero) & mask);
  }
}
