package io.ledgerwatch.report.view;

import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Recovery;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Resources;
import io.ledgerwatch.report.Sample;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.view.Chart.Series;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the templates of {@code report.html} need beyond the report itself. They escape all text.
 */
public record Page(Report report) {
  /** How many faults and pauses are listed; the charts and the JSON have the rest. */
  public static final int MOST_LISTED = 40;

  /** The foot of a chart of latency. */
  static final double LEAST_MILLIS = 0.1;

  /** Of a letter in a chart. */
  private static final int LETTER_WIDTH = 6;

  private static final double MEGABYTE = 1e6;
  private static final TemplateEngine TEMPLATES =
      TemplateEngine.createPrecompiled(
          null, ContentType.Html, Page.class.getClassLoader(), "io.ledgerwatch.report.templates");

  /**
   * A fault or a pause.
   *
   * @param kind {@code fault} or {@code pause}
   * @param open whether it had not ended by {@code toMillis}
   * @param effect what a fault did to the store; may be empty
   */
  public record Event(
      String kind, long fromMillis, long toMillis, boolean open, String text, String effect) {}

  public String html() {
    return render("report.jte", this);
  }

  static String render(String template, Object model) {
    StringOutput html = new StringOutput();
    TEMPLATES.render(template, model, html);
    return html.toString();
  }

  public TimeAxis time() {
    long lastFault = report.faults().stream().mapToLong(AppliedFault::atMillis).max().orElse(0);
    return new TimeAxis(Math.max(1000, Math.max(lastFault, report.progress().elapsedMillis())));
  }

  public List<Event> events() {
    long end = time().endMillis();
    return Stream.concat(
            report.faults().stream().map(fault -> event(fault, end)),
            report.pauses().stream().map(Page::event))
        .sorted(Comparator.comparingLong(Event::fromMillis))
        .toList();
  }

  /** Where the faults begin, with their actions, as far as those do not run into each other. */
  public List<Chart.Tick> faultLabels() {
    TimeAxis time = time();
    List<Chart.Tick> labels =
        report.faults().stream()
            .map(fault -> new Chart.Tick(time.x(fault.atMillis()), fault.action()))
            .sorted(Comparator.comparingInt(Chart.Tick::position))
            .toList();
    return IntStream.range(0, labels.size())
        .filter(
            i ->
                labels.get(i).position() + LETTER_WIDTH * labels.get(i).label().length()
                    <= (i + 1 < labels.size() ? labels.get(i + 1).position() : Chart.RIGHT))
        .mapToObj(labels::get)
        .toList();
  }

  /** SVG path data for a bar beneath the store's outages. */
  public String outageBar() {
    TimeAxis time = time();
    BitSet out = new BitSet();
    RecoveryText.outages(report, Outage.Cause.STORE)
        .forEach(
            one ->
                out.set(
                    time.x(one.atMillis()),
                    time.x(one.atMillis()) + time.width(one.atMillis(), one.endMillis())));
    StringBuilder path = new StringBuilder();
    for (int x = out.nextSetBit(0); x >= 0; x = out.nextSetBit(out.nextClearBit(x))) {
      path.append("M%d %dH%d".formatted(x, Chart.BOTTOM + 3, out.nextClearBit(x)));
    }
    return path.toString();
  }

  public List<Event> latestEvents() {
    return latest(events());
  }

  /** How long into the run a violation was reported; 0 if the opening audit found it. */
  public long reportedMillis(Violation violation) {
    return report.loadStartedAt() == null
        ? 0
        : Duration.between(report.loadStartedAt(), violation.reportedAt()).toMillis();
  }

  /** The copies on which a violation's accounts were read, in the store's order. */
  public List<String> copiesRead(Violation violation) {
    return report.verifiedThrough().keySet().stream()
        .filter(copy -> violation.accounts().stream().anyMatch(a -> a.onCopies().containsKey(copy)))
        .toList();
  }

  public String plan() {
    return report.plan().toPrettyString();
  }

  public static String describe(Check check) {
    return switch (check) {
      case TOTAL ->
          "Each snapshot has the bank's total, every account, and none that is overdrawn beyond its limit.";
      case COMMITS -> "Each commit's balance changes match its receipt.";
      case CONTINUITY -> "Each snapshot is the one before plus the history between them.";
      case AGREEMENT -> "The copies are the same at the same version.";
      case LEDGER -> "The store's receipts match the intents and outcomes in the log.";
      case PROBE -> "What workers and auditors read, all through the run, matches the history.";
      case HEARTBEAT -> "Each heartbeat builds on the last one that was acknowledged.";
      case LIMIT -> "Two holds that share a limit never exist at once.";
      case SUM -> "The total that the store itself gives is the bank's.";
      case STATEMENT -> "Each statement has one answer, however a copy is asked for it.";
      case TABLES -> "After the load, the ledger's tables have the same rows on every member.";
      case QUERY -> "The plan's own checks give no row on any member.";
    };
  }

  public List<Chart> charts() {
    List<Chart> charts = new ArrayList<>();
    if (!report.recovery().stretches().isEmpty()) {
      charts.add(
          Chart.logarithmic(
              "The store's latency, ms",
              LEAST_MILLIS,
              List.of(
                  timed("median", Recovery.Stretch::medianMicros),
                  timed("99%", Recovery.Stretch::p99Micros),
                  timed("slowest", Recovery.Stretch::maxMicros))));
    }
    charts.add(
        chart(
            "Commits a second",
            sampled("mean", s -> (double) s.perSecond()),
            sampled("slowest second", s -> (double) s.lowestPerSecond())));
    charts.add(
        chart(
            "Drift from the total",
            report.verifiedThrough().keySet().stream()
                .map(copy -> sampled(copy, s -> s.drift().getOrDefault(copy, 0L).doubleValue()))
                .toArray(Series[]::new)));
    charts.add(
        chart(
            "Wait for an outcome, ms",
            sampled("median", s -> s.waitMedianMicros() / 1e3),
            sampled("99%", s -> s.waitP99Micros() / 1e3),
            sampled("slowest", s -> s.waitMaxMicros() / 1e3)));
    charts.add(
        chart(
            "Unknown outcomes",
            sampled("in flight or in doubt", s -> (double) s.unknown()),
            sampled("settled so far", s -> (double) s.wereUnknown())));
    charts.add(chart("Audit lag, ms", sampled("lag", s -> (double) s.auditLagMillis())));
    charts.add(chart("Nodes down", sampled("nodes", Sample::nodesDown)));
    return charts;
  }

  /** What the run itself used, which says nothing of the store's safety. */
  public List<Chart> resourceCharts() {
    List<Chart> charts = new ArrayList<>();
    if (!report.resources().equals(Resources.NONE)) {
      charts.add(
          chart(
              "Memory, MB",
              sampled("all nodes", s -> s.resources().memoryBytes() / MEGABYTE),
              sampled("largest node", s -> s.resources().nodeMemoryBytes() / MEGABYTE)));
      charts.add(
          chart(
              "Disk on the node with most, MB",
              sampled("disk", s -> s.resources().nodeDiskBytes() / MEGABYTE)));
      charts.add(
          chart(
              "File handles on the node with most",
              sampled("handles", s -> (double) s.resources().nodeFileHandles())));
    }
    return charts;
  }

  private Chart chart(String title, Series... series) {
    return Chart.of(title, List.of(series));
  }

  private Series sampled(String name, ToDoubleFunction<Sample> value) {
    TimeAxis time = time();
    return new Series(
        name,
        report.timeline().stream()
            .map(one -> time.step(one.fromMillis(), one.toMillis(), value.applyAsDouble(one)))
            .toList());
  }

  private Series timed(String name, ToDoubleFunction<Recovery.Stretch> micros) {
    TimeAxis time = time();
    return new Series(
        name,
        report.recovery().stretches().stream()
            .map(
                one -> time.step(one.fromMillis(), one.toMillis(), micros.applyAsDouble(one) / 1e3))
            .toList());
  }

  static <T> List<T> latest(List<T> events) {
    return events.subList(Math.max(0, events.size() - MOST_LISTED), events.size());
  }

  private Event event(AppliedFault fault, long endMillis) {
    return new Event(
        "fault",
        fault.atMillis(),
        Objects.requireNonNullElse(fault.untilMillis(), endMillis),
        fault.untilMillis() == null,
        fault.text(),
        RecoveryText.effect(report, fault));
  }

  private static Event event(RunState.Pause pause) {
    return new Event(
        "pause",
        pause.atMillis(),
        pause.atMillis() + pause.millis(),
        pause.ongoing(),
        "load paused: " + pause.reason().text(),
        "");
  }
}
