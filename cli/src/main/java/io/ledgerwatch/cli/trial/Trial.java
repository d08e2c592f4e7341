package io.ledgerwatch.cli.trial;

import io.ledgerwatch.audit.evidence.Replay;
import io.ledgerwatch.audit.evidence.UnreadableEvidenceException;
import io.ledgerwatch.cli.hunt.HeldFolder;
import io.ledgerwatch.cli.hunt.RunProcess;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** One run to be judged, its exit status included. */
record Trial(String name, Plan plan) {
  List<String> copies() {
    return Subject.copies(plan);
  }

  /** Runs in a new folder under {@code parent}, printing to a file beside it. */
  Score run(HeldFolder parent) throws IOException, InterruptedException {
    RunProcess run = new RunProcess(parent, name, plan);
    return score(run.folder(), run.execute());
  }

  /** The same, printing to the terminal. */
  Score show(Path parent) throws IOException, InterruptedException {
    RunProcess run = new RunProcess(parent, name, plan);
    return score(run.folder(), run.show());
  }

  private Score score(Path dir, int status) throws IOException {
    Report report;
    try {
      report = Report.read(dir);
    } catch (IOException e) {
      return Scorer.broken(name, plan, "exit status " + status + ", and " + e.getMessage());
    }
    return Scorer.score(
        name,
        plan,
        report,
        status,
        Strike.read(new RunFolder(dir).planted()),
        violation -> replays(dir, violation));
  }

  private static boolean replays(Path dir, Violation reported) {
    try {
      return reported.evidence() != null
          && Replay.of(dir.resolve(reported.evidence())).findings().stream()
              .anyMatch(
                  again ->
                      Objects.equals(
                              Objects.toString(again.firstBadCommit(), null),
                              reported.firstBadCommit())
                          && Set.copyOf(again.copies()).equals(Set.copyOf(reported.copies())));
    } catch (UnreadableEvidenceException e) {
      return false;
    }
  }
}
