package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.fault.FaultObligations;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Survivors;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Reporter;
import io.ledgerwatch.report.view.ReportFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Gives a run its final verdict, for `run` and `collect` alike. A finding fails it. It passes only
 * if the auditors' merged facts do, a launcher saw it to its end with no objection, every fault was
 * applied and ended, and every disk could be read.
 *
 * @param dues what the launchers did; empty for a folder of a release that did not record it
 * @param finished whether some launcher heard the ending and did not give up
 */
record RunVerdict(
    Plan plan,
    List<RunFolder> folders,
    Optional<FaultObligations> dues,
    RunClock clock,
    boolean finished) {
  /**
   * Whether a launcher with these reasons gave up. Only another that finishes makes up for that.
   */
  static boolean gaveUp(List<Reason> reasons) {
    return reasons.stream().anyMatch(reason -> reason.code().yieldsToProof());
  }

  /** A pass that no file shows must not end with the exit status of one. */
  static Report requireWritten(Report report, ReportFiles files) throws IOException {
    if (report.verdict() == Verdict.PASS && !files.written()) {
      throw new IOException("the run passed, but its report could not be written");
    }
    return report;
  }

  /** Ends a report that has been given the auditors' last state, with the launchers' reasons. */
  Report give(Reporter reporter, List<Reason> objections) {
    List<Reason> reasons = new ArrayList<>(objections);
    if (reporter.isProven() && !gaveUp(objections)) {
      dues.ifPresent(owed -> reasons.addAll(owed.inForce(node -> true)));
      dues.ifPresent(owed -> reasons.addAll(owed.unproven(clock)));
      reasons.addAll(Survivors.unreadable(folders, plan.bank()));
      if (!finished && objections.isEmpty()) {
        reasons.add(
            new Reason(ReasonCode.UNFINISHED, "No launcher of these folders finished the run."));
      }
    }
    return reporter.finish(reasons);
  }
}
