package io.ledgerwatch.report.view;

import io.ledgerwatch.report.Words;
import java.util.List;
import java.util.stream.LongStream;

/** The time from the start of load to {@code endMillis}, which all charts of a page share. */
public record TimeAxis(long endMillis) {
  private static final int MOST_TICKS = 8;
  private static final List<Long> STEP_SECONDS =
      List.of(1L, 2L, 5L, 10L, 15L, 30L, 60L, 120L, 300L, 600L, 900L, 1800L, 3600L, 7200L, 21600L);

  public int x(long millis) {
    double share = Math.max(0, Math.min(1, millis / (double) endMillis));
    return (int) Math.round(Chart.LEFT + share * (Chart.RIGHT - Chart.LEFT));
  }

  /** The width of a band, which is visible however short. */
  public int width(long fromMillis, long toMillis) {
    return Math.max(1, x(toMillis) - x(fromMillis));
  }

  Chart.Step step(long fromMillis, long toMillis, double value) {
    return new Chart.Step(x(fromMillis), x(toMillis), value);
  }

  public List<Chart.Tick> ticks() {
    long least = endMillis / 1000 / MOST_TICKS + 1;
    long stepMillis =
        1000 * STEP_SECONDS.stream().filter(step -> step >= least).findFirst().orElse(least);
    return LongStream.iterate(0, at -> at <= endMillis, at -> at + stepMillis)
        .mapToObj(at -> new Chart.Tick(x(at), Words.clock(at)))
        .toList();
  }
}
