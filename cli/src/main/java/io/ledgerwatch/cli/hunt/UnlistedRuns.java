package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.launch.SavedRun;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.view.RunResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The runs that have a folder in a campaign's, and no line in its results: they were under way when
 * it was stopped, or their lines were lost.
 */
record UnlistedRuns(Path dir, List<Long> seeds) {
  static UnlistedRuns in(Path dir, Seeds all, List<RunResult> listed) {
    Set<Long> known = listed.stream().map(RunResult::seed).collect(Collectors.toSet());
    return new UnlistedRuns(
        dir,
        all.stream()
            .filter(seed -> !known.contains(seed) && Files.isDirectory(dir.resolve("seed-" + seed)))
            .boxed()
            .toList());
  }

  /** A violation counts however the run ended, and so does any other result short of a pass. */
  List<RunResult> failures() {
    return seeds.stream().flatMap(seed -> failure(seed).stream()).toList();
  }

  private Optional<RunResult> failure(long seed) {
    String name = "seed-" + seed;
    SavedRun saved = new SavedRun(dir.resolve(name));
    if (saved.hasAFinding()) {
      return Optional.of(failed(name, seed, saved, false, 0));
    }
    return saved
        .report()
        .filter(Report::ended)
        .filter(
            one -> one.reasons().stream().noneMatch(why -> why.code() == ReasonCode.INTERRUPTED))
        .filter(one -> one.exitStatus() != 0)
        .map(one -> RunResult.of(name, seed, one, false, 0));
  }

  /** The result of a run that has a finding. */
  static RunResult failed(String name, long seed, SavedRun saved, boolean mayElect, long atMillis) {
    String text = "It left evidence of a violation, and no report of it.";
    return saved
        .report()
        .filter(one -> one.verdict() == Verdict.FAIL)
        .map(one -> RunResult.of(name, seed, one, mayElect, atMillis))
        .orElseGet(() -> RunResult.bare(name, Verdict.FAIL, seed, "violation", text, atMillis));
  }
}
