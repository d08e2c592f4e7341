package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Ownership;
import java.util.List;
import java.util.function.ToIntFunction;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * Which shard owns a row. The map at a cluster time is exact up to that time: a shard writes or
 * deletes moved rows only after it has heard of the move, and so at a later time.
 */
final class Chunks implements Ownership {
  private final Client router;
  private final List<String> shards;
  private volatile @Nullable ChunkMap known;

  Chunks(Client router, ShardLayout layout) {
    this.router = router;
    shards = layout.names();
  }

  @Override
  public ToIntFunction<String> likely(long version) {
    ChunkMap map = known;
    return map == null ? certain(version) : owners(map, version);
  }

  @Override
  public ToIntFunction<String> certain(long version) {
    ChunkMap map = known;
    if (map == null || map.at() < version) {
      map = read(version);
      known = map.chunks().isEmpty() ? known : map;
    }
    return owners(map, version);
  }

  private ChunkMap read(long version) {
    // The newest map has the moves of the past too, and outlives a config server's snapshots.
    BsonDocument since =
        Client.readConcern("snapshot").append("afterClusterTime", new BsonTimestamp(version));
    ChunkMap map = ChunkMap.read(router, since);
    // Unless the collection has been dropped since.
    return map.chunks().isEmpty() ? ChunkMap.read(router, Client.snapshotAt(version)) : map;
  }

  private ToIntFunction<String> owners(ChunkMap map, long version) {
    if (map.chunks().isEmpty()) {
      return name -> ANY;
    }
    return name -> {
      String owner = map.owner(name, version);
      if (!shards.contains(owner)) {
        throw new StoreException(
            StoreException.Kind.UNAVAILABLE, "the shard " + owner + " was added during the run");
      }
      return shards.indexOf(owner);
    };
  }
}
