package io.ledgerwatch.harness.pacing;

import io.ledgerwatch.harness.check.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Works out the rate that a history, or the ledger check, can carry. While the stage has a queue,
 * the transfers that it gets through are its capacity. It allows that rate, plus or minus what
 * would bring its queue to the target within a few seconds.
 *
 * <p>Two parts of its lag are no queue. The excused part built up while it waited for a copy, and
 * has to be worked off little by little. The fixed part is what remains at any rate.
 */
final class StageWatch {
  private static final double TARGET_SECONDS = 1.5;
  private static final Duration PEAK_SPAN = Duration.ofSeconds(1);
  private static final double LONGEST_SPAN_SECONDS = 4;
  private static final double PEAK_MEMORY_SECONDS = 30;

  /** A copy that has been silent for this long is taken to be down. */
  private static final double SILENCE_SECONDS = 5;

  private static final double MEMORY_SECONDS = 3;
  private static final double LONGEST_STEP_SECONDS = 0.4;

  /** The time in which to reach the target, as a multiple of it. */
  private static final double SETTLING = 3;

  /** With the next, it keeps the deepest cut well above a third of what the stage has carried. */
  private static final double LEAST_SHARE = 0.56;

  private static final double LEAST_OF_PEAK = 0.7;
  private static final double LEAST_OF_SUSTAINED = 0.8;

  /** The seconds of excused lag to work off in each second. */
  private static final double CATCHING_UP = 0.2;

  /** A fixed wait that has not come again is forgotten, by a factor of e in this time. */
  private static final double WAIT_MEMORY_SECONDS = 30;

  /** It may vary up to this many times the longest that was seen. */
  private static final double LEEWAY = 1.4;

  /** The lag of code that is not compiled yet, and of connections that are not open. */
  private static final double COLD_SECONDS = 3;

  /** A cut reaches a delayed audit too late for a queue of this share of the delay. */
  private static final double DELAY_SHARE = 1.0 / 8;

  private record Step(long at, long transfers) {}

  private final CommitCurve commits;
  private final long delayNanos;
  private final List<Step> steps = new ArrayList<>();
  private Stage stage;
  private long seenAt;
  private long steppedAt;
  private boolean stepping;
  private long stepBegunAt;
  private double excused;
  private double cold;
  private double fixed = TARGET_SECONDS / 2;
  private double stepSeconds;
  private final CommitCurve delivered = new CommitCurve(Duration.ofMinutes(1));
  private double peak;
  private double uncutPeak;

  /**
   * The same over a longer time. Windows that were worked on side by side end together, so in one
   * second a stage that lags can seem to get through twice what it can.
   */
  private double sustained;

  private double lagOfLate;

  /** The longest wait of late, and as much of it as less load did not shorten. */
  private double longest;

  private double learned;

  /** When load was first cut for the present wait, and what that cut is to improve on. */
  private long cutAt;

  private Wait before = Wait.NONE;
  private long beforeAt;
  private Wait latest = Wait.NONE;
  private double allowed = Double.POSITIVE_INFINITY;

  /**
   * What a stage lags by when a leader first sees it is not that leader's backlog.
   *
   * @param trusted whether it is taken to carry the plan, so that its first lag is a cold start
   */
  StageWatch(Stage first, CommitCurve commits, long delayNanos, boolean trusted, long now) {
    this.commits = commits;
    cold = trusted ? COLD_SECONDS : 0;
    this.delayNanos = delayNanos;
    stage = first;
    seenAt = now;
    steppedAt = now;
    excuse(now);
    delivered.add(now, commits.at(first.reachedAt()));
  }

  void see(Stage next, long now) {
    boolean stepped = next.reachedAt() != stage.reachedAt();
    boolean rested = next.lagNanos() == 0 || next.excusedAt() != stage.excusedAt();
    stage = next;
    excused = Math.max(0, excused - CATCHING_UP * seconds(now - seenAt));

    // Only a stage with a queue shows that it can no longer do what it did.
    double memory = allowed < Double.POSITIVE_INFINITY ? MEMORY_SECONDS : PEAK_MEMORY_SECONDS;
    peak *= Math.exp(-seconds(now - seenAt) / memory);
    sustained *= Math.exp(-seconds(now - seenAt) / Math.max(memory, 2 * MEMORY_SECONDS));
    lagOfLate *= Math.exp(-seconds(now - seenAt) / MEMORY_SECONDS);
    longest *= Math.exp(-seconds(now - seenAt) / WAIT_MEMORY_SECONDS);
    uncutPeak *= Math.exp(-seconds(now - seenAt) / PEAK_MEMORY_SECONDS);
    cold = Math.max(0, cold - (peak > 0 ? CATCHING_UP * seconds(now - seenAt) : 0));
    seenAt = now;
    // The parts of one answer arrive in quick steps, and count as one.
    stepBegunAt = stepping ? stepBegunAt : now;
    stepping |= stepped;
    steppedAt = stepped ? now : steppedAt;
    if (stepping && (!stepped || rested || seconds(now - stepBegunAt) > LONGEST_STEP_SECONDS)) {
      stepping = false;
      step(steppedAt);
    } else if (seconds(now - steppedAt) > 2 * (TARGET_SECONDS + stepSeconds)) {
      allowed = Double.POSITIVE_INFINITY;
    }
    if (rested) {
      excuse(now);
    }
  }

  /** Transfers a second; infinite if it has no queue to speak of. */
  double allowed() {
    return allowed;
  }

  /**
   * A stage with a queue works at its capacity, whatever the load. One that follows the load down,
   * and waits as long as before, has none.
   */
  boolean wasCutInVain() {
    return allowed < Double.POSITIVE_INFINITY
        && stage.reachedAt() > beforeAt
        && latest.isFixedSince(before);
  }

  /** Takes its present wait as fixed, and the rate from before the cut as one that it can carry. */
  void acceptWait() {
    learned = LEEWAY * longest;
    peak = Math.max(peak, uncutPeak);
    sustained = Math.max(sustained, uncutPeak);
    allowed = Double.POSITIVE_INFINITY;
  }

  /** Whether it has stood still for unusually long, and no copy's silence can be the cause. */
  boolean isStalled() {
    return !stage.ofOneCopy() && isOverdue() && backlogSeconds() > TARGET_SECONDS;
  }

  /** Whether a queue may be forming. A copy that has just fallen silent may be at work on one. */
  boolean isStrained() {
    return !isDown() && queueIn(seconds(stage.lagNanos())) > TARGET_SECONDS / 3;
  }

  /** Whether it has stalled for longer than any queue of the usual size explains. */
  boolean isStuck() {
    return isStalled() && backlogSeconds() > SETTLING * TARGET_SECONDS;
  }

  /**
   * The most transfers a second that it has got through of late; infinite if its copy is down.
   *
   * @param withinReach whether the plan has been met, and so bounds what a burst can mislead to
   */
  double proven(boolean withinReach) {
    return isDown() ? Double.POSITIVE_INFINITY : Math.max(sustained, withinReach ? peak : 0);
  }

  /** How long its oldest work has waited for the audit itself. */
  double backlogSeconds() {
    boolean silent = stage.ofOneCopy() && isOverdue();
    return silent ? 0 : Math.max(0, queueIn(seconds(stage.lagNanos())));
  }

  private boolean isDown() {
    return stage.ofOneCopy() && seconds(seenAt - steppedAt) > SILENCE_SECONDS + stepSeconds;
  }

  private boolean isOverdue() {
    return seconds(seenAt - lastStepAt()) > TARGET_SECONDS / 2 + 1.5 * stepSeconds;
  }

  /** A stage has no queue once it rests. */
  private void excuse(long now) {
    excused = seconds(stage.lagNanos());
    steps.clear();
    steps.add(new Step(now, commits.at(stage.reachedAt())));
    allowed = Double.POSITIVE_INFINITY;
  }

  private void step(long now) {
    long done = commits.at(stage.reachedAt());
    delivered.add(now, done);
    peak = Math.max(peak, delivered.perSecond(PEAK_SPAN));
    uncutPeak = Math.max(uncutPeak, peak);
    double took = seconds(now - lastStepAt());
    stepSeconds = Math.max(took, stepSeconds * 0.9);
    while (steps.size() > 1 && seconds(now - steps.get(1).at) > MEMORY_SECONDS) {
      steps.remove(0);
    }
    Step first = steps.get(0);
    double lag = Math.max(0, seconds(now - stage.reachedAt() - delayNanos));
    steps.add(new Step(now, done));
    lagOfLate = Math.max(lagOfLate, lag);
    double span = Math.min(LONGEST_SPAN_SECONDS, Math.max(1, 2 * lagOfLate));
    sustained = Math.max(sustained, delivered.perSecond(Duration.ofNanos((long) (span * 1e9))));
    excused = Math.min(excused, lag);
    fixed = Math.min(fixed, lag);
    longest = Math.max(longest, lag - fixed);
    learned = Math.min(learned, LEEWAY * longest);
    double wait = queueIn(lag);
    // Work that has been begun is not counted, so a queue that has just formed looks too slow.
    double least = Math.max(LEAST_OF_PEAK * peak, LEAST_OF_SUSTAINED * sustained);
    double perSecond = Math.max(least, (done - first.transfers) / seconds(now - first.at));
    if (wait < TARGET_SECONDS / 2 || !(perSecond > 0)) {
      allowed = Double.POSITIVE_INFINITY;
      return;
    }
    double queued = commits.at(stage.reachedAt() + (long) (wait * 1e9)) - done;
    double share = 1 + (TARGET_SECONDS - queued / perSecond) / (SETTLING * TARGET_SECONDS);
    if (allowed == Double.POSITIVE_INFINITY) {
      cutAt = now;
      before = Wait.NONE;
    }
    // A wait below the target may be a fixed one, so it limits nothing until it has been above.
    if (share < 1 || allowed < Double.POSITIVE_INFINITY) {
      allowed = perSecond * Math.max(LEAST_SHARE, share);
    }
    latest = new Wait(wait, perSecond);
    // Work from before the cut shows nothing, and neither does a wait that is on target.
    if (stage.reachedAt() < cutAt
        || before.seconds() < TARGET_SECONDS
        || wait < TARGET_SECONDS
        || latest.isWellBelow(before)) {
      before = latest;
      beforeAt = now;
    }
  }

  private double queueIn(double lag) {
    double allowance = cold + DELAY_SHARE * seconds(delayNanos) + seconds(stage.linkNanos());
    return lag - fixed - Math.max(Math.max(excused, learned), allowance);
  }

  private long lastStepAt() {
    return steps.get(steps.size() - 1).at;
  }

  private static double seconds(long nanos) {
    return nanos / 1e9;
  }
}
