package io.ledgerwatch.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Each shard's own log, on its member in a copy. A shard that goes back alone leaves commits torn
 * and others undecided for good, so these calls wait for no other shard and no transaction. They
 * answer "not yet" above what no failover may take back, and "collected" below the log's start.
 */
public interface ShardLogs {
  /** Stands for an entry of a shard that had not been added by then, or holds rows no more. */
  long NO_PART = -1;

  /** The shards, as the store names them. One that is added during the run comes last. */
  List<String> names();

  /** The position of the last entry at or below a version. Every heartbeat makes one. */
  CompletableFuture<Long> lastEntry(String copy, int shard, long version);

  /** A position below every commit that the shard had not yet applied at a version. */
  CompletableFuture<Long> decidedAt(String copy, int shard, long version);

  /** What the shard has applied at these versions. Values from before are left out. */
  CompletableFuture<Changes> applied(String copy, int shard, long after, long through);

  /** The name of the shard that owned a row at a version. */
  CompletableFuture<String> owner(long key, long version);
}
