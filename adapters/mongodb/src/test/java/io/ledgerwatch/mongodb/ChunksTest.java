package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Ownership;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

  /** The names of the cluster's shards from each version on. */
  private final NavigableMap<Long, List<String>> listed =
      new TreeMap<>(Map.of(0L, List.of("a", "b")));

  private final Chunks chunks = new Chunks(this::config, new Lettered());

  /** Up to this version, the shards' own logs show no move. */
  private long stillThrough;

  private boolean configIsDown;
  private long now = 15;
  private long oldestSnapshot;

  @Test
  void aMergeDoesNotChangeWhoHadARowBeforeItsMove() {
    store(20, Map.of(10, "a", 20, "b"));
    store(30, Map.of(20, "b"));

    assertThat(owners(25, 19, 20, 10)).containsExactly(1, 0, 1, 0);
  }

  @Test
  void aNewerMapIsNotTakenForWhatItHasForgotten() {
    store(20, Map.of(20, "b"));
    chunks.keepUp();

    assertThat(chunks.certain(START + 19).applyAsInt(ROW)).isZero();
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
  void aMapIsNotTakenForALaterVersionThanItsShardsVouchFor() {
    chunks.keepUp();
    store(20, Map.of(10, "a", 20, "b"));
    stillThrough = 18;
    configIsDown = true;

    assertThat(owners(18)).containsExactly(0);
    assertThatThrownBy(() -> owners(20)).hasMessage("no config server answers");
    configIsDown = false;
    assertThat(owners(20)).containsExactly(1);
  }

  @Test
  void aRowOnAShardThatWasAddedHasAnOwner() {
    listed.put(17L, List.of("a", "b", "c"));
    store(20, Map.of(10, "a", 20, "c"));

    assertThat(owners(16, 19, 20)).containsExactly(0, 0, 2);
    assertThat(chunks.sameHoldersThrough(START + 12, START + 25)).isEqualTo(START + 19);
    assertThat(chunks.sameHoldersThrough(START + 20, START + 25)).isEqualTo(START + 25);
    assertThat(chunks.readSince(2)).isEqualTo(START + 17);
  }

  @Test
  void aShardThatCameAndWentIsReadOnlyWhereItHeldRows() {
    listed.put(17L, List.of("a", "b", "c"));
    store(20, Map.of(10, "a", 20, "c"));
    store(30, Map.of(30, "a"));
    listed.put(32L, List.of("a"));

    assertThat(chunks.sameHoldersThrough(START + 12, START + 35)).isEqualTo(START + 19);
    assertThat(LongStream.of(19, 20, 29, 30).filter(at -> chunks.holders(START + at).test(2)))
        .containsExactly(20L, 29L);
    assertThat(Stream.of(0, 1, 2).map(chunks::readSince))
        .containsExactly(0L, Ownership.NOT_READ, Ownership.NOT_READ);
  }

  private final class Lettered implements Chunks.Shards {
    @Override
    public int atStart() {
      return 2;
    }

    @Override
    public int indexOf(ShardLayout.Shard shard) {
      return shard.name().charAt(0) - 'a';
    }

    @Override
    public boolean is(int index, ShardLayout.Shard shard) {
      return index == indexOf(shard);
    }

    @Override
    public long keptRowsThrough(int index, long since) {
      return Math.max(since, START + stillThrough);
    }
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
    if (configIsDown) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "no config server answers");
    }
    if (at < oldestSnapshot) {
      throw new StoreException(StoreException.Kind.COLLECTED, "SnapshotTooOld");
    }
    List<BsonDocument> shards =
        listed.floorEntry(at).getValue().stream()
            .map(
                name ->
                    BsonDocument.parse("{_id: '%s', host: '%<s/%<s:1'}".formatted(name))
                        .append("topologyTime", new BsonTimestamp(START + listed.floorKey(at))))
            .toList();
    return ChunkMap.of(START + 10, START + at, stored.floorEntry(at).getValue(), shards);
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
