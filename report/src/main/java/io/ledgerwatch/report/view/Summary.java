package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.Words;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A report in lines of plain text. */
public final class Summary {
  static final long STALE_MILLIS = 30_000;

  private Summary() {}

  /** The verdict and its reason, in one sentence. */
  public static String headline(Report report) {
    if (!report.violations().isEmpty()) {
      int more = report.violations().size() - 1;
      return report.violations().get(0).headline() + (more == 0 ? "" : ", and " + more + " more");
    }
    if (!report.reasons().isEmpty()) {
      return report.reasons().get(0).text().lines().findFirst().orElse("");
    }
    return Words.count(report.transfers().verified())
        + " transfers verified on "
        + report.verifiedThrough().keySet().stream()
            .map(copy -> Scope.name(report, copy))
            .collect(Collectors.joining(", "));
  }

  /** A run as of {@code now}, for someone who has not been watching it. */
  public static List<String> status(Report report, Path dir, Instant now) {
    List<String> lines = new ArrayList<>();
    if (report.ended()) {
      return ending(report, dir);
    }
    report.violations().forEach(violation -> lines.add(violation.text() + "\n"));
    long ageMillis = Duration.between(report.updatedAt(), now).toMillis();
    lines.add(
        ageMillis < STALE_MILLIS
            ? "RUNNING: " + Words.name(report.verdict()) + " so far"
            : "%s: the run did not finish. Its launcher last wrote %s ago."
                .formatted(report.verdict(), Words.span(ageMillis)));
    lines.addAll(progress(report));
    return lines;
  }

  /** The verdict, why, what was done, and where to look next. Its last line is the speed. */
  static List<String> ending(Report report, Path dir) {
    List<String> lines = new ArrayList<>();
    lines.add(report.verdict().name() + ": " + headline(report));
    report.violations().stream()
        .flatMap(violation -> violation.explanation().stream())
        .forEach(line -> lines.add("  " + line));
    for (Reason reason : report.reasons()) {
      if (reason.text().startsWith(headline(report))) {
        reason.text().lines().skip(1).forEach(lines::add);
      } else if (reason.code() != ReasonCode.VIOLATION) {
        lines.add("  " + reason.code() + ": " + reason.text());
      }
    }
    if (report.exitStatus() == Report.OBJECTIVE_MISSED) {
      lines.add("  But the store missed an objective, so the exit status is 4.");
    }
    lines.add("");
    Scope.of(report).forEach(line -> lines.add(row(line.label(), line.text())));
    lines.add(row("transfers", transfers(report.transfers())));
    lines.add(row("verified", verified(report)));
    Stream.concat(RecoveryText.lines(report).stream(), RecoveryText.details(report).stream())
        .forEach(line -> lines.add(row(line.label(), line.text())));
    report.notChecked().forEach(text -> lines.add(row("not checked", text)));
    report.warnings().forEach(text -> lines.add(row("warning", text)));
    if (report.lostPayments() != null) {
      lines.add(row("lost", report.lostPayments().text()));
    }
    for (Violation violation : report.violations()) {
      if (violation.evidence() != null) {
        lines.add(row("replay", replay(dir.resolve(violation.evidence()).toString())));
      }
      violation.lookups().forEach(command -> lines.add(row("in the store", command)));
    }
    Path page = dir.resolve(ReportFiles.HTML);
    if (Files.exists(page)) {
      lines.add(row("report", page.toString()));
    }
    lines.add(report.transfers().verifiedPerSecond() + " verified transfers/s");
    return lines;
  }

  /** Where a run stands, in a few lines. */
  static List<String> progress(Report report) {
    List<String> down = report.progress().nodesDown();
    return List.of(
        row(stage(report), load(report)),
        row("rate", rate(report)),
        row("transfers", transfers(report.transfers())),
        row("verified", verified(report)),
        row("audit lag", Words.span(report.now().auditLagMillis())),
        row(
            "nodes",
            nodesOfAFleet(report)
                    .orElseGet(
                        () ->
                            down.isEmpty()
                                ? "all " + report.progress().nodes() + " up"
                                : down.size() + " of " + report.progress().nodes() + " down")
                + (down.isEmpty() ? "" : ": " + Words.names(down))));
  }

  /** A host sees only its own nodes. Of the others, the leader tells how many workers it hears. */
  private static Optional<String> nodesOfAFleet(Report report) {
    int workers = report.plan().path("harness").path("worker_nodes").asInt(0);
    int unheard = workers - report.now().workerNodesUp();
    String others =
        report.progress().phase() == RunState.Phase.LOAD && unheard > 0
            ? unheard + " of " + workers + " worker nodes unheard; "
            : "";
    return Optional.of(others + report.progress().nodesDown().size() + " down on this host")
        .filter(any -> report.plan().has("fleet"));
  }

  /** Where a run stands, in one line for a log. */
  static String progressLine(Report report) {
    if (report.loadStartedAt() == null) {
      return "opening: " + load(report);
    }
    return String.join(
        "; ",
        stage(report)
            + " "
            + Words.clock(report.progress().loadMillis())
            + " of "
            + Words.clock(report.progress().plannedMillis()),
        Words.count(report.transfers().perSecondNow()) + "/s" + PaceText.limit(report.now().pace()),
        Words.count(report.transfers().committed()) + " committed",
        "verified " + verified(report),
        "lag " + Words.span(report.now().auditLagMillis()),
        nodesOfAFleet(report).orElse(report.progress().nodesDown().size() + " nodes down"));
  }

  public static String replay(String evidence) {
    return "ledgerwatch replay " + Words.argument(evidence);
  }

  /** The phase, or {@code paused}. */
  static String stage(Report report) {
    return pausedFor(report).isPresent() ? "paused" : Words.name(report.progress().phase());
  }

  static Optional<Reason> pausedFor(Report report) {
    return report.pauses().stream()
        .filter(RunState.Pause::ongoing)
        .map(RunState.Pause::reason)
        .findFirst();
  }

  private static String load(Report report) {
    Report.Progress progress = report.progress();
    if (report.loadStartedAt() == null) {
      return "starting "
          + progress.nodes()
          + " nodes, filling the accounts and auditing every copy";
    }
    int width = 30;
    int done =
        (int)
            Math.min(width, width * progress.loadMillis() / Math.max(1, progress.plannedMillis()));
    return "[%s%s] %s of %s%s"
        .formatted(
            "#".repeat(done),
            ".".repeat(width - done),
            Words.clock(progress.loadMillis()),
            Words.clock(progress.plannedMillis()),
            pausedFor(report).map(reason -> "  " + reason.text()).orElse(""));
  }

  private static String rate(Report report) {
    long p99Millis = (report.now().waits().p99Micros() + 999) / 1000;
    return "%s/s now%s, %s/s on average%s"
        .formatted(
            Words.count(report.transfers().perSecondNow()),
            PaceText.limit(report.now().pace()),
            Words.count(report.transfers().perSecond()),
            p99Millis == 0 ? "" : "; 99% wait under " + Words.count(p99Millis) + " ms");
  }

  private static String transfers(Report.Transfers transfers) {
    return "%s committed, %s aborted, %s unknown; %s settled after doubt%s"
        .formatted(
            Words.count(transfers.committed()),
            Words.count(transfers.aborted()),
            Words.count(transfers.unknown()),
            Words.count(transfers.wereUnknown()),
            transfers.unanswered() == null || transfers.unanswered() == 0
                ? ""
                : ", " + Words.count(transfers.unanswered()) + " of them with no reply on record");
  }

  private static String verified(Report report) {
    return "through "
        + report.verifiedThrough().entrySet().stream()
            .map(copy -> copy.getKey() + " " + copy.getValue())
            .collect(Collectors.joining(", "));
  }

  static String row(String label, String text) {
    return "  %-12s %s".formatted(label, text);
  }
}
