package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Changes;

/**
 * One member of a shard. Its reads may give rows that it does not own. Its feed lists no move of a
 * chunk, and gives each commit the version that the other shards do. {@link
 * io.ledgerwatch.api.ShardLogs} describes the methods that it adds.
 */
public interface ShardReplica extends Member {
  long lastEntry(long version);

  long decidedAt(long version);

  Changes applied(long after, long through);
}
