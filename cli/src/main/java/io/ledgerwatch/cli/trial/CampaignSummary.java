package io.ledgerwatch.cli.trial;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.Words;
import io.ledgerwatch.report.view.RunResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The counts of a campaign, from its scores alone, so that those of many machines can be joined.
 */
record CampaignSummary(List<Score> scores) {
  private static final int CONCLUSIVE_PERCENT = 99;
  private static final long TARGET_MILLIS = 10_000;
  private static final String ROW = "%-14s %8s %8s %8s";

  /** Nothing is wrong, and enough of the runs whose faults all end reached a verdict. */
  boolean holds() {
    return count(score -> score.judgement().wrong()) == 0
        && conclusive() * 100 >= count(Score::faultsEnd) * CONCLUSIVE_PERCENT;
  }

  /** For the page, on which a run with no verdict passes while the campaign holds. */
  List<RunResult> results() {
    Verdict undecided = holds() ? Verdict.PASS : Verdict.INCONCLUSIVE;
    return scores.stream().map(score -> score.result(undecided)).toList();
  }

  List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add(ROW.formatted("judgement", "no bug", "a bug", "all"));
    for (Grade judgement : Grade.values()) {
      lines.add(row(judgement.label(), score -> score.judgement() == judgement));
    }
    lines.add(row("runs", score -> true));
    lines.add("");
    long ending = count(Score::faultsEnd);
    lines.add(
        String.format(
            Locale.ROOT,
            "conclusive: %d of the %d runs whose faults all end (%.1f%%), and %d of the other %d",
            conclusive(),
            ending,
            ending == 0 ? 100 : 100.0 * (double) conclusive() / (double) ending,
            count(score -> !score.faultsEnd() && score.verdict() != Verdict.INCONCLUSIVE),
            scores.size() - ending));
    lines.add(
        "in all: %d seeds, %s faults, %s commits, %s outcomes settled after doubt"
            .formatted(
                scores.stream().map(Score::name).distinct().count(),
                Words.count(scores.stream().mapToLong(Score::faultsApplied).sum()),
                Words.count(scores.stream().mapToLong(Score::committed).sum()),
                Words.count(scores.stream().mapToLong(Score::wereUnknown).sum())));
    List<Long> times =
        scores.stream()
            .map(Score::caught)
            .filter(Objects::nonNull)
            .map(Score.Catch::nameMillis)
            .sorted()
            .toList();
    if (!times.isEmpty()) {
      lines.add(
          "time to name: median %s s, slowest %s s; %d of %d took over 10 s"
              .formatted(
                  SelftestTable.seconds(times.get(times.size() / 2)),
                  SelftestTable.seconds(times.get(times.size() - 1)),
                  times.stream().filter(millis -> millis > TARGET_MILLIS).count(),
                  times.size()));
    }
    for (Score score : scores) {
      if (score.judgement() != Grade.RIGHT) {
        lines.add(
            Words.printable(
                "%s %s%s: %s"
                    .formatted(
                        score.name(),
                        score.judgement().label(),
                        score.faultsEnd() ? "" : " (a fault never ends)",
                        String.join("; ", score.notes()))));
      }
    }
    lines.add(holds() ? "The campaign holds." : "The campaign does NOT hold.");
    return lines;
  }

  private long conclusive() {
    return count(score -> score.faultsEnd() && score.verdict() != Verdict.INCONCLUSIVE);
  }

  private String row(String label, Predicate<Score> test) {
    long clean = count(test.and(score -> score.bugs().isEmpty()));
    return ROW.formatted(label, clean, count(test) - clean, count(test));
  }

  private long count(Predicate<Score> test) {
    return scores.stream().filter(test).count();
  }
}
