package io.ledgerwatch.harness.pacing;

import io.ledgerwatch.harness.check.SnapshotPeriod;
import io.ledgerwatch.harness.check.Stage;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps snapshots within their deadline, as far as less load can. They form no queue: slow ones are
 * taken less often. They may be slow because the load has the cores, or for a cause that it has no
 * part in, such as dead rows that a store cannot prune. So the rate is halved for one snapshot, and
 * given back if that is no quicker.
 */
final class SnapshotWatch {
  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** Damage at rest may just miss one snapshot, and then waits for the whole of the next. */
  private static final double PROMISE_SECONDS = SnapshotPeriod.PROMISE.toSeconds() / 2.0;

  /** The deadline in a bank that takes no time to read. */
  private static final double AIM_SECONDS = 4;

  /** A snapshot may take this many times what less load did not shorten. */
  private static final double LEEWAY = 1.5;

  /** That is forgotten by a factor of e in this time, and so is tried again. */
  private static final double MEMORY_SECONDS = 600;

  /** A rate is sought at which snapshots take this share of the deadline. */
  private static final double SOUGHT = 0.9;

  private static final double LEAST_STEP = 0.5;
  private static final double MOST_STEP = 2;

  private static final Duration OUTAGE = Duration.ofSeconds(2);

  /** One copy may take this many times the deadline, as its auditor may have had to start over. */
  private static final double ONE_COPY = 1.2;

  /** The snapshot that a stage is at, and since when that has been the audit's own work. */
  private record Turn(Stage stage, long begunAt) {}

  private final CommitCurve commits;
  private final Map<String, Turn> turns = new HashMap<>();
  private double quickest = PROMISE_SECONDS;
  private double fixed;
  private long fixedAt;
  private double overdue;

  /** The stage for which load is cut, since when, and what that is to improve on. */
  private String late = "";

  private long cutAt;
  private Wait before = Wait.NONE;
  private double allowed = UNLIMITED;

  SnapshotWatch(CommitCurve commits) {
    this.commits = commits;
  }

  /** A plan that is within reach is slowed for the promise, and never for the aim. */
  void see(Stage stage, boolean withinReach, long now) {
    Turn turn = turns.getOrDefault(stage.name(), new Turn(stage, now));
    double seconds = (now - turn.begunAt) / 1e9;
    Wait took = new Wait(seconds, (commits.at(now) - commits.at(turn.begunAt)) / seconds);
    double deadline = deadline(withinReach, now);
    boolean done = stage.reachedAt() != turn.stage.reachedAt();
    boolean atWork = turn.stage.lagNanos() > 0;
    boolean excused = stage.excusedAt() != turn.stage.excusedAt();
    quickest = done && atWork && !stage.ofOneCopy() ? Math.min(quickest, seconds) : quickest;
    if (allowed == UNLIMITED) {
      if (seconds > deadline * (stage.ofOneCopy() ? ONE_COPY : 1) && took.perSecond() > 0) {
        late = stage.name();
        before = took;
        set(LEAST_STEP * took.perSecond(), now);
      }
    } else if (stage.name().equals(late)) {
      if (done && turn.begunAt < cutAt) {
        before = new Wait(seconds, before.perSecond());
      } else if (done) {
        judge(took, deadline, now);
      } else if (excused && stage.lagNanos() / 1e9 > deadline) {
        set(UNLIMITED, now);
      }
    }
    // No snapshot can end while the store commits no heartbeat.
    boolean storeIsAway = overdue == 0 && commits.perSecond(OUTAGE) == 0;
    long begunAt = done || !atWork || excused || storeIsAway ? now : turn.begunAt;
    turns.put(stage.name(), new Turn(stage, begunAt));
    overdue = stage.ofOneCopy() ? overdue : Math.max(0, (now - begunAt) / 1e9 - deadline);
  }

  /** Transfers a second; infinite if it sets no limit. */
  double allowed() {
    return allowed;
  }

  /** The stage that sets that limit. */
  String late() {
    return late;
  }

  /** How far every copy's snapshot is beyond the deadline. */
  double backlogSeconds() {
    return overdue;
  }

  private double deadline(boolean withinReach, long now) {
    double aim = withinReach ? PROMISE_SECONDS : AIM_SECONDS + 2 * quickest;
    double remembered = fixed * Math.exp(-Math.abs(now - fixedAt) / 1e9 / MEMORY_SECONDS);
    return Math.max(LEEWAY * remembered, Math.min(aim, PROMISE_SECONDS));
  }

  private void judge(Wait took, double deadline, long now) {
    double step = Math.max(LEAST_STEP, Math.min(MOST_STEP, SOUGHT * deadline / took.seconds()));
    if (took.isFixedSince(before)) {
      fixed = took.seconds();
      fixedAt = now;
      set(UNLIMITED, now);
    } else if (step == MOST_STEP || !(took.perSecond() > LEAST_STEP * allowed)) {
      set(UNLIMITED, now);
    } else {
      before = took.seconds() > deadline && took.hasMuchLessLoadThan(before) ? took : before;
      set(took.perSecond() * step, now);
    }
  }

  private void set(double perSecond, long now) {
    allowed = perSecond;
    cutAt = now;
  }
}
