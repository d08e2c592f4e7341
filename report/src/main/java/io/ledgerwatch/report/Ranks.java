package io.ledgerwatch.report;

import java.util.stream.LongStream;

/** Picks values by their rank. */
public final class Ranks {
  private Ranks() {}

  /** Halfway between the middle two of an even number, and 0 of none. */
  public static long median(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0
        ? 0
        : (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }
}
