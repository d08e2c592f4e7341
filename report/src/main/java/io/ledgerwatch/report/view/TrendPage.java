package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.RunFigures;
import io.ledgerwatch.report.Trend;
import io.ledgerwatch.report.Words;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A trend for people: its page, and its lines in the terminal. */
public record TrendPage(Trend trend) {
  private static final int MOST_TICKS = 16;

  public String html() {
    return Page.render("trend.jte", this);
  }

  /** The headline, and then each regression. */
  public List<String> lines() {
    return Stream.concat(
            Stream.of(word() + ": " + headline()),
            Stream.concat(regressions().stream(), news().stream()).map(text -> "  " + text))
        .map(Words::printable)
        .toList();
  }

  /** A night's own verdict outranks its figures. */
  public String word() {
    Verdict last = trend.nights().get(trend.nights().size() - 1).verdict();
    if (last == Verdict.FAIL) {
      return "FAILED";
    }
    if (trend.regressed()) {
      return "WORSE";
    }
    return last == Verdict.INCONCLUSIVE
        ? "INCONCLUSIVE"
        : trend.comparisons().isEmpty() ? "NOT COMPARED" : "STEADY";
  }

  /** The verdict whose colour the page takes. */
  public Verdict tone() {
    Verdict last = trend.nights().get(trend.nights().size() - 1).verdict();
    return trend.regressed() || last == Verdict.FAIL
        ? Verdict.FAIL
        : trend.comparisons().isEmpty() ? Verdict.INCONCLUSIVE : last;
  }

  public String headline() {
    Trend.Night last = trend.nights().get(trend.nights().size() - 1);
    String name = "%s (%s)".formatted(last.name(), Words.name(last.verdict()));
    return trend.comparisons().isEmpty()
        ? name + " has no figure that an earlier one has"
        : "%s is worse than those before it in %s of %s figures"
            .formatted(
                name,
                trend.regressed() ? Words.count(regressions().size()) : "none",
                Words.count(trend.comparisons().size()));
  }

  public List<String> regressions() {
    return trend.comparisons().stream()
        .filter(Trend.Comparison::regressed)
        .map(
            one ->
                "%s: %s, against %s"
                    .formatted(
                        title(one.figure()),
                        value(one.figure(), one.last()),
                        value(one.figure(), one.median())))
        .toList();
  }

  /** The last night's outages that there is nothing to compare with. */
  public List<String> news() {
    return trend.nights().get(trend.nights().size() - 1).figures().entrySet().stream()
        .filter(one -> isOutage(one.getKey()) && one.getValue() > 0)
        .filter(
            one ->
                trend.comparisons().stream().noneMatch(made -> made.figure().equals(one.getKey())))
        .map(
            one ->
                "not compared, as no earlier one has it: %s, %s"
                    .formatted(title(one.getKey()), value(one.getKey(), one.getValue())))
        .toList();
  }

  /** Regressions first, and no kind of fault that has never had an outage. */
  public List<Trend.Comparison> comparisons() {
    return trend.comparisons().stream()
        .filter(one -> !isOutage(one.figure()) || outages().contains(one.figure()))
        .sorted(
            Comparator.comparing((Trend.Comparison one) -> !one.regressed())
                .thenComparing(one -> isOutage(one.figure())))
        .toList();
  }

  /** The kinds of fault that have never had an outage. */
  public List<String> harmless() {
    List<String> harmful = outages();
    return outageFigures()
        .map(Map.Entry::getKey)
        .distinct()
        .sorted()
        .filter(one -> !harmful.contains(one))
        .map(TrendPage::kind)
        .toList();
  }

  public static String title(String figure) {
    return switch (figure) {
      case RunFigures.RATE -> "commits a second";
      case RunFigures.MEDIAN -> "median latency";
      case RunFigures.P99 -> "99% latency";
      default -> "outage on " + kind(figure);
    };
  }

  public static String value(String figure, @Nullable Long value) {
    if (value == null) {
      return "-";
    }
    return figure.equals(RunFigures.RATE)
        ? Words.count(value)
        : isOutage(figure) ? RecoveryText.outage(value) : Words.micros(value);
  }

  public static String longestOutage(Trend.Night night) {
    return value(
        RunFigures.OUTAGE,
        night.figures().entrySet().stream()
            .filter(one -> isOutage(one.getKey()))
            .map(Map.Entry::getValue)
            .max(Long::compare)
            .orElse(null));
  }

  public String allowed() {
    return BigDecimal.valueOf(trend.maxRegression())
            .movePointRight(2)
            .stripTrailingZeros()
            .toPlainString()
        + "%";
  }

  public List<Chart> charts() {
    List<Chart> charts = new ArrayList<>();
    outages()
        .forEach(
            figure ->
                charts.add(
                    Chart.of(
                        "Outage on " + kind(figure) + ", s",
                        List.of(series("outage", figure, 1e3)))));
    charts.add(Chart.of("Commits a second", List.of(series("rate", RunFigures.RATE, 1))));
    charts.add(
        Chart.logarithmic(
            "The store's latency, ms",
            Page.LEAST_MILLIS,
            List.of(series("median", RunFigures.MEDIAN, 1e3), series("99%", RunFigures.P99, 1e3))));
    charts.removeIf(chart -> chart.lines().get(0).path().isEmpty());
    return charts;
  }

  /** The nights' numbers, counted back from the last. */
  public List<Chart.Tick> ticks() {
    int count = trend.nights().size();
    return IntStream.iterate(count - 1, i -> i >= 0, i -> i - 1 - (count - 1) / MOST_TICKS)
        .mapToObj(i -> new Chart.Tick((x(i) + x(i + 1)) / 2, Integer.toString(i + 1)))
        .toList();
  }

  /** Where a night begins in the charts. */
  public int x(int night) {
    return Chart.LEFT + (Chart.RIGHT - Chart.LEFT) * night / trend.nights().size();
  }

  private Chart.Series series(String name, String figure, double unit) {
    List<Chart.Step> steps = new ArrayList<>();
    for (int i = 0; i < trend.nights().size(); i++) {
      Long value = trend.nights().get(i).figures().get(figure);
      if (value != null) {
        steps.add(new Chart.Step(x(i), x(i + 1), value / unit));
      }
    }
    return new Chart.Series(name, steps);
  }

  /** Those figures that have been an outage, the longest first. */
  private List<String> outages() {
    return outageFigures()
        .filter(one -> one.getValue() > 0)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .distinct()
        .toList();
  }

  private Stream<Map.Entry<String, Long>> outageFigures() {
    return trend.nights().stream()
        .flatMap(night -> night.figures().entrySet().stream())
        .filter(one -> isOutage(one.getKey()));
  }

  private static boolean isOutage(String figure) {
    return figure.startsWith(RunFigures.OUTAGE);
  }

  private static String kind(String figure) {
    return figure.substring(isOutage(figure) ? RunFigures.OUTAGE.length() : 0);
  }
}
