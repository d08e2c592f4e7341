package io.ledgerwatch.audit;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The intent log, as the audit reads it. Each answer comes from the best records within reach, be
 * it one log node or a worker, and says how far it can be relied on. Thread-safe. The futures do
 * not fail, and do not wait long for a node that is silent.
 */
public interface Ledger {
  /** Tallies the transfers that committed above {@code after} and up to {@code through}. */
  CompletableFuture<Tallies> tally(long after, long through);

  /**
   * Reads, for each stream named, the transfers that committed in the window and those with the
   * sequence numbers given. A stream with no record within reach is left out.
   */
  CompletableFuture<List<Excerpt>> excerpts(long after, long through, Map<Long, long[]> streams);

  /**
   * The ledger side of a window.
   *
   * @param whole whether every stream that can have committed in the window is listed
   */
  record Tallies(boolean whole, Map<Long, StreamTally> streams) {}

  /**
   * One stream's commits in a window: each adds its amount and its {@link Receipt#hash}.
   *
   * @param complete whether no more can turn up: its watermark has passed, or it is closed
   */
  record StreamTally(Tally committed, boolean complete) {}

  /**
   * Part of one stream.
   *
   * @param complete as in {@link StreamTally}
   * @param trimmedBelow the transfers with lower sequence numbers got their outcomes and were
   *     dropped. If the excerpt is complete, none of them committed in the window
   */
  record Excerpt(long stream, boolean complete, long trimmedBelow, List<Transfer> transfers) {}
}
