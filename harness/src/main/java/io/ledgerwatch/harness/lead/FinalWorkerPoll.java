package io.ledgerwatch.harness.lead;

import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.worker.Holdup;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Hears every worker node and log node at the close, in person or through its launcher. A witness
 * that is gone bars nothing by itself, but replies that a pass needs are waited for.
 */
final class FinalWorkerPoll {
  private static final int LEAST_HOLDUP_PERCENT = 10;

  /**
   * A node is gone if neither it nor its launcher speaks for so long. Its disk may still turn up.
   */
  static final long GONE_NANOS = Duration.ofSeconds(4).toNanos();

  private final Loop loop;
  private final FactKeeper keeper;
  private final LogWatch log;
  private final HeardWorkers workers;
  private final long waitedNanos;
  private final int nodes;
  private final Set<String> silent = new TreeSet<>();
  private @Nullable Long closedAt;

  /** Since when nobody has had more to say. */
  private @Nullable Long quietSince;

  /** {@code waitedNanos} is for how long earlier leaders have waited for the silent. */
  FinalWorkerPoll(
      Loop loop,
      RunSpec spec,
      FactKeeper keeper,
      LogWatch log,
      HeardWorkers workers,
      long waitedNanos) {
    this.waitedNanos = waitedNanos;
    this.loop = loop;
    this.keeper = keeper;
    this.log = log;
    this.workers = workers;
    silent.addAll(spec.workerNodes());
    spec.logGroups().forEach(silent::addAll);
    nodes = silent.size();
  }

  /** Notes who has spoken, and rules out a pass once replies that it needs are gone for good. */
  void call(boolean logIsClosed) {
    if (!logIsClosed) {
      quietSince = null;
      return;
    }
    long now = loop.nanoTime();
    Facts facts = keeper.facts();
    closedAt = closedAt == null ? now - waitedNanos : closedAt;
    boolean spoke = silent.removeIf(workers::isDone);
    spoke |= silent.removeAll(log.status().answered());
    spoke |= silent.removeAll(facts.part(Witnesses.NONE).testified());
    if (workers.busy() || (!silent.isEmpty() && now - closedAt < GONE_NANOS)) {
      quietSince = null;
    } else if (spoke || quietSince == null) {
      quietSince = now;
    }
    // A count of what the store lost is exact only if no stream can have had more.
    List<Long> unvouched = MissingReplies.unvouched(log.status(), facts);
    if (facts.loss().isPresent() && !unvouched.isEmpty() && isOver()) {
      keeper.ruleOutPass(MissingReplies.reason(unvouched, facts));
    } else if (isQuiet() && silent.isEmpty() && log.needsMissingReplies()) {
      keeper.ruleOutPass(MissingReplies.reason(MissingReplies.atRisk(log.status(), facts), facts));
    }
  }

  /** Whether the log's status has all that there is to hear, or all that a pass needs. */
  boolean isOver() {
    return isQuiet()
        && (MissingReplies.atRisk(log.status(), keeper.facts()).isEmpty()
            || (silent.isEmpty() && !keeper.facts().clean()));
  }

  boolean awaitsAWorker() {
    return workers.busy();
  }

  int heard() {
    return nodes - silent.size();
  }

  Set<String> silent() {
    return silent;
  }

  /** Whether nobody has more to say, and the log's status is newer than their last word. */
  boolean isQuiet() {
    return quietSince != null && log.statusAskedAt() - quietSince > 0;
  }

  /** A sentence on what the workers waited for; empty if that took little of their time. */
  String holdup() {
    return workers
        .holdup()
        .filter(one -> one.percent() >= LEAST_HOLDUP_PERCENT)
        .map(Holdup::describe)
        .orElse("");
  }
}
