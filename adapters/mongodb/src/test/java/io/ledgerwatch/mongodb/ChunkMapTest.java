package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
    BsonDocument chunk =
        BsonDocument.parse(
            """
                {min: {_id: 0}, max: {_id: MaxKey}, history: [
                  {validAfter: Timestamp(0, 20), shard: 'new'},
                  {validAfter: Timestamp(0, 10), shard: 'old'}]}
                """);
    ChunkMap map = ChunkMap.of(1, 30, List.of(chunk), List.of());
    assertThat(LongStream.of(10, 19, 20).mapToObj(version -> map.owner(ROW, version)))
        .containsExactly("old", "old", "new");
    assertThat(LongStream.of(5, 9, 10, 30, 31).filter(map::covers)).containsExactly(10L, 30L);
    assertThat(ChunkMap.of(25, 30, List.of(chunk), List.of()).covers(24)).isFalse();
  }
}
