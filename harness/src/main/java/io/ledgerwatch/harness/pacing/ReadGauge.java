package io.ledgerwatch.harness.pacing;

import java.time.Duration;

/**
 * Measures for how long readers of single rows have been behind the load, which they report well
 * before they leave anything out. The cut is gentle at first, and deepens while they stay behind.
 * So is the rise once they keep up, as what held them back may be gone.
 */
final class ReadGauge {
  static final String STAGE = "reads of single rows";

  /** The readers' word takes a second or two. */
  private static final Duration TURN = Duration.ofSeconds(2);

  /** The seconds for which readers are behind are added to this, to give their wait. */
  private static final double GOAL_SECONDS = 10;

  private static final double LONGEST_BEHIND_SECONDS = 4;

  /** The wait of readers that keep up, turn by turn. At first the load rises by a tenth. */
  private static final double[] KEEPING_UP_SECONDS = {9, 9, 7.5, 6.25, 5.2};

  private static final double LEAST_SHARE = 1.0 / 16;

  /** A cut from a load that still rises by this much would hold the run at a share of its start. */
  private static final double RISING = 1.25;

  private final CommitCurve commits;
  private final StageRate rate;
  private long turnBegunAt;
  private long seenLate = Long.MAX_VALUE;
  private long seenMissed = Long.MAX_VALUE;
  private double behindSeconds;
  private double loadBefore;
  private double carried;
  private int turnsKeptUp;

  ReadGauge(CommitCurve commits, long now) {
    this.commits = commits;
    rate = StageRate.ofTurns(GOAL_SECONDS, now);
    turnBegunAt = now;
  }

  /** Transfers a second; infinite if it sets no limit. */
  double allowed() {
    return Math.max(rate.allowed(), LEAST_SHARE * rate.uncut());
  }

  /**
   * @param lateSteps a count that grows while some reader is behind
   * @param missedSteps one that grows while some reader passes commits over
   * @param maySpare whether the run can lose load and still pass
   */
  void see(long now, long lateSteps, long missedSteps, boolean maySpare) {
    if (now - turnBegunAt < TURN.toNanos()) {
      return;
    }
    boolean missing = missedSteps > seenMissed;
    boolean behind = missing || lateSteps > seenLate;
    behindSeconds = behind ? Math.min(LONGEST_BEHIND_SECONDS, behindSeconds + TURN.toSeconds()) : 0;
    double load = commits.perSecond(TURN);
    boolean rising = rate.allowed() == StageRate.UNLIMITED && load >= RISING * loadBefore;
    // A turn in which the load has waited, for a new leader or a new reader, shows too little.
    double offered = Math.max(load, carried);
    carried = Math.max(load, Math.min(allowed(), StageRate.NEAR * carried));
    if (!maySpare || load == 0 || rising) {
      rate.release();
    } else {
      double wait = behind ? GOAL_SECONDS + behindSeconds : keepingUp(turnsKeptUp);
      // A cut first takes back a steep rise.
      boolean rose = behind && rate.allowed() < StageRate.UNLIMITED;
      double expected = rose ? wait * keepingUp(0) / keepingUp(turnsKeptUp - 1) : wait;
      rate.waits(wait, expected, carried, now);
      if (missing) {
        rate.bearNoWait();
      }
      // Their word may be of the turn before.
      rate.finished(new StageRate.Work(turnBegunAt, wait, offered, carried), now);
      rate.waits(wait, expected, carried, now);
    }
    turnsKeptUp = behind ? 0 : turnsKeptUp + 1;
    turnBegunAt = now;
    seenLate = lateSteps;
    seenMissed = missedSteps;
    loadBefore = load;
  }

  private static double keepingUp(int turns) {
    return KEEPING_UP_SECONDS[Math.max(0, Math.min(turns, KEEPING_UP_SECONDS.length - 1))];
  }
}
