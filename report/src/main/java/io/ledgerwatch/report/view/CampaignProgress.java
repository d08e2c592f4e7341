package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Words;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code progress.json}: how far a campaign has got that has not ended.
 *
 * @param seeds how many it was asked to run
 * @param failed the names of the runs that have failed
 * @param endsAt an estimate; null until a run has ended, unless the campaign has a time limit
 */
public record CampaignProgress(
    Instant updatedAt,
    long seeds,
    long done,
    List<String> failed,
    List<Running> running,
    @Nullable Instant endsAt) {
  private static final DateTimeFormatter MINUTE =
      DateTimeFormatter.ofPattern("HH:mm 'UTC on' uuuu-MM-dd", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  /**
   * A run that is under way.
   *
   * @param stage where it stands, in a few words
   */
  public record Running(String name, String stage) {
    /** A run has no report in its first moment. */
    public static Running of(String name, Optional<Report> report) {
      return new Running(name, report.map(Running::stage).orElse("starting"));
    }

    private static String stage(Report report) {
      if (report.loadStartedAt() == null) {
        return "opening";
      }
      List<String> words = new ArrayList<>();
      words.add(Summary.stage(report) + " at " + Words.clock(report.progress().elapsedMillis()));
      report.faults().stream()
          .filter(fault -> fault.untilMillis() == null)
          .forEach(fault -> words.add(fault.action() + " " + Words.names(fault.nodes())));
      if (report.verdict() == Verdict.FAIL) {
        words.add("has failed");
      }
      return String.join(", ", words);
    }
  }

  /** The same, counting these results. A run that has failed has one before it has ended. */
  public CampaignProgress with(List<RunResult> results) {
    List<String> red =
        results.stream().filter(one -> one.verdict() == Verdict.FAIL).map(RunResult::name).toList();
    return new CampaignProgress(updatedAt, seeds, results.size(), red, running, endsAt);
  }

  /** Such as {@code 12 of 200 seeds are done, and 1 failed}. */
  public String headline() {
    return "%s of %s seeds are done, and %s failed"
        .formatted(
            Words.count(done),
            Words.count(seeds),
            failed.isEmpty() ? "none" : Words.count(failed.size()));
  }

  public String ending() {
    return endsAt == null
        ? "not known until a run has ended"
        : "in about %s, at %s"
            .formatted(
                Words.span(Math.max(0, Duration.between(updatedAt, endsAt).toSeconds()) * 1000),
                MINUTE.format(endsAt));
  }

  /** All of it in one line, for a log. */
  public String line() {
    return "progress: %s%s; running %s%s"
        .formatted(
            headline(),
            failed.isEmpty() ? "" : " (" + Words.names(failed) + ")",
            running.isEmpty()
                ? "nothing"
                : Words.names(
                    running.stream().map(run -> run.name + " (" + run.stage + ")").toList()),
            endsAt == null ? "" : "; ends " + ending());
  }

  /** The same as of {@code now}, for someone who has not been watching. */
  public List<String> status(Instant now) {
    long ageMillis = Duration.between(updatedAt, now).toMillis();
    List<String> lines = new ArrayList<>();
    if (ageMillis >= Summary.STALE_MILLIS) {
      lines.add(
          "STOPPED: %s. The campaign last wrote %s ago. Its command with --resume takes it up again."
              .formatted(headline(), Words.span(ageMillis)));
      return lines;
    }
    lines.add("RUNNING: " + headline());
    running.forEach(run -> lines.add(Summary.row(run.name, run.stage)));
    lines.add(Summary.row("ends", ending()));
    return lines;
  }
}
