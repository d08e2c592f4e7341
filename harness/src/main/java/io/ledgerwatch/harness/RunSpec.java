package io.ledgerwatch.harness;

import io.ledgerwatch.audit.Bank;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * The part of a plan that harness nodes are told. It has nothing about bugs or faults.
 *
 * @param rate committed transfers a second over all workers, or 0 for as many as possible
 * @param likelyRate a guess at what such a store carries on these machines, if that is less
 * @param startUp how long the opening waits for nodes that have not started
 * @param workerNodes node names; worker {@code w} runs on node {@code w % workerNodes.size()}
 * @param logGroups three node names each
 */
public record RunSpec(
    Bank bank,
    int workers,
    long rate,
    long likelyRate,
    Duration duration,
    Duration auditDelay,
    boolean keepLog,
    double minLoad,
    Duration maxPause,
    Duration startUp,
    List<String> workerNodes,
    List<List<String>> logGroups,
    List<String> auditors) {
  public static final Duration ONE_MACHINE_START_UP = Duration.ofSeconds(90);

  /** The hosts of a fleet are started one after another. */
  public static final Duration FLEET_START_UP = Duration.ofMinutes(10);

  /** A saved run may have no time to start up. */
  public RunSpec {
    startUp = Objects.requireNonNullElse(startUp, ONE_MACHINE_START_UP);
  }

  /**
   * The log group that a worker node writes to while it can. Neighbours share one, as they share a
   * shard's receipt slots, so that most receipts are read and joined in the same cell.
   */
  public int homeGroup(int workerNode) {
    return workerNode * logGroups.size() / workerNodes.size();
  }

  /** The size of each stream's ring of receipt slots, which bounds its transfers in flight. */
  public int slots() {
    // In a large fleet a slot is busy for half a second, and half of the attempts abort.
    // A small run may have a small, hot bank, where a commit takes many attempts.
    long inFlight = rate == 0 ? 1 << 17 : Math.max(2 * rate, Math.min(8 * rate, 1 << 15));
    return (int) Math.min(4096, Math.max(64, Long.highestOneBit(inFlight / workers)));
  }
}
