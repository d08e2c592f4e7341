package io.ledgerwatch.report.view;

import io.ledgerwatch.report.Sample;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;

/**
 * One chart, laid out in the units of its SVG: the plot spans {@link #LEFT} to {@link #RIGHT} and
 * {@link #TOP} to {@link #BOTTOM}.
 *
 * @param levels the marks on the vertical axis
 */
public record Chart(String title, List<Line> lines, List<Tick> levels) {
  public static final int LEFT = 48;
  public static final int RIGHT = 504;
  public static final int TOP = 8;
  public static final int BOTTOM = 128;

  /** A reading to draw. */
  record Series(String name, ToDoubleFunction<Sample> value) {}

  /** A drawn series; {@code path} is SVG path data. */
  public record Line(String name, String path) {}

  /** A mark on an axis. */
  public record Tick(int position, String label) {}

  /** Draws each sample as a level over its stretch, on a scale that includes zero. */
  static Chart of(String title, TimeAxis time, List<Sample> samples, List<Series> all) {
    double low = 0;
    double high = 0;
    for (Series series : all) {
      for (Sample sample : samples) {
        low = Math.min(low, series.value.applyAsDouble(sample));
        high = Math.max(high, series.value.applyAsDouble(sample));
      }
    }
    double step = roundStep(Math.max(1, (high - low) / 4));
    long first = (long) Math.floor(low / step);
    long last = Math.max(first + 1, (long) Math.ceil(high / step));
    List<Tick> levels = new ArrayList<>();
    for (long level = first; level <= last; level++) {
      levels.add(new Tick(y((double) level, first, last), brief(level * step)));
    }
    List<Line> lines = new ArrayList<>();
    for (Series series : all) {
      lines.add(
          new Line(
              series.name,
              steps(time, samples, s -> y(series.value.applyAsDouble(s) / step, first, last))));
    }
    return new Chart(title, lines, levels);
  }

  private static String steps(TimeAxis time, List<Sample> samples, ToIntFunction<Sample> height) {
    StringBuilder path = new StringBuilder();
    int y = 0;
    int x = 0;
    for (Sample sample : samples) {
      int next = height.applyAsInt(sample);
      if (path.isEmpty()) {
        path.append('M').append(time.x(sample.fromMillis())).append(' ').append(next);
      } else if (next != y) {
        path.append('H').append(x).append('V').append(next);
      }
      y = next;
      x = time.x(sample.toMillis());
    }
    return path.append('H').append(x).toString();
  }

  private static int y(double level, long first, long last) {
    return (int)
        Math.round(BOTTOM - (level - (double) first) / (double) (last - first) * (BOTTOM - TOP));
  }

  /** The least of 1, 2 or 5 times a power of ten that is at least this. */
  private static double roundStep(double least) {
    double power = Math.pow(10, Math.floor(Math.log10(least)));
    double digit = least / power;
    return power * (digit <= 1 ? 1 : digit <= 2 ? 2 : digit <= 5 ? 5 : 10);
  }

  private static String brief(double value) {
    int thousands = Math.abs(value) < 1000 ? 0 : (int) Math.log10(Math.abs(value)) / 3;
    return BigDecimal.valueOf(value)
            .movePointLeft(3 * thousands)
            .round(new MathContext(3))
            .stripTrailingZeros()
            .toPlainString()
        + List.of("", "k", "M", "G", "T", "P", "E").get(thousands);
  }
}
