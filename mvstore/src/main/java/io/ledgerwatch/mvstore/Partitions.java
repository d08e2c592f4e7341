package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.KeyRange;
import java.util.List;

/**
 * Finds a key's partition with no branch on the key, since the keys of a batch come in no order.
 */
public final class Partitions {
  private final long[] starts;

  /** Takes ranges that cover all keys, in order. */
  public Partitions(List<KeyRange> ranges) {
    starts = ranges.stream().mapToLong(KeyRange::from).toArray();
  }

  /** The index of a key's range. */
  public int of(long key) {
    int low = 0;
    for (int left = starts.length; left > 1; left -= left >>> 1) {
      low += (left >>> 1) & (int) ((starts[low + (left >>> 1)] - 1 - key) >> 63);
    }
    return low;
  }
}
