package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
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
    try {
      Report report = Report.read(dir.resolve(name));
      RunResult result = RunResult.of(name, seed, report, false, 0);
      boolean ranToItsEnd =
          report.ended()
              && report.reasons().stream().noneMatch(why -> why.code() == ReasonCode.INTERRUPTED);
      if (report.verdict() == Verdict.FAIL || (ranToItsEnd && result.exitStatus() != 0)) {
        return Optional.of(result);
      }
    } catch (IOException damaged) {
      // Its evidence may be whole.
    }
    String text = "It left evidence of a violation, and no report of it.";
    return Optional.of(RunResult.bare(name, Verdict.FAIL, seed, "violation", text, 0))
        .filter(any -> Files.exists(dir.resolve(name).resolve("evidence/violation-1.zip")));
  }
}
