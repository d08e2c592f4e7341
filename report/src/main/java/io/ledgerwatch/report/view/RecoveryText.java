package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Latency;
import io.ledgerwatch.report.Objective;
import io.ledgerwatch.report.Recovery;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Outages, recovery, latency and objectives in words, the same for the terminal and the page. */
public final class RecoveryText {
  private static final int MOST_KINDS = 5;

  private RecoveryText() {}

  /** None until load has started, or for a report that does not say. */
  public static List<Scope.Line> lines(Report report) {
    if (report.outages() == null || report.loadStartedAt() == null) {
      return List.of();
    }
    List<Scope.Line> lines = new ArrayList<>();
    lines.add(new Scope.Line("outages", sum(report)));
    if (report.latency() != null) {
      lines.add(new Scope.Line("latency", latency(report, report.latency())));
    }
    return lines;
  }

  /** The kinds of fault with the longest outages, and then the objectives. */
  static List<Scope.Line> details(Report report) {
    return Stream.concat(
            report.recovery().kinds().stream()
                .filter(
                    kind -> kind.longestOutageMillis() > 0 && !kind.kind().matches("\\S+ harness"))
                .limit(MOST_KINDS)
                .map(
                    kind ->
                        new Scope.Line(
                            "by fault",
                            "%s: %soutage %s, recovery %s"
                                .formatted(
                                    kind.kind(),
                                    kind.faults() == 1
                                        ? ""
                                        : "the worst of " + Words.count(kind.faults()) + " had ",
                                    outage(kind.longestOutageMillis()),
                                    recovery(report, kind)))),
            report.objectives().stream().map(one -> new Scope.Line("objective", of(one))))
        .toList();
  }

  public static String of(Objective objective) {
    return objective.name() + (objective.met() ? " met. " : " MISSED. ") + objective.text();
  }

  public static String outage(long millis) {
    return millis == 0 ? "none" : Words.span(millis);
  }

  public static String recovery(Report report, Recovery.OfKind kind) {
    String slowest = recovery(report, kind.longestRecoveredMillis());
    return kind.notRecovered() == 0 || kind.longestRecoveredMillis() == null
        ? slowest
        : slowest + ", and not seen after " + Words.count(kind.notRecovered());
  }

  private static String recovery(Report report, @Nullable Long millis) {
    return millis != null
        ? Words.span(millis)
        : report.recovery().recordsWhole() ? "not seen" : "not known";
  }

  static String effect(Report report, AppliedFault fault) {
    return fault.outageMillis() == null
        ? ""
        : "outage %s, recovery %s%s"
            .formatted(
                outage(fault.outageMillis()),
                recovery(report, fault.recoveredMillis()),
                fault.latency() == null
                    ? ""
                    : ", 99% in " + Words.micros(fault.latency().p99Micros()));
  }

  static Stream<Outage> outages(Report report, Outage.Cause cause) {
    return Stream.ofNullable(report.outages())
        .flatMap(List::stream)
        .filter(one -> one.cause() == cause);
  }

  static LongSummaryStatistics lengths(Report report, Outage.Cause cause) {
    return outages(report, cause).mapToLong(Outage::millis).summaryStatistics();
  }

  private static String sum(Report report) {
    LongSummaryStatistics store = lengths(report, Outage.Cause.STORE);
    String text =
        store.getCount() == 0
            ? "none by the store"
            : store.getCount() == 1
                ? "1 by the store, of " + Words.span(store.getMax())
                : "%s by the store, %s in all, the longest %s"
                    .formatted(
                        Words.count(store.getCount()),
                        Words.span(store.getSum()),
                        Words.span(store.getMax()));
    long harness = lengths(report, Outage.Cause.HARNESS).getSum();
    long unknown = lengths(report, Outage.Cause.UNKNOWN).getSum();
    return text
        + (harness == 0 ? "" : "; for " + Words.span(harness) + " the harness offered nothing")
        + (unknown == 0 ? "" : "; of " + Words.span(unknown) + " no node can tell");
  }

  private static String latency(Report report, Latency all) {
    Latency calm = report.recovery().calm();
    return "median %s, 99%% %s, 99.9%% %s, slowest %s%s%s"
        .formatted(
            Words.micros(all.medianMicros()),
            Words.micros(all.p99Micros()),
            Words.micros(all.p999Micros()),
            Words.micros(all.maxMicros()),
            calm == null || report.faultsApplied() == 0
                ? ""
                : "; outside faults, 99% " + Words.micros(calm.p99Micros()),
            report.recovery().recordsWhole() ? "" : "; from some of the workers' records");
  }
}
