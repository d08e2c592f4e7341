package io.ledgerwatch.refstore.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.refstore.RefStoreLayout;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 30})
  void transactionsOfAnySizeComeBackWhole(int shards) {
    CommitEntry.Writes writes = writes();
    CommitEntry.Writes back = (CommitEntry.Writes) chunk(shards).only(ShardRange.ALL).decode();

    assertThat(back.ends().toArray()).isEqualTo(writes.ends().toArray());
    assertThat(back.keys().toArray()).isEqualTo(writes.keys().toArray());
    for (int i = 0; i < writes.keys().size(); i++) {
      assertThat(back.values().get(i)).isEqualTo(writes.values().get(i));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 7, 30})
  void aShardGetsItsOwnRowsAndNoOthers(int shards) {
    for (int number = 1; number <= shards; number++) {
      int shard = number;
      Chunk cut =
          chunk(shards)
              .only(new ShardRange(Math.max(1, shard - 1), shard + 1))
              .only(new ShardRange(shard, shard));

      assertThat(
              ShardRows.inOrder(List.of(cut.rows(shard, new ShardRows()))).stream()
                  .mapToLong(ShardRows.Write::key)
                  .toArray())
          .isEqualTo(
              LongStream.of(writes().keys().toArray())
                  .filter(key -> layout(shards).shardOf(key) == shard)
                  .toArray());
      assertThat(cut.transactions()).isEqualTo(200);
      assertThatThrownBy(cut::decode).hasMessageContaining("lacks");
    }
  }

  private static Chunk chunk(int shards) {
    return Chunk.encode(5, 205, writes(), ShardSplitter.in(layout(shards)));
  }

  private static RefStoreLayout layout(int shards) {
    return RefStoreLayout.of(shards, 20, 10, 0, true, 1, 1);
  }

  private static CommitEntry.Writes writes() {
    Random random = new Random(1);
    CommitEntry.Writes writes = new CommitEntry.Writes(new Longs(0), new Longs(0), new Values(0));
    for (int transaction = 0; transaction < 200; transaction++) {
      for (int left = random.nextInt(7); left > 0; left--) {
        int table = random.nextInt(3);
        long index = random.nextInt(20);
        writes.keys().add(Keys.of(table, table == Keys.RECEIPTS ? index << 35 : index));
        writes.values().add(left == 5 ? null : Numbers.text(random.nextInt()));
      }
      writes.ends().add(writes.keys().size());
    }
    return writes;
  }
}
