package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.refstore.RefStoreLayout;
import java.util.Arrays;

/** Finds a key's shard with no branch on the key, since a commit's keys come in no order. */
public final class ShardKeys {
  public static final ShardKeys ONE = new ShardKeys(1, new long[] {0}, new int[] {1});

  private final int count;
  private final long[] starts;
  private final int[] shards;

  private ShardKeys(int count, long[] starts, int[] shards) {
    this.count = count;
    this.starts = starts;
    this.shards = shards;
  }

  public static ShardKeys in(RefStoreLayout layout) {
    long[] starts = layout.partitions().stream().mapToLong(KeyRange::from).toArray();
    return new ShardKeys(
        layout.shards(), starts, Arrays.stream(starts).mapToInt(layout::shardOf).toArray());
  }

  int count() {
    return count;
  }

  int of(long key) {
    int low = 0;
    for (int left = starts.length; left > 1; left -= left / 2) {
      low += left / 2 & (int) ((starts[low + left / 2] - 1 - key) >> 63);
    }
    return shards[low];
  }
}
