package io.ledgerwatch.harness.pacing;

import io.ledgerwatch.harness.check.SnapshotPeriod;
import io.ledgerwatch.harness.check.Stage;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures how long each snapshot takes. Snapshots form no queue, since slow ones are taken less
 * often. So they lower the load only when one misses its deadline. One gauge serves all copies, or
 * each would cut the others' cuts.
 */
final class SnapshotGauge implements Gauge {
  /** Damage at rest may just miss one snapshot, and then waits for the whole of the next. */
  private static final double PROMISE_SECONDS = SnapshotPeriod.PROMISE.toSeconds() / 2.0;

  /** Snapshots that overlap keep the promise for longer, so the first cut waits for this. */
  private static final double OVERLAPPING_SECONDS = 16;

  /** The deadline in a bank that takes no time to read. */
  private static final double AIM_SECONDS = 4;

  /** One copy may take this many times the deadline, as its auditor may have had to start over. */
  private static final double ONE_COPY = 1.2;

  /** A rate is sought at which snapshots take this share of the deadline. */
  private static final double SOUGHT = 0.9;

  private static final Duration OUTAGE = Duration.ofSeconds(2);

  /** The snapshot that a stage is at, and since when that has been the audit's own work. */
  private record Turn(Stage stage, long begunAt) {}

  private final CommitCurve commits;
  private final StageRate rate;
  private final Map<String, Turn> turns = new HashMap<>();
  private double quickest = PROMISE_SECONDS;
  private double overdue;

  /** The stage for which load is cut, and how long its last snapshot took. */
  private String late = "";

  private double lastSeconds;

  SnapshotGauge(CommitCurve commits, long now) {
    this.commits = commits;
    rate = StageRate.ofTurns(PROMISE_SECONDS, now);
  }

  /** A plan that is being met is slowed for the promise, and never for the aim. */
  @Override
  public void see(Stage stage, boolean planIsMet, long now) {
    double promise = rate.allowed() == StageRate.UNLIMITED ? OVERLAPPING_SECONDS : PROMISE_SECONDS;
    rate.aimAt(planIsMet ? promise : Math.min(PROMISE_SECONDS, AIM_SECONDS + 2 * quickest));
    Turn turn = turns.getOrDefault(stage.name(), new Turn(stage, now));
    boolean done = stage.reachedAt() != turn.stage.reachedAt();
    boolean overlapped =
        done
            && stage.overlappedNanos() > 0
            && (!stage.ofOneCopy() || now - stage.excusedAt() > stage.overlappedNanos());
    long since = overlapped ? now - stage.overlappedNanos() : turn.begunAt;
    double took = (now - since) / 1e9;
    double load = (commits.at(now) - commits.at(since)) / took;
    boolean atWork = turn.stage.lagNanos() > 0;
    boolean excused = stage.excusedAt() != turn.stage.excusedAt();
    // No snapshot can end while the store commits no heartbeat.
    boolean storeIsAway = overdue == 0 && commits.perSecond(OUTAGE) == 0;
    long begunAt = done || !atWork || excused || storeIsAway ? now : turn.begunAt;
    turns.put(stage.name(), new Turn(stage, begunAt));
    if (!stage.ofOneCopy()) {
      quickest = done && atWork ? Math.min(quickest, took) : quickest;
      overdue = Math.max(0, (now - begunAt) / 1e9 - rate.goal());
    }

    double seconds = took / (stage.ofOneCopy() ? ONE_COPY : 1);
    if (rate.allowed() == StageRate.UNLIMITED && seconds > rate.goal() && load > 0) {
      late = stage.name();
      rate.waits(seconds, seconds, load, now);
    }
    if (!stage.name().equals(late) || rate.allowed() == StageRate.UNLIMITED) {
      return;
    }
    if (done) {
      lastSeconds = seconds;
      rate.finished(new StageRate.Work(since, seconds, load, load), now);
    } else if (excused && stage.lagNanos() / 1e9 > rate.goal()) {
      rate.release();
    }
    // A trial at half the rate tells in one snapshot whether the load is the cause.
    double most = StageRate.MOST_GAIN * rate.goal();
    rate.waits(0, rate.isOnTrial() ? most : Math.min(most, lastSeconds / SOUGHT), load, now);
  }

  /** The stage for which load is cut. */
  String late() {
    return late;
  }

  @Override
  public StageRate rate() {
    return rate;
  }

  @Override
  public double backlogSeconds() {
    return overdue;
  }
}
