package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Ownership;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/**
 * Which shard owns a row. The map at a cluster time is exact up to that time: a shard writes or
 * deletes moved rows only after it has heard of the move, and so at a later time. But a map reaches
 * back only so far, and an older version needs an older map.
 */
final class Chunks implements Ownership {
  private static final int MAX_MAPS = 1024;

  private final Function<BsonDocument, ChunkMap> config;
  private final List<String> shards;

  /** The maps that were read, by the lowest version that each covers. */
  private final NavigableMap<Long, ChunkMap> known = new ConcurrentSkipListMap<>();

  /** {@code config} asks the config servers for their map, with a read concern. */
  Chunks(Function<BsonDocument, ChunkMap> config, List<String> shards) {
    this.config = config;
    this.shards = shards;
  }

  @Override
  public ToIntFunction<String> likely(long version) {
    return owners(lastKnown(version).orElseGet(() -> read(version)), version);
  }

  @Override
  public ToIntFunction<String> certain(long version) {
    return owners(covering(version).orElseGet(() -> read(version)), version);
  }

  /**
   * Reads the newest map, and fills the gaps between the known ones from the newest backwards. It
   * ends with "collected" at the first gap that the config servers have forgotten.
   */
  @Override
  public void keepUp() {
    ChunkMap map = ask(Client.readConcern("snapshot"));
    while (map.sharded() && known.lowerKey(map.from()) != null) {
      long before = map.from() - 1;
      map = covering(before).orElseGet(() -> asOf(before));
    }
  }

  private Optional<ChunkMap> covering(long version) {
    return lastKnown(version).filter(map -> map.covers(version));
  }

  private Optional<ChunkMap> lastKnown(long version) {
    return Optional.ofNullable(known.floorEntry(version)).map(Map.Entry::getValue);
  }

  private ChunkMap read(long version) {
    // The newest map comes first, as it may reach further back than a config server's snapshots.
    ChunkMap newest =
        ask(Client.readConcern("snapshot").append("afterClusterTime", new BsonTimestamp(version)));
    return newest.sharded() && newest.covers(version) ? newest : asOf(version);
  }

  private ChunkMap asOf(long version) {
    try {
      return ask(Client.snapshotAt(version));
    } catch (StoreException e) {
      throw new StoreException(
          e.kind(),
          "the config servers cannot tell which shard had which rows at version %d: %s"
              .formatted(version, e.getMessage()),
          e);
    }
  }

  private ChunkMap ask(BsonDocument readConcern) {
    ChunkMap map = config.apply(readConcern);
    if (map.sharded()) {
      known.merge(map.from(), map, (one, other) -> one.at() > other.at() ? one : other);
      if (known.size() > MAX_MAPS) {
        known.pollFirstEntry();
      }
    }
    return map;
  }

  private ToIntFunction<String> owners(ChunkMap map, long version) {
    if (!map.sharded()) {
      return name -> ANY;
    }
    // No copy reads such a shard, so its rows would seem to be missing.
    for (ChunkMap.Chunk chunk : map.chunks().values()) {
      if (!shards.contains(chunk.owner(version))) {
        throw added(chunk.owner(version));
      }
    }
    return name -> shards.indexOf(map.owner(name, version));
  }

  /** Why nothing can be said of rows on a shard that the run did not begin with. */
  static StoreException added(String shard) {
    return new StoreException(
        StoreException.Kind.UNAVAILABLE, "the shard " + shard + " was added during the run");
  }
}
