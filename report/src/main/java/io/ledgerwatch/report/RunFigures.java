package io.ledgerwatch.report;

import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What runs are compared by. A campaign keeps it also of those whose folders it deletes.
 *
 * @param figures by name; none that the run's release did not measure
 */
public record RunFigures(
    @Nullable Instant startedAt, List<String> releases, Map<String, Figure> figures) {
  public static final RunFigures NONE = new RunFigures(null, List.of(), Map.of());

  public static final String RATE = "per_second";
  public static final String MEDIAN = "median_micros";
  public static final String P99 = "p99_micros";

  /** Before a kind of fault. */
  public static final String OUTAGE = "outage_millis: ";

  /** Each of two outages is within half a second of the truth. */
  private static final long OUTAGE_MILLIS = 1000;

  /** What a busy machine's scheduler adds to the usual answer, and to a slow one. */
  private static final long MEDIAN_MICROS = 2000;

  private static final long P99_MICROS = 20_000;

  /** A measurement, and the difference from it that means nothing. */
  public record Figure(long value, long resolution) {}

  public static RunFigures of(Report report) {
    Map<String, Figure> figures = new LinkedHashMap<>();
    long rate = report.transfers().perSecond();
    if (report.progress().loadMillis() > 0) {
      // A second of load more or less.
      figures.put(RATE, new Figure(rate, 1 + rate * 1000 / report.progress().loadMillis()));
    }
    Latency latency = report.latency();
    if (latency != null) {
      figures.put(
          MEDIAN,
          percentile(
              report, latency.medianMicros(), MEDIAN_MICROS, Recovery.Stretch::medianMicros));
      figures.put(
          P99, percentile(report, latency.p99Micros(), P99_MICROS, Recovery.Stretch::p99Micros));
    }
    if (report.outages() != null && report.loadStartedAt() != null) {
      figures.put(
          OUTAGE + "no fault",
          new Figure(report.recovery().unprovokedOutageMillis(), OUTAGE_MILLIS));
    }
    for (AppliedFault fault : report.faults()) {
      if (fault.outageMillis() != null) {
        figures.merge(
            OUTAGE + fault.kind(),
            new Figure(fault.outageMillis(), OUTAGE_MILLIS),
            BinaryOperator.maxBy(Comparator.comparingLong(Figure::value)));
      }
    }
    return new RunFigures(report.loadStartedAt(), releases(report.coverage()), figures);
  }

  /** What it has above the better quarter of the run is owed to bad moments, which are chance. */
  private static Figure percentile(
      Report report, long micros, long least, ToLongFunction<Recovery.Stretch> same) {
    long[] sorted = report.recovery().stretches().stream().mapToLong(same).sorted().toArray();
    return new Figure(
        micros, least + (sorted.length == 0 ? 0 : Math.max(0, micros - sorted[sorted.length / 4])));
  }

  private static List<String> releases(Coverage coverage) {
    return Stream.concat(
            coverage.members().stream().flatMap(member -> Stream.ofNullable(member.release())),
            coverage.equals(Coverage.UNKNOWN)
                ? Stream.empty()
                : Stream.of("Ledgerwatch " + coverage.ledgerwatch()))
        .distinct()
        .toList();
  }
}
