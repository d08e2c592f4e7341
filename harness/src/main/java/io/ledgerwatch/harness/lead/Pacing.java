package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.check.AuditStatus;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides whether load may run now, and how it is shared among the worker nodes. */
final class Pacing {
  /** A new leader has not heard the workers yet, and should not take that for their absence. */
  private static final long FIRST_HEARING_NANOS = Duration.ofSeconds(2).toNanos();

  /** Load that outruns the auditors would make every alarm late. */
  private static final long MAX_BACKLOG_NANOS = Duration.ofSeconds(4).toNanos();

  /** Bounds the windows that wait for one copy or for the log, on a store with no budget. */
  private static final Duration MAX_LAG = Duration.ofMinutes(3);

  private final Loop loop;
  private final RunSpec spec;
  private final Heartbeats heartbeats;
  private final Pin pin;
  private final HeardWorkers workers;
  private final long ledSince;

  Pacing(Loop loop, RunSpec spec, Heartbeats heartbeats, Pin pin, HeardWorkers workers) {
    this.loop = loop;
    this.spec = spec;
    this.heartbeats = heartbeats;
    this.pin = pin;
    this.workers = workers;
    ledSince = loop.nanoTime();
  }

  /** The survivors take up the share of those that cannot work. */
  double rateOfEachNode() {
    int all = spec.workerNodes().size();
    int able = workers.able();
    return (double) spec.rate() / (able == 0 || isNew() ? all : able);
  }

  /** Why load must pause, or null. */
  @Nullable Reason pause(AuditStatus audit, boolean pausedAlready) {
    // A store that is out of room for history commits nothing either, and that is the cause.
    if (pin.full()) {
      return new Reason(
          ReasonCode.HISTORY_BUDGET,
          "The store's budget for history is nearly used" + heldBy(audit) + pin.trouble());
    }
    if (!heartbeats.reachesStore()) {
      return new Reason(ReasonCode.STORE_UNAVAILABLE, "The store commits nothing." + pin.trouble());
    }
    if (workers.able() == 0 && (!isNew() || pausedAlready)) {
      return workers.up() == 0
          ? new Reason(ReasonCode.LOAD_LOST, "No worker node is up.")
          : new Reason(
              ReasonCode.QUORUM_LOST,
              "No worker can reach both the store and two log nodes of a group.");
    }
    if (audit.backlogNanos() > MAX_BACKLOG_NANOS
        || audit.lagNanos() > MAX_LAG.plus(spec.auditDelay()).toNanos()) {
      return new Reason(
          ReasonCode.AUDIT_BEHIND, "The audit is too far behind the load" + heldBy(audit));
    }
    return null;
  }

  private static String heldBy(AuditStatus audit) {
    String waitingFor = audit.waitingFor();
    return waitingFor.isEmpty() ? "." : ", and the audit waits for " + waitingFor + ".";
  }

  private boolean isNew() {
    return loop.nanoTime() - ledSince < FIRST_HEARING_NANOS;
  }
}
