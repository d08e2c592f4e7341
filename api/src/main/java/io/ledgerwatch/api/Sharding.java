package io.ledgerwatch.api;

import java.util.Optional;

/**
 * What an adapter adds for a store whose shards share one clock. Such a store's endpoints are its
 * routers. Each shard is a cluster of its own to {@link StoreAdapter#leader} and {@link
 * LocalCluster#failover}, which are given its members as their endpoints. Methods may block.
 */
public interface Sharding {
  /** Asks the endpoints what is behind them. {@link ShardLayout#NONE} if they are no routers. */
  ShardLayout layout(StoreSettings settings);

  /** A token that changes when this router or server restarts; nothing if it does not answer. */
  Optional<String> life(StoreSettings settings, String endpoint);

  /** Moves some of the run's rows to another shard, as the seed decides, and says which way. */
  String moveChunk(StoreSettings settings, long seed);
}
