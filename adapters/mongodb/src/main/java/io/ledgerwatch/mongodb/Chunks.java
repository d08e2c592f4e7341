package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Ownership;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/**
 * Which shard owns a row. The map at a cluster time is exact up to that time: a shard writes or
 * deletes moved rows only after it has heard of the move, and so at a later time. But a map reaches
 * back only so far, and an older version needs an older map. For a newer version the shards are
 * asked whether it still holds, so that the audit goes on while the config servers are down.
 */
final class Chunks implements Ownership {
  private static final int MAX_MAPS = 1024;

  private final Function<BsonDocument, ChunkMap> config;
  private final Shards shards;

  /** The maps that were read, by the lowest version that each covers. */
  private final NavigableMap<Long, ChunkMap> known = new ConcurrentSkipListMap<>();

  /** The shards that the audit reads. */
  interface Shards {
    /** How many the run began with. They have the lowest indexes. */
    int atStart();

    /** Makes a shard that it does not know yet a part of every copy. */
    int indexOf(ShardLayout.Shard shard);

    /** Whether the shard with this index is that one. */
    boolean is(int index, ShardLayout.Shard shard);

    /** A version up to which a shard has surely given away no rows since another; else that one. */
    long keptRowsThrough(int index, long since);
  }

  /** {@code config} asks the config servers for their map, with a read concern. */
  Chunks(Function<BsonDocument, ChunkMap> config, Shards shards) {
    this.config = config;
    this.shards = shards;
  }

  @Override
  public ToIntFunction<String> certain(long version) {
    ChunkMap map = exact(version);
    Map<String, Integer> indexes = indexes(map, version);
    return name ->
        map.sharded() ? Objects.requireNonNull(indexes.get(map.owner(name, version))) : ANY;
  }

  @Override
  public IntPredicate holders(long version) {
    return indexes(exact(version), version)::containsValue;
  }

  @Override
  public long sameHoldersThrough(long version, long limit) {
    NavigableSet<Long> moves = new TreeSet<>();
    for (long end = limit; end > version; ) {
      ChunkMap map = exact(end);
      if (!map.sharded()) { // Nothing records since when, so the last map before that must do.
        map = lastKnown(end).orElse(null);
        if (map == null) {
          break;
        }
      }
      map.moves().forEach(moves::add);
      end = map.from() - 1;
    }
    return moves.subSet(version, false, limit, true).stream()
        .filter(move -> !indexes(exact(move), move).equals(indexes(exact(version), version)))
        .findFirst()
        .map(move -> move - 1)
        .orElse(limit);
  }

  /** A shard that was added counts only while it has a chunk: the run may have no login there. */
  @Override
  public long readSince(int shard) {
    Optional<ChunkMap> latest = lastKnown(Long.MAX_VALUE);
    if (shard < shards.atStart()) {
      return latest.isEmpty() || nameIn(latest.get(), shard).isPresent() ? 0 : NOT_READ;
    }
    boolean holds =
        latest
            .flatMap(map -> nameIn(map, shard).filter(map.holders(map.at())::contains))
            .isPresent();
    return known.values().stream()
        .filter(map -> holds && nameIn(map, shard).isPresent())
        .mapToLong(ChunkMap::from)
        .findFirst()
        .orElse(NOT_READ);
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

  private ChunkMap exact(long version) {
    return covering(version).or(() -> prolonged(version)).orElseGet(() -> read(version));
  }

  /** The last map before a version, if its holders' own logs show that it holds until then. */
  private Optional<ChunkMap> prolonged(long version) {
    lastKnown(version)
        .ifPresent(
            map ->
                keep(
                    map.through(
                        indexes(map, map.at()).values().stream()
                            .mapToLong(shard -> shards.keptRowsThrough(shard, map.at()))
                            .min()
                            .orElseThrow())));
    return covering(version);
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
      indexes(map, map.at()); // A copy must have its holders before it goes by this map.
      keep(map);
    }
    return map;
  }

  private void keep(ChunkMap map) {
    known.merge(map.from(), map, (one, other) -> one.at() > other.at() ? one : other);
    if (known.size() > MAX_MAPS) {
      known.pollFirstEntry();
    }
  }

  /** Those of the holders at a version, by their names. */
  private Map<String, Integer> indexes(ChunkMap map, long version) {
    Set<String> holders = map.holders(version);
    return map.shards().values().stream()
        .filter(shard -> holders.contains(shard.name()))
        .collect(Collectors.toMap(ShardLayout.Shard::name, shards::indexOf));
  }

  private Optional<String> nameIn(ChunkMap map, int index) {
    return map.shards().values().stream()
        .filter(shard -> shards.is(index, shard))
        .map(ShardLayout.Shard::name)
        .findFirst();
  }
}
