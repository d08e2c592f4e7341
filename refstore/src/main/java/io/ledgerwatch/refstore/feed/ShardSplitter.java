package io.ledgerwatch.refstore.feed;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.mvstore.Partitions;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.wire.Out;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sorts the writes of one entry after another by shard and table. It belongs to one thread. */
public final class ShardSplitter {
  private final Partitions partitions;
  private final List<ShardRows> shards;

  /** By partition. */
  private final ShardRows.Part[] parts;

  private final Out section = new Out();
  private final Out sections = new Out();

  private ShardSplitter(List<KeyRange> ranges, int count, LongToIntFunction shardOf) {
    partitions = new Partitions(ranges);
    shards = Stream.generate(ShardRows::new).limit(count).toList();
    parts =
        ranges.stream()
            .map(KeyRange::from)
            .map(key -> shards.get(shardOf.applyAsInt(key) - 1).parts().get(Keys.table(key)))
            .toArray(ShardRows.Part[]::new);
  }

  public static ShardSplitter in(RefStoreLayout layout) {
    return new ShardSplitter(layout.partitions(), layout.shards(), layout::shardOf);
  }

  public static ShardSplitter ofOneShard() {
    List<KeyRange> tables = IntStream.range(0, ShardRows.TABLES).mapToObj(KeyRange::table).toList();
    return new ShardSplitter(tables, 1, key -> 1);
  }

  int count() {
    return shards.size();
  }

  /** Each shard's rows after their length, in a message that is good until the next call. */
  Out sections(CommitEntry.Writes writes) {
    int bits = followingBits(writes.ends());
    shards.forEach(shard -> shard.clear(bits));
    split(writes, bits);
    sections.clear();
    for (ShardRows shard : shards) {
      shard.write(section.clear());
      sections.unsigned(section.size()).raw(section.array(), 0, section.size());
    }
    return sections;
  }

  private static int followingBits(Longs ends) {
    long most = 0;
    for (int transaction = 0; transaction < ends.size(); transaction++) {
      most |= ends.get(transaction) - (transaction == 0 ? 0 : ends.get(transaction - 1));
    }
    return Long.SIZE - Long.numberOfLeadingZeros(most);
  }

  private void split(CommitEntry.Writes writes, int bits) {
    long[] ends = writes.ends().array();
    long[] keys = writes.keys().array();
    for (int transaction = 0, i = 0; transaction < writes.versions(); transaction++) {
      for (long end = ends[transaction]; i < end; i++) {
        ShardRows.Part part = parts[partitions.of(keys[i])];
        part.places().add((long) transaction << bits | (end - 1 - i));
        part.keys().add(keys[i]);
        part.values().add(writes.values(), i);
      }
    }
  }
}
