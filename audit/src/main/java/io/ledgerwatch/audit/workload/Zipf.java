package io.ledgerwatch.audit.workload;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.audit.Hash;

/**
 * Draws rank {@code r} with a chance proportional to {@code (r + 1)^-skew}, by rejection under a
 * staircase. Each step is about 3% wider than the one before, so a billion ranks need some 600
 * steps, and few draws need a power. {@link StrictMath} makes the result the same on every JVM.
 */
final class Zipf {
  private static final int STEP_GROWTH_SHIFT = 5;
  private static final int GUIDE_BITS = 11;
  private static final double CLEAR = 1e-9;

  private final double skew;

  /** Where each step starts, counting ranks from 1, and where the last one ends. */
  private final long[] starts;

  /** The area of the staircase up to the end of each step. */
  private final double[] areas;

  /** The share of each step's height that lies under the curve for all of its width. */
  private final double[] sureShares;

  /** The earliest step for each value of the leading bits, which spares a binary search. */
  private final int[] guide = new int[1 << GUIDE_BITS];

  Zipf(long ranks, double skew) {
    this.skew = skew;
    Longs bounds = new Longs(1024);
    for (long start = 1; start <= ranks; start += Math.max(1, start >> STEP_GROWTH_SHIFT)) {
      bounds.add(start);
    }
    areas = new double[bounds.size()];
    sureShares = new double[bounds.size()];
    bounds.add(ranks + 1);
    starts = bounds.toArray();
    double area = 0;
    for (int step = 0; step < areas.length; step++) {
      area += (starts[step + 1] - starts[step]) * StrictMath.pow((double) starts[step], -skew);
      areas[step] = area;
      sureShares[step] = share(step, starts[step + 1] - 1);
    }
    for (int i = 1; i < guide.length; i++) {
      guide[i] = stepAt((long) i << (Long.SIZE - GUIDE_BITS), guide[i - 1]);
    }
  }

  /** The rank that follows from 64 random bits. */
  long rank(long random) {
    for (long bits = random; ; bits = Hash.mix(bits, 2)) {
      int step = stepAt(bits, guide[(int) (bits >>> (Long.SIZE - GUIDE_BITS))]);
      long width = starts[step + 1] - starts[step];
      long place = starts[step] + (long) (fraction(Hash.mix(bits, 0)) * width);
      double height = fraction(Hash.mix(bits, 1));
      if (height < sureShares[step] || isUnderTheCurve(height, step, place)) {
        return place - 1;
      }
    }
  }

  /** The step on which these bits fall, which is this one or a later one. */
  private int stepAt(long bits, int earliest) {
    double area = fraction(bits) * areas[areas.length - 1];
    int step = earliest;
    while (areas[step] < area) {
      step++;
    }
    return step;
  }

  /** The quick power may differ in its last bits between JVMs, so it decides only clear cases. */
  private boolean isUnderTheCurve(double height, int step, long place) {
    double about = Math.pow((double) starts[step] / place, skew);
    return height < (Math.abs(height - about) > CLEAR ? about : share(step, place));
  }

  private double share(int step, long place) {
    return StrictMath.pow((double) starts[step] / place, skew);
  }

  private static double fraction(long bits) {
    return (bits >>> 11) * 0x1.0p-53;
  }
}
