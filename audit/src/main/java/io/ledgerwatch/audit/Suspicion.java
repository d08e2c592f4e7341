package io.ledgerwatch.audit;

import io.ledgerwatch.api.Rows;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A check that did not hold. It is no violation until raw rows show one. */
public sealed interface Suspicion {
  /**
   * The commit or agreement check failed in a window.
   *
   * @param tallies the first tally of each piece, on the copies that have been read so far
   */
  record History(Set<Check> failed, long after, long through, Map<Shard, ShardTally> tallies)
      implements Suspicion {}

  /**
   * The total, continuity or agreement check failed for the snapshot at {@code through}.
   *
   * @param after the snapshot before; for the opening audit it equals {@code through}, and the
   *     opening balances are what is expected
   * @param windows the ends of the windows between the two, in order
   * @param tallies the first tally of each piece of both snapshots and of the history between them,
   *     on the copies that have been read so far
   */
  record Snapshot(
      Set<Check> failed,
      long after,
      long through,
      List<Long> windows,
      Map<Shard, ShardTally> tallies)
      implements Suspicion {}

  /**
   * In a window, these streams' receipts on one copy differ from the ledger. For a stream that is
   * not complete, or is out of reach, that may be innocent.
   */
  record Receipts(String copy, long after, long through, Set<Long> streams) implements Suspicion {}

  /**
   * A point read that disagrees with the copy's other answers.
   *
   * @param against what those make of the same rows at the same version
   */
  record Probe(String copy, Rows answer, Rows against) implements Suspicion {}

  /**
   * Without row history: the log's transfers do not lead from some rows at one version to the same
   * rows at a later one.
   *
   * @param streams those that committed between the two
   */
  record Balances(String copy, Rows before, Rows after, Set<Long> streams) implements Suspicion {}

  /** The store told a worker one thing, and the transfer's slot says another. */
  record Dispute(Transfer told, Transfer settled) implements Suspicion {}

  /**
   * The run's entries may be incomplete, or one may be the effect of another.
   *
   * @param cases those that other leaders found
   * @param returned the copies that some entry was made without, and that answer again
   */
  record Review(List<Investigator.Case> cases, Set<String> returned) implements Suspicion {}
}
