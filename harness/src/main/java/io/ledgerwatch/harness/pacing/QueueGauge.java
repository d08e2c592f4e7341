package io.ledgerwatch.harness.pacing;

import io.ledgerwatch.harness.check.Stage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures the queue of a history, or of the ledger check. Not all of a stage's lag is a queue: its
 * least lag is none, nor is the time on its links, nor what built up while it waited for a copy.
 */
final class QueueGauge implements Gauge {
  /** The queue at which the load settles, if this stage is the slowest. */
  private static final double TARGET_SECONDS = 1.5;

  /** Is added to every queue, so that the rate answers a short one gently. */
  private static final double CUSHION_SECONDS = 1.25;

  /** The most of its least lag that is taken for no queue without a trial. */
  private static final double MOST_BASE_SECONDS = 0.75;

  /** A copy that has been silent for this long is taken to be down. */
  private static final double SILENCE_SECONDS = 5;

  /** The seconds of excused lag to work off in each second. */
  private static final double CATCHING_UP = 0.2;

  /** The lag of code that is not compiled yet, and of connections that are not open. */
  private static final double COLD_SECONDS = 3;

  /** A cut reaches a delayed audit too late for a queue of this share of the delay. */
  private static final double DELAY_SHARE = 1.0 / 8;

  /** Rates are measured over twice the lag, as windows that are read side by side end together. */
  private static final double LEAST_SPAN_SECONDS = 0.7;

  private static final double LONGEST_SPAN_SECONDS = 4;

  /** How far a copy that applies commits all the time may fall behind, if no plan is being met. */
  private static final double OUTRUN_SECONDS = 2;

  /** A copy that shows no heartbeat for this long is not at work. */
  private static final double STANDSTILL_SECONDS = 2;

  /** A stage has stalled if a step took this many times as long as any of late. */
  private static final int STALL_GAPS = 3;

  private static final double LONGEST_STEP_SECONDS = 0.4;

  private record Step(long at, long reachedAt) {}

  private final CommitCurve commits;
  private final double delay;
  private final StageRate rate;
  private final Deque<Step> steps = new ArrayDeque<>();
  private Stage stage;
  private long seenAt;
  private double base = MOST_BASE_SECONDS;
  private double cold;

  /** The lag that built up while it waited for its copy, and while that copy stood still. */
  private double excused;

  private double stoodStill;
  private long stepBegunAt;
  private long steppedAt;
  private double usualGap;
  private double peakLag;
  private double lastLag;
  private double backlog;
  private boolean copyIsSlow;

  /**
   * What a stage lags by when a leader first sees it is no backlog, unless it was one for the last.
   *
   * @param inherited the seconds of that earlier backlog
   * @param presumed the rate that it is taken to carry
   * @param startsCold whether its first seconds of lag are to be overlooked
   */
  QueueGauge(
      Stage first,
      double inherited,
      CommitCurve commits,
      Duration delay,
      double presumed,
      boolean startsCold,
      long now) {
    this.commits = commits;
    this.delay = seconds(delay.toNanos());
    rate = StageRate.ofAQueue(presumed, TARGET_SECONDS + CUSHION_SECONDS, now);
    stage = first;
    seenAt = now;
    steppedAt = now;
    cold = startsCold ? COLD_SECONDS : 0;
    excused = Math.max(0, seconds(first.lagNanos()) - (inherited > 0 ? inherited + base : 0));
    stoodStill = excused;
    steps.add(new Step(now, first.reachedAt()));
  }

  @Override
  public void see(Stage next, boolean planIsMet, long now) {
    double lag = seconds(next.lagNanos());
    double silence = seconds(now - steppedAt);
    double workedOff = CATCHING_UP * seconds(now - seenAt);
    boolean down = next.ofOneCopy() && silence > SILENCE_SECONDS + lastLag;
    boolean rested = lag == 0 || next.excusedAt() != stage.excusedAt();
    excused = rested || down ? lag : Math.max(0, excused - workedOff);
    stoodStill = silence > STANDSTILL_SECONDS ? lag : stoodStill;
    cold = Math.max(0, cold - (usualGap > 0 ? workedOff : 0));
    // Where the plan's rate is out of reach anyway, outrunning a copy would only delay its checks.
    copyIsSlow = next.ofOneCopy() && !planIsMet && excused > stoodStill + OUTRUN_SECONDS;
    boolean stepped = next.reachedAt() != stage.reachedAt();
    boolean stepping = stage.reachedAt() != steps.getLast().reachedAt;
    peakLag = Math.max(peakLag, seconds(stage.lagNanos()));
    stage = next;
    seenAt = now;
    stepBegunAt = stepping ? stepBegunAt : now;
    if (stepped) {
      steppedAt = now;
      lastLag = Math.max(0, seconds(now - next.reachedAt()) - delay);
      base = Math.min(base, lastLag);
      excused = Math.min(excused, lastLag);
      stoodStill = Math.min(stoodStill, lastLag);
    }
    // The parts of one answer arrive in quick steps, and count as one.
    if (stepping && (!stepped || seconds(now - stepBegunAt) > LONGEST_STEP_SECONDS)) {
      step(steppedAt);
    }

    // A copy that stands still may be down, so the load is not cut before it moves again.
    double waited = stage.ofOneCopy() ? Math.min(lag, allowance() + TARGET_SECONDS) : lag;
    double longest = Math.max(waited, lag == 0 ? 0 : lastLag);
    double queue = Math.max(0, longest - allowance());
    backlog = copyIsSlow ? 0 : queue;
    double expected = Math.min(StageRate.MOST_GAIN * queue, workAhead(longest) - allowance());
    rate.waits(
        CUSHION_SECONDS + queue,
        CUSHION_SECONDS + Math.max(0, expected),
        commits.highestPerSecond(),
        now);
    if (down) {
      rate.standAside();
    }
  }

  @Override
  public StageRate rate() {
    return rate;
  }

  @Override
  public double backlogSeconds() {
    return backlog;
  }

  @Override
  public boolean waitsForTheStore() {
    return copyIsSlow;
  }

  /**
   * The lag that a transfer will have if it commits now. The lag itself answers a change of rate
   * only after that same lag, and a rate that followed it would swing.
   */
  private double workAhead(double lag) {
    Duration open = Duration.ofNanos((long) ((lag + delay) * 1e9));
    double carried = rate.carried();
    return open.isZero() || !(carried > 0)
        ? lag
        : (lag + delay) * commits.perSecond(open) / carried - delay;
  }

  private void step(long now) {
    long reachedAt = stage.reachedAt();
    double waited = Math.max(peakLag, lastLag);
    peakLag = 0;
    long begunAt = steps.getLast().reachedAt;
    double gap = seconds(now - steps.getLast().at);
    // The time of a stall says nothing of what the stage can carry.
    if (gap > Math.max(STANDSTILL_SECONDS, STALL_GAPS * usualGap)) {
      steps.clear();
    }
    usualGap = Math.max(gap, usualGap * Math.exp(-gap / LONGEST_SPAN_SECONDS / STALL_GAPS));
    steps.removeIf(step -> !commits.knows(step.reachedAt));
    steps.add(new Step(now, reachedAt));
    Step oldest = latestBefore(now, LONGEST_SPAN_SECONDS);
    steps.removeIf(step -> step.at - oldest.at < 0);
    Step from = latestBefore(now, Math.max(LEAST_SPAN_SECONDS, 2 * lastLag));
    if (seconds(now - from.at) < LEAST_SPAN_SECONDS / 2 || reachedAt - from.reachedAt <= 0) {
      return;
    }
    long transfers = commits.at(reachedAt) - commits.at(from.reachedAt);
    rate.finished(
        new StageRate.Work(
            begunAt,
            CUSHION_SECONDS + Math.max(0, waited - allowance()),
            transfers / seconds(reachedAt - from.reachedAt),
            transfers / seconds(now - from.at)),
        now);
  }

  /** The latest step that is so many seconds old, or else the oldest. */
  private Step latestBefore(long now, double age) {
    return steps.stream()
        .reduce((earlier, later) -> seconds(now - later.at) >= age ? later : earlier)
        .orElseThrow();
  }

  /** The lag that is no queue. */
  private double allowance() {
    double usual = cold + DELAY_SHARE * delay + seconds(stage.linkNanos());
    return base + Math.max(usual, copyIsSlow ? stoodStill + OUTRUN_SECONDS : excused);
  }

  private static double seconds(long nanos) {
    return nanos / 1e9;
  }
}
