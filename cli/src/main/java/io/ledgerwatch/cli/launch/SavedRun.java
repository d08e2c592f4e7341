package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Survivors;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Reporter;
import io.ledgerwatch.report.view.ReportFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/**
 * What a run's folder says of the run, for every command that judges or deletes one. A node saves a
 * finding before the launcher reports it, so the report of a run that was cut short may lack one.
 */
public final class SavedRun {
  private static final List<Reason> CUT_SHORT =
      List.of(new Reason(ReasonCode.UNFINISHED, "The launcher did not report this finding."));

  private final RunFolder folder;
  private final Optional<Report> written;

  /** The nodes' facts, if they have a finding that the report or the evidence lacks. */
  private final Optional<Saved> unreported;

  public SavedRun(Path dir) {
    folder = new RunFolder(dir);
    written = read(dir);
    boolean isFinal =
        written
            .filter(one -> one.ended() ? one.verdict() != Verdict.INCONCLUSIVE : hasEvidence(one))
            .isPresent();
    unreported =
        isFinal || Files.notExists(folder.plan())
            ? Optional.empty()
            : Survivors.load(List.of(folder))
                .map(all -> all.hear(() -> Survivors.testimony(List.of(folder), plan().bank())))
                .filter(all -> !all.state(false).findings().isEmpty());
  }

  /**
   * The {@link #report} of a folder that a user has named.
   *
   * @throws IOException if it has none, with the reason
   */
  public static Report reportOf(Path dir) throws IOException {
    Optional<Report> report = new SavedRun(dir).report();
    return report.isPresent() ? report.get() : Report.read(dir);
  }

  /** The run's report, with every finding that its nodes have saved. Nothing is written. */
  public Optional<Report> report() {
    return unreported.map(saved -> reporter(saved).finish(CUT_SHORT)).or(() -> written);
  }

  /** Evidence counts too, since it may be all that is left whole. */
  public boolean hasAFinding() {
    return unreported.isPresent()
        || written.filter(one -> one.verdict() == Verdict.FAIL).isPresent()
        || Files.exists(folder.root().resolve("evidence/violation-1.zip"));
  }

  /**
   * Writes the report and the evidence that the launcher did not get to write.
   *
   * @param dir the run's own folder, once its launcher is gone, or a copy
   */
  public void completeIn(Path dir) {
    unreported.ifPresent(
        saved -> {
          Reporter reporter = reporter(saved);
          EvidenceWriter evidence =
              new EvidenceWriter(
                  new RunFolder(dir), List.of(folder), plan(), reporter, Optional.empty());
          evidence.write(reporter.findings(), saved::evidence);
          new ReportFiles(dir).show(reporter.finish(CUT_SHORT));
          // The evidence holds the report, which is only now final.
          evidence.write(reporter.findings(), saved::evidence);
        });
  }

  private Reporter reporter(Saved saved) {
    Plan plan = plan();
    Reporter.Setup setup =
        new Reporter.Setup(
            written.map(Report::plan).orElseGet(plan::toTree),
            plan.duration(),
            Topology.of(plan).nodes().size(),
            written.map(one -> List.copyOf(one.verifiedThrough().keySet())).orElse(List.of()),
            plan.objectives());
    Reporter reporter = new Reporter(setup, InstantSource.system(), List.of());
    written.ifPresent(reporter::resume);
    reporter.state(saved.state(false));
    return reporter;
  }

  private Plan plan() {
    return PlanFile.read(folder.plan()).pastPlan();
  }

  private static boolean hasEvidence(Report report) {
    return report.violations().stream().anyMatch(one -> one.evidence() != null);
  }

  private static Optional<Report> read(Path dir) {
    try {
      return Optional.of(Report.read(dir));
    } catch (IOException missingOrTorn) {
      return Optional.empty();
    }
  }
}
