package io.ledgerwatch.harness.lead;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lowers the load while readers of single rows fall behind it, which they report well before they
 * leave anything out. If half the load does not help, it is given back for a while.
 */
final class ReadPace {
  static final String STAGE = "reads of single rows";

  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** The readers' word takes a second or two. */
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** Of a hundred readers, some are always slow for a second. Those read less, on their own. */
  private static final double LATE_SHARE = 0.2;

  private static final int FEW_AREAS = 8;
  private static final double CUT = 0.7;
  private static final double RISE = 1.1;

  /** The first word at the least share may be of the time before. */
  private static final int MOST_IN_VAIN = 2;

  /** A cut from a load that still rises by this much would hold the run at a share of its start. */
  private static final double RISING = 1.25;

  private static final double LEAST_SHARE = CUT * CUT;
  private static final Duration GIVEN_BACK = Duration.ofMinutes(2);

  private final CommitCurve commits;
  private boolean looked;
  private long nextAt;
  private List<Long> seen = List.of();
  private int inVain;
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
   * @param lateSteps for each area, a count that grows while its reader is behind
   * @param maySpare whether the run can lose load and still pass
   */
  void see(long now, List<Long> lateSteps, boolean maySpare) {
    if (looked && now - nextAt < 0) {
      return;
    }
    looked = true;
    nextAt = now + PERIOD.toNanos();
    long late = IntStream.range(0, seen.size()).filter(i -> lateSteps.get(i) > seen.get(i)).count();
    boolean behind = late > (seen.size() > FEW_AREAS ? LATE_SHARE * seen.size() : 0);
    seen = lateSteps;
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
      allowed = CUT * load;
    } else if (allowed > RISE * LEAST_SHARE * uncut || ++inVain < MOST_IN_VAIN) {
      allowed = Math.max(LEAST_SHARE * uncut, CUT * allowed);
    } else {
      allowed = UNLIMITED;
      nextAt = now + GIVEN_BACK.toNanos();
      seen = List.of();
    }
  }
}
