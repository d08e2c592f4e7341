package io.ledgerwatch.report;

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

/** Tells a violation as a person would: what, when, who led, and what went on around it. */
public record Telling(Report report, Violation violation) {
  private static final long BEFORE_MILLIS = 60_000;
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
    String what =
        violation.lost() == null
            ? named(violation.summary().split("(?<=\\.) ", 2)[0])
            : "The store lost %s%s %s that it had acknowledged."
                .formatted(
                    violation.lost().exact() ? "" : "at least ",
                    Words.count(violation.lost().transfers()),
                    violation.lost().transfers() == 1 ? "transfer" : "transfers");
    if (violation.firstBadCommit() == null) {
      return "%s It happened %s, and was noticed at %s UTC."
          .formatted(what, violation.where(), TIME.format(violation.reportedAt()));
    }
    return "%s %s is %s, %s."
        .formatted(
            what.replace(", at version " + violation.firstBadCommit() + ",", ","),
            violation.firstProven() ? "The first bad commit" : "The earliest bad commit found",
            violation.commitLabel(),
            made()
                .map(bounds -> "made " + during(bounds))
                .orElse("noticed at " + TIME.format(violation.reportedAt()) + " UTC"));
  }

  /** The facts that a developer of the store asks for first. */
  public List<Scope.Line> facts() {
    List<Scope.Line> lines = new ArrayList<>();
    if (violation.firstBadCommit() != null) {
      lines.add(new Scope.Line("leader then", leader()));
    }
    List<Page.Event> faults = events().stream().filter(e -> e.kind().equals("fault")).toList();
    if (!faults.isEmpty()) {
      Page.Event last = faults.get(faults.size() - 1);
      String lead = Words.span(reportedMillis() - last.fromMillis());
      lines.add(new Scope.Line("last fault", last.text() + ", " + lead + " before the alarm"));
    }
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
    for (Page.Event event : events()) {
      String length =
          event.open()
              ? ", not ended"
              : ", for " + Words.span(event.toMillis() - event.fromMillis());
      rows.add(new Row(event.fromMillis(), event.kind(), event.kind(), event.text() + length));
    }
    for (Story.Lead lead : Page.latest(leads(fromMillis(), Long.MAX_VALUE))) {
      String text =
          lead.node() == null
              ? "the store names no leader"
              : "%s is seen to lead, until %s".formatted(node(lead.node()), time(lead.toMillis()));
      rows.add(new Row(lead.fromMillis(), "leader", "leader", text));
    }
    made()
        .ifPresent(
            bounds -> {
              String text = violation.commitLabel() + " is made " + during(bounds);
              rows.add(new Row(bounds.afterMillis(), "alarm", "commit", text));
            });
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

  /** Replies do not say who sent them, so the leader is all that can be told. */
  private String leader() {
    List<String> nodes =
        made().stream()
            .flatMap(bounds -> leads(bounds.afterMillis(), bounds.beforeMillis()).stream())
            .map(Story.Lead::node)
            .filter(Objects::nonNull)
            .distinct()
            .map(this::node)
            .toList();
    return (nodes.isEmpty() ? "not known" : String.join(", then ", nodes) + ", at about that time")
        + "; which member sent the acknowledgement is not recorded";
  }

  /** Those seen in that time, and on either side of it where a change fell between two answers. */
  private List<Story.Lead> leads(long from, long to) {
    List<Story.Lead> all = report.story().leaders();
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
            member ->
                "%s (%s, %s)"
                    .formatted(
                        name,
                        member.copy(),
                        Objects.requireNonNullElse(member.identity(), member.endpoint())))
        .findFirst()
        .orElse(name);
  }

  private String during(Story.Bounds bounds) {
    String from = time(bounds.afterMillis());
    String to = time(bounds.beforeMillis());
    return (from.equals(to) ? "at about " + to : "between about " + from + " and " + to) + " UTC";
  }

  private List<Page.Event> events() {
    return Page.latest(
        new Page(report)
            .events().stream()
                .filter(e -> e.fromMillis() <= reportedMillis() && e.toMillis() >= fromMillis())
                .toList());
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
            .map(each -> each.getKey() + " = " + each.getValue())
            .collect(Collectors.joining(", "));
  }
}
