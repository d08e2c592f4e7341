package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.Latency;
import io.ledgerwatch.report.Objective;
import io.ledgerwatch.report.Recovery;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Words;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A report as Prometheus metrics. */
final class Metrics {
  private static final String PREFIX = "ledgerwatch_";

  private Metrics() {}

  static String text(Report report) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(bytes, of(report));
    return bytes.toString(StandardCharsets.UTF_8);
  }

  static MetricSnapshots of(Report report) {
    Report.Transfers transfers = report.transfers();
    RunState.Gauges now = report.now();
    Map<String, LongSummaryStatistics> outages =
        Arrays.stream(Outage.Cause.values())
            .collect(Collectors.toMap(Words::name, cause -> RecoveryText.lengths(report, cause)));
    return MetricSnapshots.of(
        gauges(
            "verdict",
            "1 for the verdict as it stands.",
            "verdict",
            Arrays.stream(Verdict.values()).collect(Collectors.toMap(Words::name, each -> each)),
            verdict -> verdict == report.verdict() ? 1 : 0),
        gauge("ended", "1 once the verdict is final.", report.ended() ? 1 : 0),
        gauge("paused", "1 while load is paused.", Summary.pausedFor(report).isPresent() ? 1 : 0),
        gauge("violations", "Violations found.", report.violations().size()),
        gauge(
            "updated_timestamp_seconds",
            "When these were taken.",
            report.updatedAt().toEpochMilli() / 1e3),
        gauge("load_seconds", "Time under load so far.", report.progress().loadMillis() / 1e3),
        counter("transfers_committed", "Transfers that committed.", transfers.committed()),
        counter("transfers_aborted", "Transfers that aborted.", transfers.aborted()),
        counter(
            "transfers_settled",
            "Transfers settled after being in doubt.",
            transfers.wereUnknown()),
        counter("transfers_verified", "Commits that passed every check.", transfers.verified()),
        gauge(
            "transfers_unknown", "Transfers in flight or in doubt.", (double) transfers.unknown()),
        counter("faults", "Faults applied.", report.faultsApplied()),
        gauge(
            "nodes_down",
            "Nodes that are dead, paused or cut off.",
            report.progress().nodesDown().size()),
        gauges(
            "outages",
            "Times in which no transfer committed.",
            "cause",
            outages,
            of -> (double) of.getCount()),
        gauges("outage_seconds", "Their length in all.", "cause", outages, of -> of.getSum() / 1e3),
        gauges(
            "longest_outage_seconds",
            "The longest of them.",
            "cause",
            outages,
            of -> Math.max(0, of.getMax()) / 1e3),
        gauges(
            "fault_outage_seconds",
            "The longest outage by the store for a kind of fault.",
            "kind",
            byKind(report, Recovery.OfKind::longestOutageMillis),
            millis -> millis / 1e3),
        gauges(
            "fault_recovery_seconds",
            "The slowest recovery from a kind of fault.",
            "kind",
            byKind(report, Recovery.OfKind::longestRecoveredMillis),
            millis -> millis / 1e3),
        gauges(
            "fault_p99_seconds",
            "The 99th percentile of latency during a kind of fault.",
            "kind",
            byKind(report, Recovery.OfKind::latency),
            during -> during.p99Micros() / 1e6),
        gauges(
            "latency_seconds",
            "The store's time to answer a commit.",
            "rank",
            ranks(report.latency()),
            micros -> micros / 1e6),
        gauges(
            "calm_latency_seconds",
            "The same outside faults and their recovery.",
            "rank",
            ranks(report.recovery().calm()),
            micros -> micros / 1e6),
        gauges(
            "objective_met",
            "1 if the objective is met so far.",
            "name",
            report.objectives().stream().collect(Collectors.toMap(Objective::name, Objective::met)),
            met -> met ? 1 : 0),
        gauge("audit_lag_seconds", "Age of the last verified version.", now.auditLagMillis() / 1e3),
        gauges(
            "stage_lag_seconds",
            "Age of the oldest work of a stage of the audit.",
            "stage",
            now.pace().lagMillis(),
            millis -> millis / 1e3),
        gauge(
            "audit_backlog_seconds",
            "How long work has queued for the audit itself.",
            now.pace().backlogMillis() / 1e3),
        gauge(
            "granted_per_second",
            "The rate that the audit allows; 0 if it sets no limit.",
            (double) now.pace().grantedPerSecond()),
        gauge(
            "history_used_ratio", "Share of the store's history budget in use.", now.historyUsed()),
        gauges(
            "wait_seconds",
            "Recent time from drawing a transfer to its outcome.",
            "rank",
            Map.of(
                "median",
                now.waits().medianMicros(),
                "p99",
                now.waits().p99Micros(),
                "max",
                now.waits().maxMicros()),
            micros -> micros / 1e6),
        gauges(
            "drift", "A copy's sum less the bank's total.", "copy", now.drift(), Long::doubleValue),
        gauges(
            "verified_version",
            "Version through which a copy passed every check; rounded above 2^53.",
            "copy",
            report.verifiedThrough(),
            Double::parseDouble));
  }

  private static <T> Map<String, T> byKind(
      Report report, Function<Recovery.OfKind, @Nullable T> figure) {
    Map<String, T> known = new HashMap<>();
    report
        .recovery()
        .kinds()
        .forEach(kind -> known.computeIfAbsent(kind.kind(), name -> figure.apply(kind)));
    return known;
  }

  private static Map<String, Long> ranks(@Nullable Latency of) {
    return of == null
        ? Map.of()
        : Map.of(
            "median",
            of.medianMicros(),
            "p99",
            of.p99Micros(),
            "p999",
            of.p999Micros(),
            "max",
            of.maxMicros());
  }

  private static MetricSnapshot counter(String name, String help, long value) {
    return CounterSnapshot.builder()
        .name(PREFIX + name)
        .help(help)
        .dataPoint(CounterDataPointSnapshot.builder().value((double) value).build())
        .build();
  }

  private static MetricSnapshot gauge(String name, String help, double value) {
    return gauge(name, help).dataPoint(point(value, Labels.EMPTY)).build();
  }

  private static GaugeSnapshot.Builder gauge(String name, String help) {
    return GaugeSnapshot.builder().name(PREFIX + name).help(help);
  }

  private static <T> MetricSnapshot gauges(
      String name, String help, String label, Map<String, T> values, ToDoubleFunction<T> number) {
    GaugeSnapshot.Builder gauge = gauge(name, help);
    values.forEach(
        (key, value) -> gauge.dataPoint(point(number.applyAsDouble(value), Labels.of(label, key))));
    return gauge.build();
  }

  private static GaugeDataPointSnapshot point(double value, Labels labels) {
    return GaugeDataPointSnapshot.builder().value(value).labels(labels).build();
  }
}
