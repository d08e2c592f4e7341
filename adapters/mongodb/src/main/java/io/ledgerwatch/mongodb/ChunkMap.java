package io.ledgerwatch.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonNumber;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;

/**
 * The chunks of the run's collection, as the config servers had them at one cluster time.
 *
 * @param from the lowest version for which it knows every owner. MongoDB forgets a chunk's earlier
 *     owners when it merges the chunk, and the oldest ones when it moves it
 * @param chunks by the lowest hash of each
 * @param shards all that the cluster had, by name. None was added or removed since {@code from}
 */
record ChunkMap(
    long from, long at, NavigableMap<Long, Chunk> chunks, Map<String, ShardLayout.Shard> shards) {
  static final BsonDocument KEY = BsonDocument.parse("{_id: 'hashed'}");

  /** The hashes from {@code min} to below {@code max}, and their shard from each version on. */
  record Chunk(long min, long max, NavigableMap<Long, String> owners) {
    static Chunk of(BsonDocument stored) {
      NavigableMap<Long, String> owners = new TreeMap<>();
      for (BsonValue move : stored.getArray("history")) {
        owners.putIfAbsent(
            move.asDocument().getTimestamp("validAfter").getValue(),
            move.asDocument().getString("shard").getValue());
      }
      return new Chunk(
          hashOr(stored.getDocument("min"), Long.MIN_VALUE),
          hashOr(stored.getDocument("max"), Long.MAX_VALUE),
          owners);
    }

    String owner(long version) {
      return Objects.requireNonNull(owners.floorEntry(version)).getValue();
    }

    private static long hashOr(BsonDocument bound, long end) {
      return bound.get(Documents.ID) instanceof BsonNumber hash ? hash.longValue() : end;
    }
  }

  /** With the read concern {@code snapshot}. It has no chunks if the collection is not sharded. */
  static ChunkMap read(Client router, BsonDocument readConcern) {
    BsonDocument ours = Documents.named(router.rows().getFullName());
    Client.Batches collection = router.findIn("config", "collections", ours, readConcern);
    long at = collection.at().orElseThrow();
    List<BsonDocument> shards =
        router.findIn("config", "shards", new BsonDocument(), Client.snapshotAt(at)).documents();
    if (collection.documents().isEmpty()) {
      return of(at, at, List.of(), shards);
    }
    BsonDocument found = collection.documents().get(0);
    if (!KEY.equals(found.get("key"))) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, router.rows() + " was given another shard key");
    }
    BsonDocument filter = new BsonDocument("uuid", found.get("uuid"));
    return of(
        found.getTimestamp("timestamp").getValue(),
        at,
        router.findIn("config", "chunks", filter, Client.snapshotAt(at)).documents(),
        shards);
  }

  /**
   * From the documents of {@code config.chunks} and {@code config.shards}, for a collection that
   * was sharded at a time.
   */
  static ChunkMap of(
      long shardedAt, long at, List<BsonDocument> stored, List<BsonDocument> listed) {
    NavigableMap<Long, Chunk> chunks = new TreeMap<>();
    stored.stream().map(Chunk::of).forEach(chunk -> chunks.put(chunk.min, chunk));
    long from =
        chunks.values().stream().map(chunk -> chunk.owners.firstKey()).reduce(shardedAt, Math::max);
    Map<String, ShardLayout.Shard> shards = new HashMap<>();
    for (BsonDocument entry : listed) {
      ShardLayout.Shard shard = ShardedCluster.shard(entry);
      shards.put(shard.name(), shard);
      from = Math.max(from, entry.getTimestamp("topologyTime", new BsonTimestamp()).getValue());
    }
    return new ChunkMap(from, at, chunks, shards);
  }

  /** The same map, known to hold until a later version. */
  ChunkMap through(long version) {
    return new ChunkMap(from, version, chunks, shards);
  }

  /** The shards that own a chunk. Any may have a collection that is not sharded. */
  Set<String> holders(long version) {
    return sharded()
        ? chunks.values().stream().map(chunk -> chunk.owner(version)).collect(Collectors.toSet())
        : shards.keySet();
  }

  /** The versions at which a chunk may have changed its shard. */
  Stream<Long> moves() {
    return Stream.concat(
        Stream.of(from), chunks.values().stream().flatMap(chunk -> chunk.owners.keySet().stream()));
  }

  boolean sharded() {
    return !chunks.isEmpty();
  }

  boolean covers(long version) {
    return from <= version && version <= at;
  }

  String owner(String name, long version) {
    return Objects.requireNonNull(chunks.floorEntry(hash(name))).getValue().owner(version);
  }

  /** What a hashed index makes of a string: MD5 of a seed of 0, its type's rank and its BSON. */
  static long hash(String name) {
    byte[] text = name.getBytes(UTF_8);
    ByteBuffer input = ByteBuffer.allocate(13 + text.length).order(ByteOrder.LITTLE_ENDIAN);
    input.putInt(0).putInt(15).putInt(text.length + 1).put(text);
    try {
      byte[] digest = MessageDigest.getInstance("MD5").digest(input.array());
      return ByteBuffer.wrap(digest).order(ByteOrder.LITTLE_ENDIAN).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
