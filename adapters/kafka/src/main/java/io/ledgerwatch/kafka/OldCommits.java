package io.ledgerwatch.kafka;

import java.util.HashMap;
import java.util.Map;

/**
 * Stands for all commits that are too old to be remembered one by one.
 *
 * @param orders the highest among them, by origin
 * @param millis the latest of their times
 */
record OldCommits(Map<String, Long> orders, long millis) {
  /** A PostgreSQL server that takes over may use an LSN again, at a later time. */
  boolean covers(SourceCommit commit) {
    return commit.order() <= orders.getOrDefault(commit.origin(), -1L)
        && (commit.hasGtid() || commit.millis() <= millis);
  }

  OldCommits with(SourceCommit commit) {
    Map<String, Long> more = new HashMap<>(orders);
    more.merge(commit.origin(), commit.order(), Math::max);
    return new OldCommits(more, Math.max(millis, commit.millis()));
  }
}
