package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class ChunkMapTest {
  private static final String ROW = "account/0000000042";

  /** The numbers are what {@code $toHashedIndexKey} gives. */
  @Test
  void aNameHasTheHashThatTheServerGivesIt() {
    assertThat(ChunkMap.hash(ROW)).isEqualTo(7929602099692258790L);
    assertThat(ChunkMap.hash("é")).isEqualTo(-590412542577746911L);
  }

  @Test
  void aChunkChangesItsShardAtTheVersionOfTheMove() {
    ChunkMap.Chunk chunk =
        ChunkMap.Chunk.of(
            BsonDocument.parse(
                """
                {min: {_id: 0}, max: {_id: MaxKey}, history: [
                  {validAfter: Timestamp(0, 20), shard: 'new'},
                  {validAfter: Timestamp(0, 10), shard: 'old'}]}
                """));
    ChunkMap map = new ChunkMap(30, new TreeMap<>(Map.of(chunk.min(), chunk)));
    assertThat(LongStream.of(5, 19, 20).mapToObj(version -> map.owner(ROW, version)))
        .containsExactly("old", "old", "new");
  }
}
