package io.ledgerwatch.cli.command;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.log.disk.LogHistory;
import io.ledgerwatch.report.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Says how a printed history falls short of its run. */
final class HistoryGaps {
  private HistoryGaps() {}

  /** The verdict is empty unless the counts are final. */
  static List<String> of(
      LogHistory.Summary log,
      boolean keepLog,
      Optional<Report.Transfers> counted,
      Optional<Verdict> verdict) {
    List<String> gaps = new ArrayList<>();
    if (log.trimmed()) {
      gaps.add(
          keepLog
              ? "Older transfers are missing: none of these log nodes has them any more."
              : "Older transfers were trimmed. Set harness.keep_log to keep them all.");
    }
    Counts given = log.given();
    Optional<Report.Transfers> more =
        counted.filter(
            all ->
                all.recorded() > given.recorded()
                    || all.committed() > given.committed()
                    || all.aborted() > given.aborted() + log.doubtful());
    more.ifPresent(
        all ->
            gaps.add(
                ("Transfers or their outcomes are missing: the report counts %d committed and %d"
                        + " aborted of %d, and this lists %d and %d of %d.")
                    .formatted(
                        all.committed(),
                        all.aborted(),
                        all.recorded(),
                        given.committed(),
                        given.aborted(),
                        given.recorded())));
    if (counted.isEmpty()) {
      gaps.add("Transfers may be missing: there is no report to compare with.");
    }
    if (more.isPresent() || verdict.isEmpty()) {
      log.damaged().stream()
          .sorted()
          .forEach(dir -> gaps.add("The log in " + dir + " is damaged, and was read in part."));
    }
    if (log.unlogged() > 0) {
      gaps.add(
          "The log lost records, so transfers may be missing. %d commits are listed from replies alone."
              .formatted(log.unlogged()));
    }
    if (log.doubtful() > 0) {
      gaps.add(
          ("%d transfers that the store lacks are listed as unknown. Their replies are missing,"
                  + " so they may be aborts, or acknowledged commits that it lost.")
              .formatted(log.doubtful()));
    }
    return gaps;
  }
}
