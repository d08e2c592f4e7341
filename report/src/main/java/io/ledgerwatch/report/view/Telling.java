package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.report.Chronicle;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.LostPayments;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Story;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.Words;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Tells a violation as a person would: what, when, who led, and what went on around it. */
public record Telling(Report report, Violation violation) {
  private static final long BEFORE_MILLIS = 60_000;
  private static final int FAULTS_AT_EACH_END = 2;
  private static final Pattern WORD = Pattern.compile("[\\w-]+");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("HH:mm:ss.S", Locale.ROOT).withZone(ZoneOffset.UTC);

  /**
   * A row of the timeline.
   *
   * @param kind {@code fault}, {@code pause}, {@code leader}, {@code log} or {@code alarm}
   */
  public record Row(long atMillis, String kind, String who, String text) {}

  /** What happened, with the commit as the store prints it, and its time. */
  public String opening() {
    Optional<String> reply = violation.ownTransfer().flatMap(this::acknowledged);
    String noticed = "and was noticed at " + time(reportedMillis()) + " UTC";
    if (violation.firstBadCommit() == null) {
      return reply.isPresent()
          ? "%s One of the first was %s.".formatted(what(), reply.get())
          : "%s It happened %s, %s."
              .formatted(what(), where(), made().map(this::during).orElse(noticed));
    }
    return "%s %s is %s, %s."
        .formatted(
            what(),
            violation.firstProven() ? "The first bad commit" : "The earliest bad commit found",
            violation.commitLabel(),
            reply.or(() -> made().map(bounds -> "made " + during(bounds))).orElse(noticed));
  }

  /** Who acknowledged a transfer and when, if that is known. */
  public Optional<String> acknowledged(String transfer) {
    return Optional.ofNullable(report.story().acknowledged().get(transfer))
        .map(
            reply ->
                "acknowledged%s %s"
                    .formatted(
                        reply.node() == null ? "" : " by " + reply.node(), during(reply.time())));
  }

  /** The commit, or else the bounds as the store prints them. */
  public String where() {
    return violation.firstBadCommit() != null
        ? violation.where()
        : violation.badAt().equals(Long.toString(Finding.UNBOUNDED))
            ? "after version " + label(violation.goodThrough())
            : "between versions "
                + label(violation.goodThrough())
                + " and "
                + label(violation.badAt());
  }

  /** Where its balances were read. A commit with no place on the members has its own number. */
  public String readAt() {
    String commit = violation.firstBadCommit();
    return commit != null && violation.badAt().equals(Long.toString(Finding.UNBOUNDED))
        ? commit
        : violation.badAt();
  }

  /**
   * The evidence has the logs that the launcher has read, and a cluster that you run gives none.
   */
  public String evidenceHolds() {
    return !report.story().logLines().isEmpty()
        ? "it holds this page, the plan and the members' logs."
        : report.plan().path("store").path("endpoints").isEmpty()
            ? "it holds this page and the plan."
            : "it holds this page and the plan. Add the members' logs yourself.";
  }

  /**
   * The list of lost payments, the evidence and the servers' logs, as paths from the run's folder.
   */
  public List<String> files() {
    JsonNode store = report.plan().path("store");
    boolean throwaway = store.path("endpoints").isEmpty();
    Stream<String> logs =
        report.coverage().members().stream()
            .filter(any -> throwaway || store.path("commands").has("logs"))
            .map(member -> "logs/" + member.node() + (throwaway ? "" : "-fetched") + ".log");
    Stream<String> list = Stream.of(LostPayments.FILE).filter(any -> report.lostPayments() != null);
    return Stream.of(list, Stream.ofNullable(violation.evidence()), logs).flatMap(s -> s).toList();
  }

  /** A version as the store prints it. */
  public String label(String version) {
    return report.story().labels().getOrDefault(version, version);
  }

  /** A reason, with members and versions as the store's own people know them. */
  public String retold(String reason) {
    return Violation.VERSION
        .matcher(named(reason))
        .replaceAll(version -> Matcher.quoteReplacement(label(version.group())));
  }

  /** The facts that a developer of the store asks for first. */
  public List<Scope.Line> facts() {
    List<Scope.Line> lines = new ArrayList<>();
    List<String> leaders = leaders();
    if (!leaders.isEmpty()) {
      lines.add(new Scope.Line("leader then", String.join(", then ", leaders)));
    }
    faults().ifPresent(lines::add);
    String releases =
        report.coverage().members().stream()
            .map(Coverage.Member::release)
            .filter(Objects::nonNull)
            .distinct()
            .map(release -> release + "; ")
            .collect(Collectors.joining());
    if (!report.coverage().ledgerwatch().isEmpty()) {
      lines.add(
          new Scope.Line("releases", releases + "Ledgerwatch " + report.coverage().ledgerwatch()));
    }
    for (String table : List.of("settings", "options")) {
      Map<String, String> set = new TreeMap<>();
      report.plan().path("store").path(table).forEachEntry((k, v) -> set.put(k, v.asString("")));
      if (!set.isEmpty()) {
        lines.add(new Scope.Line("plan's " + table, pairs(set)));
      }
    }
    Map<String, List<String>> bySettings = new TreeMap<>();
    report.coverage().members().stream()
        .filter(member -> !member.settings().isEmpty())
        .forEach(
            member ->
                bySettings
                    .computeIfAbsent(pairs(member.settings()), any -> new ArrayList<>())
                    .add(member.node()));
    bySettings.forEach(
        (text, nodes) ->
            lines.add(new Scope.Line("store's settings", text + " (" + Words.names(nodes) + ")")));
    report.warnings().forEach(text -> lines.add(new Scope.Line("warning", text)));
    return lines;
  }

  /** Faults, pauses, leaders, the commit, the alarm and the members' log lines, in order. */
  public List<Row> timeline() {
    List<Row> rows = new ArrayList<>();
    long end = reportedMillis() + Chronicle.MARGIN_MILLIS;
    for (Page.Event event : Page.latest(events(fromMillis(), end))) {
      String length =
          event.open()
              ? " (not ended)"
              : " (for " + Words.span(event.toMillis() - event.fromMillis()) + ")";
      rows.add(new Row(event.fromMillis(), event.kind(), event.kind(), event.text() + length));
    }
    for (Story.Lead lead : Page.latest(leads(fromMillis(), end))) {
      String text =
          lead.node() == null
              ? "the store names no leader"
              : "%s is seen to lead, until %s".formatted(node(lead.node()), time(lead.toMillis()));
      rows.add(new Row(lead.fromMillis(), "leader", "leader", text));
    }
    made()
        .ifPresent(
            bounds -> rows.add(new Row(bounds.afterMillis(), "alarm", "commit", commit(bounds))));
    rows.add(new Row(reportedMillis(), "alarm", "alarm", violation.kind() + " is reported"));
    report.story().logLines().stream()
        .filter(line -> line.atMillis() >= fromMillis())
        .forEach(line -> rows.add(new Row(line.atMillis(), "log", line.node(), line.text())));
    rows.sort(Comparator.comparingLong(Row::atMillis));
    return rows;
  }

  /** The time of day, in UTC, so many milliseconds into the load. */
  public String time(long millis) {
    Instant start = Objects.requireNonNullElse(report.loadStartedAt(), violation.reportedAt());
    return TIME.format(start.plusMillis(millis));
  }

  /** The text with each member's node beside its copy, such as {@code primary (member-1)}. */
  public String named(String text) {
    return WORD.matcher(text)
        .replaceAll(
            word ->
                Matcher.quoteReplacement(
                    report.coverage().members().stream()
                        .filter(member -> member.copy().equals(word.group()))
                        .map(member -> member.copy() + " (" + member.node() + ")")
                        .findFirst()
                        .orElse(word.group())));
  }

  private String what() {
    Finding.Lost lost = violation.lost();
    if (lost == null) {
      return named(violation.summary().split("(?<=\\.) ", 2)[0])
          .replaceFirst(", at version [0-9]+,", ",");
    }
    // With no transfer known to be gone, what is gone is a heartbeat.
    return lost.transfers() == 0
        ? "The store lost a commit that it had acknowledged."
        : "The store lost %s%s %s that it had acknowledged."
            .formatted(
                lost.exact() ? "" : "at least ",
                Words.count(lost.transfers()),
                lost.transfers() == 1 ? "transfer" : "transfers");
  }

  private String commit(Story.Bounds bounds) {
    String name =
        violation.firstBadCommit() != null
            ? violation.commitLabel()
            : violation.ownTransfer().map(id -> "transfer " + id).orElse("a commit " + where());
    Optional<String> reply = violation.ownTransfer().flatMap(this::acknowledged);
    return name + " is " + reply.orElse("made " + during(bounds));
  }

  /** An alarm can wait until the store is back, so the fault just before it may be innocent. */
  private Optional<Scope.Line> faults() {
    List<String> since = faultsFrom(made().map(Story.Bounds::afterMillis).orElse(fromMillis()));
    if (since.isEmpty()) {
      return faultsFrom(fromMillis()).stream()
          .reduce((earlier, later) -> later)
          .map(last -> new Scope.Line("fault before", last));
    }
    int left = since.size() - 2 * FAULTS_AT_EACH_END;
    if (left > 1) {
      since.subList(FAULTS_AT_EACH_END, FAULTS_AT_EACH_END + left).clear();
      since.add(FAULTS_AT_EACH_END, left + " more");
    }
    return Optional.of(
        new Scope.Line(
            made().isPresent() ? "faults from then on" : "faults", String.join("; ", since)));
  }

  private List<String> faultsFrom(long millis) {
    return events(millis, reportedMillis()).stream()
        .filter(event -> event.kind().equals("fault"))
        .map(fault -> fault.text() + " at " + time(fault.fromMillis()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private List<String> leaders() {
    return made().stream()
        .flatMap(bounds -> leads(bounds.afterMillis(), bounds.beforeMillis()).stream())
        .map(Story.Lead::node)
        .filter(Objects::nonNull)
        .distinct()
        .map(this::node)
        .toList();
  }

  /** Those seen in that time, and on either side of it where a change fell between two answers. */
  private List<Story.Lead> leads(long from, long to) {
    return report.story().leadersBySet().stream()
        .flatMap(all -> leads(all, from, to).stream())
        .toList();
  }

  private static List<Story.Lead> leads(List<Story.Lead> all, long from, long to) {
    List<Story.Lead> found = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      long earliest = i == 0 ? all.get(i).fromMillis() : all.get(i - 1).toMillis();
      long latest = i + 1 == all.size() ? all.get(i).toMillis() : all.get(i + 1).fromMillis();
      if (earliest <= to && latest >= from) {
        found.add(all.get(i));
      }
    }
    return found;
  }

  private String node(String name) {
    return report.coverage().members().stream()
        .filter(member -> member.node().equals(name))
        .map(
            member -> {
              String own = Objects.requireNonNullElse(member.identity(), name);
              return "%s (%s, %s)"
                  .formatted(name, member.copy(), own.equals(name) ? member.endpoint() : own);
            })
        .findFirst()
        .orElse(name);
  }

  private String during(Story.Bounds bounds) {
    String from = time(bounds.afterMillis());
    String to = time(bounds.beforeMillis());
    return (from.equals(to) ? "at about " + to : "between about " + from + " and " + to) + " UTC";
  }

  private List<Page.Event> events(long from, long to) {
    return new Page(report)
        .events().stream().filter(e -> e.fromMillis() <= to && e.toMillis() >= from).toList();
  }

  private long fromMillis() {
    return Math.min(reportedMillis(), made().map(Story.Bounds::afterMillis).orElse(Long.MAX_VALUE))
        - BEFORE_MILLIS;
  }

  private long reportedMillis() {
    return new Page(report).reportedMillis(violation);
  }

  private Optional<Story.Bounds> made() {
    return Optional.ofNullable(report.story().commits().get(violation.id()));
  }

  private static String pairs(Map<String, String> settings) {
    return new TreeMap<>(settings)
        .entrySet().stream()
            .map(
                each ->
                    each.getKey() + " = " + (each.getValue().isEmpty() ? "\"\"" : each.getValue()))
            .collect(Collectors.joining(", "));
  }
}
