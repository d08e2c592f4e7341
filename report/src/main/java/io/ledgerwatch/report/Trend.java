package io.ledgerwatch.report;

import io.ledgerwatch.audit.Verdict;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code trend.json}: runs or campaigns, oldest first, and the last against the
 * others.
 *
 * @param maxRegression the share by which a figure may be worse
 * @param comparisons one for each figure that the last and some earlier one have
 */
public record Trend(
    int format,
    double maxRegression,
    boolean regressed,
    List<Night> nights,
    List<Comparison> comparisons) {
  public static final int FORMAT = 1;

  /**
   * A campaign's faults are drawn. A night with many figures must seldom stray this far by chance.
   */
  private static final double STANDARD_ERRORS = 4;

  /**
   * Until runs show otherwise, they are taken to differ by this many times a figure's resolution.
   */
  private static final double FIRST_SPREAD = 1.5;

  /**
   * A folder's run, or a campaign's runs.
   *
   * @param drawn whether it is a campaign
   */
  public record Folder(String name, Verdict verdict, boolean drawn, List<RunFigures> runs) {
    private Stream<RunFigures.Figure> all(String figure) {
      return runs.stream().flatMap(run -> Stream.ofNullable(run.figures().get(figure)));
    }

    private long median(String figure) {
      return Ranks.median(all(figure).mapToLong(RunFigures.Figure::value));
    }

    private Night night() {
      Map<String, Long> medians = new TreeMap<>();
      runs.forEach(
          run -> run.figures().keySet().forEach(one -> medians.computeIfAbsent(one, this::median)));
      return new Night(
          name,
          runs.stream()
              .flatMap(run -> Stream.ofNullable(run.startedAt()))
              .min(Instant::compareTo)
              .orElse(null),
          verdict,
          runs.size(),
          runs.stream().flatMap(run -> run.releases().stream()).distinct().toList(),
          medians);
    }
  }

  /**
   * What one folder came to.
   *
   * @param figures by their names in {@link RunFigures}; of a campaign, the median of its runs
   */
  public record Night(
      String name,
      @Nullable Instant startedAt,
      Verdict verdict,
      int runs,
      List<String> releases,
      Map<String, Long> figures) {}

  /** A figure of the last night against the median of the others. */
  public record Comparison(
      String figure, long last, long median, long resolution, boolean regressed) {}

  /** With {@code sameFaults}, all are campaigns of one plan and the same seeds. */
  public static Trend of(List<Folder> folders, double maxRegression, boolean sameFaults) {
    List<Night> nights = folders.stream().map(Folder::night).toList();
    int last = folders.size() - 1;
    List<Comparison> comparisons = new ArrayList<>();
    for (String figure : nights.get(last).figures.keySet()) {
      List<Folder> others =
          folders.stream()
              .limit(last)
              .filter(one -> one.all(figure).findAny().isPresent())
              .toList();
      if (!others.isEmpty()) {
        comparisons.add(compare(figure, folders.get(last), others, maxRegression, sameFaults));
      }
    }
    return new Trend(
        FORMAT,
        maxRegression,
        comparisons.stream().anyMatch(Comparison::regressed),
        nights,
        comparisons);
  }

  private static Comparison compare(
      String figure, Folder last, List<Folder> others, double maxRegression, boolean sameFaults) {
    long value = last.median(figure);
    long usual = Ranks.median(others.stream().mapToLong(one -> one.median(figure)));
    long own = Ranks.median(last.all(figure).mapToLong(RunFigures.Figure::resolution));
    long chance = chance(figure, own, last, others);
    long resolution =
        own + (sameFaults ? Math.min(chance, timing(figure, own, last, others)) : chance);
    long worseBy = figure.equals(RunFigures.RATE) ? usual - value : value - usual;
    return new Comparison(
        figure,
        value,
        usual,
        resolution,
        worseBy > maxRegression * (double) usual && worseBy > resolution);
  }

  /** How far apart the draws alone can put campaigns, by how much the runs within each differ. */
  private static long chance(String figure, long resolution, Folder last, List<Folder> others) {
    List<Folder> drawn =
        Stream.concat(others.stream(), Stream.of(last)).filter(Folder::drawn).toList();
    double squares = Math.pow(FIRST_SPREAD * (double) resolution, 2);
    long freedom = 1;
    for (Folder one : drawn) {
      squares += squares(one.all(figure).mapToLong(RunFigures.Figure::value).toArray());
      freedom += one.all(figure).count() - 1;
    }
    return drawn.isEmpty()
        ? 0
        : Math.round(
            STANDARD_ERRORS
                * Math.sqrt(squares / (double) freedom * fewness(figure, last, others)));
  }

  /**
   * How far apart campaigns of the same faults can be, as no two elections take the same time: by
   * how much the earlier ones differ.
   */
  private static long timing(String figure, long resolution, Folder last, List<Folder> others) {
    double squares =
        Math.pow((double) resolution, 2) * fewness(figure, last, others)
            + squares(others.stream().mapToLong(one -> one.median(figure)).toArray());
    return Math.round(STANDARD_ERRORS * Math.sqrt(squares / others.size()));
  }

  private static double fewness(String figure, Folder last, List<Folder> others) {
    return 1.0 / last.all(figure).count()
        + 1.0 / others.stream().flatMap(one -> one.all(figure)).count();
  }

  /** The sum of their squared distances from their mean. */
  private static double squares(long[] values) {
    double mean = Arrays.stream(values).average().orElseThrow();
    return Arrays.stream(values).mapToDouble(value -> Math.pow((double) value - mean, 2)).sum();
  }
}
