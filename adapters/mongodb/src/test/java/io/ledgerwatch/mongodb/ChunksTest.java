package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Ownership;
import io.ledgerwatch.testing.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.junit.jupiter.api.Test;

/** One chunk, which the shard "a" has from version 10 on. */
class ChunksTest {
  private static final String ROW = "account/0000000042";

  /** The lowest time that MongoDB reads at. Versions here are counted from it. */
  private static final long START = 1L << 32;

  /** What the config servers hold from each version on. */
  private final NavigableMap<Long, List<BsonDocument>> stored =
      new TreeMap<>(Map.of(0L, List.of(), 10L, chunk(Map.of(10, "a"))));

  private final Chunks chunks = new Chunks(this::config, List.of("a", "b"));
  private long now = 15;
  private long oldestSnapshot;

  @Test
  void aMergeDoesNotChangeWhoHadARowBeforeItsMove() {
    store(20, Map.of(10, "a", 20, "b"));
    store(30, Map.of(20, "b"));

    assertThat(owners(25, 19, 20, 10)).containsExactly(1, 0, 1, 0);
  }

  @Test
  void aNewerMapIsNotEvenTakenAsLikelyForWhatItHasForgotten() {
    store(20, Map.of(20, "b"));
    chunks.keepUp();

    assertThat(chunks.likely(START + 19).applyAsInt(ROW)).isZero();
  }

  @Test
  void theNewestMapAnswersAsFarBackAsItReachesThoughNoSnapshotDoes() {
    store(20, Map.of(10, "a", 20, "b"));
    oldestSnapshot = now;

    assertThat(owners(19, 20)).containsExactly(0, 1);
  }

  @Test
  void anOwnerThatNothingRecordsIsNotGuessed() {
    store(30, Map.of(20, "b", 30, "a"));
    oldestSnapshot = now;

    assertThatThrownBy(() -> owners(19))
        .hasMessageContaining("which shard had which rows at version " + (START + 19))
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.COLLECTED));
  }

  @Test
  void movesThatWereNotedOutliveTheConfigServersSnapshots() {
    chunks.keepUp();
    store(20, Map.of(20, "b"));
    store(30, Map.of(30, "a"));
    chunks.keepUp();
    oldestSnapshot = now;

    assertThat(owners(12, 19, 20, 29, 30)).containsExactly(0, 0, 1, 1, 0);
  }

  @Test
  void aDroppedCollectionKeepsItsOwnersUpToTheDrop() {
    stored.put(20L, List.of());
    now = 25;

    assertThat(owners(19, 20, 9)).containsExactly(0, Ownership.ANY, Ownership.ANY);
  }

  @Test
  void nothingIsReadWhileAShardThatWasAddedHasAChunk() {
    store(20, Map.of(10, "a", 20, "c"));

    assertThat(owners(19)).containsExactly(0);
    assertThatThrownBy(() -> chunks.likely(START + 20))
        .hasMessage("the shard c was added during the run");
  }

  @Test
  @KnownIssue(
      value = "only the shards that a run began with are read",
      failsWith = "but caught.*the shard c was added during the run")
  void aRowOnAShardThatWasAddedHasAnOwner() {
    store(20, Map.of(10, "a", 20, "c"));

    assertThatCode(() -> owners(20)).doesNotThrowAnyException();
  }

  private List<Integer> owners(long... versions) {
    return LongStream.of(versions)
        .mapToObj(at -> chunks.certain(START + at).applyAsInt(ROW))
        .toList();
  }

  private void store(long version, Map<Integer, String> history) {
    stored.put(version, chunk(history));
    now = version + 5;
  }

  private ChunkMap config(BsonDocument readConcern) {
    long at =
        readConcern.getTimestamp("atClusterTime", new BsonTimestamp(START + now)).getValue()
            - START;
    if (at < oldestSnapshot) {
      throw new StoreException(StoreException.Kind.COLLECTED, "SnapshotTooOld");
    }
    return ChunkMap.of(START + 10, START + at, stored.floorEntry(at).getValue());
  }

  private static List<BsonDocument> chunk(Map<Integer, String> history) {
    BsonArray moves = new BsonArray();
    history.forEach(
        (at, shard) ->
            moves.add(
                new BsonDocument("validAfter", new BsonTimestamp(START + at))
                    .append("shard", new BsonString(shard))));
    return List.of(
        BsonDocument.parse("{min: {_id: MinKey}, max: {_id: MaxKey}}").append("history", moves));
  }
}
