package io.ledgerwatch.harness.pacing;

/**
 * How long some work took, and the rate of the load that went with it. Only trying a lower rate
 * tells whether the load is the cause.
 */
record Wait(double seconds, double perSecond) {
  static final Wait NONE = new Wait(0, 0);

  /** At this share of the rate, work that the load delays takes at most that share of the time. */
  private static final double TRIED_RATE = 0.6;

  private static final double GAINED_TIME = 0.8;

  boolean isWellBelow(Wait earlier) {
    return seconds < GAINED_TIME * earlier.seconds;
  }

  boolean hasMuchLessLoadThan(Wait earlier) {
    return perSecond < TRIED_RATE * earlier.perSecond;
  }

  /** Whether a much lower rate has not shortened it. */
  boolean isFixedSince(Wait earlier) {
    return hasMuchLessLoadThan(earlier) && !isWellBelow(earlier);
  }
}
