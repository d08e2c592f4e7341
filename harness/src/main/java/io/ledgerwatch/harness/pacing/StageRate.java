package io.ledgerwatch.harness.pacing;

/**
 * The one rule by which any stage of the audit limits the load. A stage has a goal for how long its
 * work may wait, and allows
 *
 * <pre>  the rate that it carries × the goal ÷ the wait</pre>
 *
 * <p>So the rate doubles while nothing waits, and settles where the wait meets the goal.
 *
 * <p>Some waits have no part in the load, as that of a scan beside another user's long transaction.
 * Only a lower rate tells the two kinds apart. If a much lower rate has not shortened a wait, that
 * wait becomes the goal for some minutes, and the rate is given back.
 */
final class StageRate {
  static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** A load within this share of a rate is held to that rate. */
  static final double NEAR = 0.8;

  static final double MOST_GAIN = 2;

  /** At this share of the rate, work that the load delays takes at most that share of the time. */
  private static final double TRIED_RATE = 0.6;

  private static final double GAINED_TIME = 0.8;

  /** A stage that is offered this many times what it gets through has a growing queue. */
  private static final double OUTRUN = 1.15;

  /** A fixed wait may vary up to this many times the longest that was seen. */
  private static final double LEEWAY = 1.5;

  /** The seconds in which a fixed wait is forgotten by a factor of e, and so is tried again. */
  private static final double FIXED_MEMORY = 600;

  /** The same for the longest wait of late, as a multiple of the usual goal. */
  private static final double LONGEST_MEMORY = 20;

  /** The same for what a stage with a queue has carried, while it gets through less. */
  private static final double CARRIED_MEMORY = 3;

  /**
   * A piece of work that has ended.
   *
   * @param offered the transfers a second that the load ran at for it
   * @param done those that the stage got through meanwhile
   */
  record Work(long begunAt, double seconds, double offered, double done) {}

  /** A wait, and the rate that went with it. */
  private record Trial(double seconds, double perSecond) {}

  private final boolean queues;
  private double carried;
  private double allowed = UNLIMITED;
  private double usualGoal;
  private double fixed;
  private double longest;
  private long finishedAt;

  /** Whether load is being cut for this stage, since when, and what that is to improve on. */
  private boolean cutting;

  private long cutAt;
  private double uncut;
  private double givenBack;
  private Trial before = new Trial(0, 0);

  private StageRate(boolean queues, double carried, double goal, long now) {
    this.queues = queues;
    this.carried = carried;
    usualGoal = goal;
    finishedAt = now;
  }

  /** For a stage that every transfer passes through. It must prove all beyond the presumed rate. */
  static StageRate ofAQueue(double presumed, double goal, long now) {
    return new StageRate(true, presumed, goal, now);
  }

  /** For work that goes in turns beside the load. It sets no limit until a turn is late. */
  static StageRate ofTurns(double goal, long now) {
    return new StageRate(false, UNLIMITED, goal, now);
  }

  /** Transfers a second; infinite if it sets no limit. */
  double allowed() {
    return allowed;
  }

  /** Whether its work waits long enough to slow the rise of the load. */
  boolean isStrained() {
    return allowed < NEAR * MOST_GAIN * carried;
  }

  double carried() {
    return carried;
  }

  /** The load when it was last cut for this stage. */
  double uncut() {
    return uncut;
  }

  double goal() {
    return Math.max(usualGoal, fixed);
  }

  void aimAt(double seconds) {
    usualGoal = seconds;
  }

  /**
   * Sets the limit by the present wait.
   *
   * @param expected what the wait will come to at the present rate
   * @param load the highest rate of late
   */
  void waits(double seconds, double expected, double load, long now) {
    longest = Math.max(longest, seconds);
    if (seconds > goal() && !cutting && load > 0) {
      cutting = true;
      cutAt = now;
      carried = Math.min(carried, load);
      uncut = carried;
      before = new Trial(seconds, carried);
    }
    allowed = carried * Math.min(MOST_GAIN, goal() / expected);
  }

  /** Sets no limit until the next {@link #waits}. */
  void standAside() {
    allowed = UNLIMITED;
  }

  /** Whether load is cut for it, and it is not known yet whether that helps. */
  boolean isOnTrial() {
    return cutting && before.perSecond == uncut;
  }

  /** From now until the load is whole again, no wait is taken for one that has to be borne. */
  void bearNoWait() {
    fixed = 0;
    before = new Trial(0, 0);
  }

  /** The rate that it has given back since the last call, as its wait proved fixed; or 0. */
  double takeGivenBack() {
    double rate = givenBack;
    givenBack = 0;
    return rate;
  }

  /** Takes its longest wait of late for a fixed one, and this rate for one that it carries. */
  void bearTheWait(double rate) {
    fixed = LEEWAY * longest;
    cutting = false;
    carried = Math.max(carried, rate);
  }

  /** Forgets that its turns were late. */
  void release() {
    cutting = false;
    carried = UNLIMITED;
    allowed = UNLIMITED;
  }

  void finished(Work work, long now) {
    double passed = (now - finishedAt) / 1e9;
    finishedAt = now;
    longest = Math.max(work.seconds, longest * Math.exp(-passed / (LONGEST_MEMORY * usualGoal)));
    fixed = Math.min(LEEWAY * longest, fixed * Math.exp(-passed / FIXED_MEMORY));

    // Answers come in bursts, so no stage is believed to carry more than it was ever offered.
    double shown = Math.min(work.done, Math.max(work.offered, carried));
    if (work.seconds > goal() || work.offered > NEAR * allowed) {
      // A stall says little of what a stage can carry, so a long one counts as one second.
      double kept = queues ? Math.exp(-Math.min(1, passed) / CARRIED_MEMORY) : 0;
      carried = carried == UNLIMITED && !cutting ? carried : Math.max(shown, kept * carried);
    } else if (queues) {
      carried = Math.max(carried, shown);
    } else {
      release();
    }
    if (cutting) {
      judge(work);
    }
  }

  private void judge(Work work) {
    Trial latest = new Trial(work.seconds, Math.max(carried, work.offered));
    if (queues && work.offered > OUTRUN * work.done) {
      before = new Trial(work.seconds, carried);
    } else if (work.begunAt - cutAt < 0) {
      before = new Trial(work.seconds, queues ? carried : before.perSecond);
    } else if (queues && work.seconds < GAINED_TIME * goal()) {
      cutting = false;
    } else if (latest.perSecond < TRIED_RATE * before.perSecond) {
      if (latest.seconds < GAINED_TIME * before.seconds) {
        before = latest;
      } else {
        bearTheWait(queues ? Math.min(uncut, MOST_GAIN * before.perSecond) : UNLIMITED);
        givenBack = carried;
      }
    }
  }
}
