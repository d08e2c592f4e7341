package io.ledgerwatch.mongodb;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A range of hashes inside one chunk of the run's collection, which can be moved.
 *
 * @param other a shard that does not own it, if there is one
 */
record Slice(long min, long max, String owner, String other) {
  /** A move takes this part of a chunk, so that the shards stay about even. */
  private static final int SLICES = 8;

  /** The widest chunk is the least likely to have left rows on the shard that gets a part of it. */
  static Slice draw(Client routers, SplittableRandom random) {
    ChunkMap map = ChunkMap.read(routers, Client.readConcern("snapshot"));
    ChunkMap.Chunk chunk =
        map.chunks().values().stream()
            .max(Comparator.comparingLong(Slice::width))
            .orElseThrow(() -> new IllegalArgumentException(routers.rows() + " is not sharded"));
    String owner = chunk.owner(Long.MAX_VALUE);
    List<String> others =
        map.shards().keySet().stream().sorted().filter(name -> !name.equals(owner)).toList();
    String other = others.isEmpty() ? owner : others.get(random.nextInt(others.size()));
    long min = chunk.min() + width(chunk) * random.nextInt(1, SLICES - 1);
    return new Slice(min, min + width(chunk), owner, other);
  }

  private static long width(ChunkMap.Chunk chunk) {
    return Long.divideUnsigned(chunk.max() - chunk.min(), SLICES);
  }
}
