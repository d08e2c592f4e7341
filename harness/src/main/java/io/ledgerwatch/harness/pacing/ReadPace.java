package io.ledgerwatch.harness.pacing;

import java.time.Duration;

/**
 * Lowers the load while readers of single rows fall behind it, which they report well before they
 * leave anything out. If half the load does not help, it is given back for a while. But while they
 * pass commits over, it is cut further until they stop.
 */
final class ReadPace {
  static final String STAGE = "reads of single rows";

  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** The readers' word takes a second or two. */
  private static final Duration PERIOD = Duration.ofSeconds(2);

  private static final double CUT = 0.7;
  private static final double RISE = 1.1;

  /** The first word at the least share may be of the time before. */
  private static final int MOST_IN_VAIN = 2;

  /** A cut from a load that still rises by this much would hold the run at a share of its start. */
  private static final double RISING = 1.25;

  private static final double LEAST_SHARE = CUT * CUT;
  private static final double LEAST_SHARE_WHILE_MISSING = 1.0 / 16;
  private static final Duration GIVEN_BACK = Duration.ofMinutes(2);

  private final CommitCurve commits;
  private boolean looked;
  private long nextAt;
  private long seen = Long.MAX_VALUE;
  private long seenMissed = Long.MAX_VALUE;
  private long givenBackUntil;
  private boolean givenBack;
  private int inVain;

  /** Whether commits were passed over since the load was last whole. It is then not given back. */
  private boolean hasMissed;

  private double loadBefore;
  private double uncut;
  private double allowed = UNLIMITED;

  ReadPace(CommitCurve commits) {
    this.commits = commits;
  }

  /** Transfers a second; infinite if it sets no limit. */
  double allowed() {
    return allowed;
  }

  /**
   * @param lateSteps a count that grows while some reader is behind
   * @param missedSteps one that grows while some reader passes commits over
   * @param maySpare whether the run can lose load and still pass
   */
  void see(long now, long lateSteps, long missedSteps, boolean maySpare) {
    if (looked && now - nextAt < 0) {
      return;
    }
    looked = true;
    nextAt = now + PERIOD.toNanos();
    givenBack &= now - givenBackUntil < 0;
    boolean missing = missedSteps > seenMissed;
    boolean behind = missing || (lateSteps > seen && !givenBack);
    seen = lateSteps;
    seenMissed = missedSteps;
    double load = commits.perSecond(PERIOD);
    boolean steady = load < RISING * loadBefore;
    loadBefore = load;
    if (!maySpare || load == 0 || (allowed == UNLIMITED && !steady)) {
      allowed = UNLIMITED;
    } else if (!behind) {
      inVain = allowed > RISE * LEAST_SHARE * uncut ? 0 : inVain;
      allowed = allowed * RISE < uncut ? allowed * RISE : UNLIMITED;
    } else if (allowed == UNLIMITED) {
      uncut = load;
      inVain = 0;
      hasMissed = missing;
      allowed = CUT * load;
    } else if (missing) {
      hasMissed = true;
      allowed = Math.max(LEAST_SHARE_WHILE_MISSING * uncut, CUT * allowed);
    } else if (hasMissed) {
      allowed = Math.min(allowed, Math.max(LEAST_SHARE * uncut, CUT * allowed));
    } else if (allowed > RISE * LEAST_SHARE * uncut || ++inVain < MOST_IN_VAIN) {
      allowed = Math.max(LEAST_SHARE * uncut, CUT * allowed);
    } else {
      allowed = UNLIMITED;
      givenBack = true;
      givenBackUntil = now + GIVEN_BACK.toNanos();
    }
  }
}
