package io.ledgerwatch.report;

import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** How long the store took to answer the commit of a transfer, or to fail to. */
public record Latency(long medianMicros, long p99Micros, long p999Micros, long maxMicros) {
  private static final int SIGNIFICANT_DIGITS = 2;

  static Histogram histogram() {
    return new Histogram(SIGNIFICANT_DIGITS);
  }

  /** Null if it holds no answer. */
  static @Nullable Latency of(@Nullable Histogram micros) {
    return micros == null || micros.getTotalCount() == 0
        ? null
        : new Latency(
            micros.getValueAtPercentile(50),
            micros.getValueAtPercentile(99),
            micros.getValueAtPercentile(99.9),
            micros.getMaxValue());
  }
}
