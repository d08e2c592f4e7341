package io.ledgerwatch.harness.pacing;

import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.AuditStatus;
import io.ledgerwatch.harness.check.SnapshotPeriod;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.lead.HeardWorkers;
import io.ledgerwatch.harness.lead.Heartbeats;
import io.ledgerwatch.harness.lead.Pin;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.worker.Holdup;
import io.ledgerwatch.harness.worker.Load;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides whether load may run now, how fast, and how it is shared among the worker nodes. */
public final class Pacing {
  /** A new leader has not heard the workers yet, and should not take that for their absence. */
  private static final long FIRST_HEARING_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * An audit that is this far behind at the lowest rate has stopped, and any alarm would be late.
   */
  private static final double MAX_BACKLOG_SECONDS = 20;

  /** Bounds the windows that wait for one copy or for the log, on a store with no budget. */
  static final Duration MAX_LAG = Duration.ofMinutes(3);

  /**
   * A search gives each read a second or two, which a busy copy with no old reads never meets. So
   * load makes way for one that has not explained a contradiction in this time.
   */
  private static final long SEARCH_UNDER_LOAD_NANOS = Duration.ofSeconds(4).toNanos();

  /** What a log node holds in memory for a commit, until that is verified. */
  private static final long LOGGED_BYTES_PER_TRANSFER = 32;

  /** A new leader's deputy takes in all outcomes at once, beside its join for the last leader. */
  private static final long JOINED_BYTES_PER_TRANSFER = 256;

  private final boolean large;
  private final Loop loop;
  private final RunSpec spec;
  private final Heartbeats heartbeats;
  private final Pin pin;
  private final HeardWorkers workers;
  private final Throttle throttle;
  private final ReaderWatch readers;
  private final OpenWindow open;
  private final long ledSince;
  private long spacedMillis;
  private long uncontradictedAt;
  private long seenAt;

  public Pacing(
      Loop loop, RunSpec spec, Heartbeats heartbeats, Pin pin, HeardWorkers workers, Pace before) {
    this.loop = loop;
    this.spec = spec;
    this.heartbeats = heartbeats;
    this.pin = pin;
    this.workers = workers;
    throttle = new Throttle(spec, before, loop.nanoTime());
    large = Roster.of(spec).isLarge();
    readers = new ReaderWatch(large);
    ledSince = loop.nanoTime();
    open = new OpenWindow(ledSince);
    seenAt = ledSince;
    uncontradictedAt = ledSince;
    spacedMillis = before.snapshotsSpacedMillis();
  }

  /** Takes the audit as it stands, after some time under load or none. */
  public void see(Audit audit, long loadMillis) {
    throttle.see(loop.nanoTime(), workers.committed(), audit.stages(), loadMillis);
    seenAt = loop.nanoTime();
    boolean contradicted =
        !audit.ledger().overdue().isEmpty()
            || audit.windows().unverified().stream().anyMatch(window -> window.failure() != null);
    uncontradictedAt = contradicted ? uncontradictedAt : seenAt;
    SnapshotPeriod period = audit.snapshotPeriod();
    period.adapt(throttle.missesPlan(), audit.standing().snapshotNanos());
    spacedMillis = Math.max(spacedMillis, Duration.ofNanos(period.spacedNanos()).toMillis());
  }

  /** Readers may have half of the load that a pass does not need. */
  public void seeReaders(Facts facts, long committed) {
    double kept = (1 + spec.minLoad()) / 2 * spec.rate() * facts.clock().loadMillis() / 1000;
    Reading reading = facts.part(Reading.NONE);
    throttle.seeReaders(
        loop.nanoTime(), reading.lateSteps(), reading.missedSteps(), committed >= kept);
    readers.see(loop.nanoTime(), reading);
    open.see(loop.nanoTime(), facts, workers.committed());
  }

  public Pace pace() {
    return throttle.pace(spacedMillis, workers.holdup().map(Holdup::abortedPercent).orElse(0));
  }

  /**
   * The order for each worker node. The survivors take up the share of those that cannot work. A
   * pause is no time under load, so nothing is made up for it.
   */
  public Load.Order order(Load.Mode mode, boolean paused) {
    int all = spec.workerNodes().size();
    int able = workers.ableOnTime();
    return new Load.Order(
        mode,
        throttle.rate() / (able == 0 || isNew() ? all : able),
        paused || throttle.holdsBack());
  }

  /** Why load must pause, or null. */
  public @Nullable Reason hindrance(AuditStatus audit, long unverified, boolean pausedAlready) {
    // A store that is out of room for history commits nothing either, and that is the cause.
    if (pin.full()) {
      return new Reason(
          ReasonCode.HISTORY_BUDGET,
          "The store's budget for history is nearly used" + heldBy(audit) + pin.trouble());
    }
    if (heartbeats.withheld().isPresent()) {
      return new Reason(
          ReasonCode.LOAD_LOST, "The adapter sends no writes: " + heartbeats.withheld().get());
    }
    // Workers get no orders from a leader whose heartbeats are late, and run on under their lease.
    if (!heartbeats.reachesStore() && !workers.areCommitting()) {
      return new Reason(ReasonCode.STORE_UNAVAILABLE, "The store commits nothing." + pin.trouble());
    }
    if (workers.able() == 0 && (!isNew() || pausedAlready)) {
      return workers.up() == 0
          ? new Reason(ReasonCode.LOAD_LOST, "No worker node is up.")
          : new Reason(
              ReasonCode.QUORUM_LOST,
              "No worker can reach both the store and two log nodes of a group.");
    }
    if (open.isOvergrown()) {
      return new Reason(
          ReasonCode.AUDIT_BEHIND,
          "The store commits transfers but no heartbeat, so they cannot be audited yet.");
    }
    if (seenAt - uncontradictedAt > SEARCH_UNDER_LOAD_NANOS) {
      return new Reason(
          ReasonCode.AUDIT_BEHIND,
          "The log and the store differ, and the audit is finding out why.");
    }
    if (throttle.backlogSeconds() > MAX_BACKLOG_SECONDS
        || unverified > mostUnverified()
        || audit.lagNanos() > MAX_LAG.plus(spec.auditDelay()).toNanos()) {
      return new Reason(
          ReasonCode.AUDIT_BEHIND, "The audit is too far behind the load" + heldBy(audit));
    }
    if (workers.awaitAudit()) {
      return new Reason(
          ReasonCode.SLOTS_FULL,
          "Beside a follower with borrowed history, no receipt is overwritten until it is verified. The slots are full"
              + heldBy(audit));
    }
    return readers.hindrance().orElse(null);
  }

  /**
   * Half a heap of each log group, or in a large run the heap of its deputy. Heaps are made larger
   * for the plan's delay.
   */
  private long mostUnverified() {
    return spec.heapBytes()
            / (large ? JOINED_BYTES_PER_TRANSFER : 2 * LOGGED_BYTES_PER_TRANSFER)
            * spec.logGroups().size()
        + (spec.rate() == 0 ? spec.likelyRate() : spec.rate()) * spec.auditDelay().toSeconds();
  }

  private static String heldBy(AuditStatus audit) {
    String waitingFor = audit.waitingFor();
    return waitingFor.isEmpty() ? "." : ", and the audit waits for " + waitingFor + ".";
  }

  private boolean isNew() {
    return loop.nanoTime() - ledSince < FIRST_HEARING_NANOS;
  }
}
