package io.ledgerwatch.report.view;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleToIntFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;

/**
 * One chart, laid out in the units of its SVG: the plot spans {@link #LEFT} to {@link #RIGHT} and
 * {@link #TOP} to {@link #BOTTOM}.
 *
 * @param levels the marks on the vertical axis
 */
public record Chart(String title, List<Line> lines, List<Tick> levels) {
  public static final int LEFT = 48;
  public static final int RIGHT = 504;
  public static final int TOP = 14;
  public static final int BOTTOM = 134;

  /** A value that holds from one horizontal position to another. */
  record Step(int from, int to, double value) {}

  /** A reading to draw. Its line breaks where one step does not touch the next. */
  record Series(String name, List<Step> steps) {}

  /** A drawn series; {@code path} is SVG path data. */
  public record Line(String name, String path) {}

  /** A mark on an axis. */
  public record Tick(int position, String label) {}

  /** On a scale that includes zero. */
  static Chart of(String title, List<Series> all) {
    double low = values(all).reduce(0, Math::min);
    double high = values(all).reduce(0, Math::max);
    double step = roundStep(Math.max(1, (high - low) / 4));
    return draw(title, all, low, high, value -> value / step, level -> level * step);
  }

  /** On a scale of powers of ten. What is less than {@code least} is drawn as that. */
  static Chart logarithmic(String title, double least, List<Series> all) {
    double low = values(all).min().orElse(least);
    double high = values(all).max().orElse(least);
    return draw(
        title,
        all,
        low,
        high,
        value -> Math.log10(Math.max(least, value)),
        level -> Math.pow(10, level));
  }

  private static Chart draw(
      String title,
      List<Series> all,
      double low,
      double high,
      DoubleUnaryOperator levelOf,
      DoubleUnaryOperator valueAt) {
    long first = (long) Math.floor(levelOf.applyAsDouble(low));
    long last = Math.max(first + 1, (long) Math.ceil(levelOf.applyAsDouble(high)));
    List<Tick> levels = new ArrayList<>();
    for (long level = first; level <= last; level++) {
      levels.add(
          new Tick(y((double) level, first, last), brief(valueAt.applyAsDouble((double) level))));
    }
    DoubleToIntFunction height = value -> y(levelOf.applyAsDouble(value), first, last);
    return new Chart(
        title,
        all.stream().map(one -> new Line(one.name, path(one.steps, height))).toList(),
        levels);
  }

  private static DoubleStream values(List<Series> all) {
    return all.stream().flatMap(series -> series.steps.stream()).mapToDouble(Step::value);
  }

  private static String path(List<Step> steps, DoubleToIntFunction height) {
    StringBuilder path = new StringBuilder();
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      int y = height.applyAsInt(step.value);
      if (i == 0 || steps.get(i - 1).to < step.from) {
        path.append('M').append(step.from).append(' ').append(y);
      }
      if (i + 1 == steps.size() || step.to < steps.get(i + 1).from) {
        path.append('H').append(Math.max(step.to, step.from + 1));
      } else if (height.applyAsInt(steps.get(i + 1).value) != y) {
        path.append('H')
            .append(step.to)
            .append('V')
            .append(height.applyAsInt(steps.get(i + 1).value));
      }
    }
    return path.toString();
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
