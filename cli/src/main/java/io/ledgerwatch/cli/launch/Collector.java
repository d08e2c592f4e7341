package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.fault.FaultObligations;
import io.ledgerwatch.cli.fault.FaultRecordBook;
import io.ledgerwatch.cli.fleet.OneRun;
import io.ledgerwatch.cli.node.Identity;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Survivors;
import io.ledgerwatch.cli.node.WorkerFiles;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.store.Adapters;
import io.ledgerwatch.cli.store.BugPlanter;
import io.ledgerwatch.cli.store.Lookups;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.facts.Outages;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.LostPayments;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Reporter;
import io.ledgerwatch.report.View;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.view.ReportFiles;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Builds one run's report from the folders of whichever hosts survived, with no node running. */
public final class Collector {
  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);

  /** What counts of each host's report. Those of a large fleet do not fit in memory together. */
  private record Word(
      RunFolder folder,
      boolean ended,
      long elapsedMillis,
      List<Reason> reasons,
      List<Coverage.IngredientUse> uses) {
    static Word of(RunFolder folder, Report report) {
      return new Word(
          folder,
          report.ended(),
          report.progress().elapsedMillis(),
          report.reasons(),
          report.coverage().ingredients());
    }

    boolean failed() {
      return reasons.stream().anyMatch(reason -> reason.code() == ReasonCode.VIOLATION);
    }
  }

  private Collector() {}

  public static Report collect(List<Path> hostDirs, Path dir, View view) throws IOException {
    List<String> leftOut = new ArrayList<>();
    List<RunFolder> folders = ofOneRun(hostDirs.stream().map(RunFolder::new).toList(), leftOut);
    Plan plan = samePlan(folders);
    List<Word> reports =
        folders.parallelStream()
            .flatMap(folder -> readReport(folder).map(report -> Word.of(folder, report)).stream())
            .toList();
    RunFolder out = new RunFolder(dir);
    FolderClaim.take(out, plan, null);

    Optional<Saved> saved =
        Survivors.load(folders)
            .map(all -> all.hear(() -> Survivors.testimony(folders, plan.bank())));
    Optional<RunState> state = saved.map(all -> all.state(false));
    List<Finding> findings = state.map(RunState::findings).orElse(List.of());
    Optional<RunFolder> latest =
        reports.stream().max(Comparator.comparingLong(Word::elapsedMillis)).map(Word::folder);
    Optional<Report> fullest = latest.flatMap(Collector::readReport);
    Reporter.Setup setup =
        new Reporter.Setup(
            plan.toTree(),
            plan.duration(),
            Topology.of(plan).nodes().size(),
            fullest.map(report -> List.copyOf(report.verifiedThrough().keySet())).orElse(List.of()),
            plan.objectives());
    ReportFiles files = new ReportFiles(dir);
    // A disk that fills must not be left with a report that has no verdict yet.
    View lastOnly =
        report -> {
          if (report.ended()) {
            files.show(report);
            view.show(report);
          }
        };
    Reporter reporter = new Reporter(setup, InstantSource.system(), List.of(lastOnly));
    leftOut.forEach(reporter::warn);
    reports.stream()
        .map(Word::folder)
        .filter(folder -> !latest.equals(Optional.of(folder)))
        .forEach(folder -> readReport(folder).ifPresent(reporter::addWhatItSaw));
    fullest.ifPresent(reporter::resume);
    fullest.ifPresent(one -> reporter.coverage(withUsesOfAll(one.coverage(), reports)));
    state.ifPresent(reporter::state);
    saved
        .filter(all -> all.facts().clock().recent() != null)
        .map(all -> Outages.of(all.facts()))
        .ifPresent(known -> reporter.outages(known, Outages.wholeFrom(known)));
    Optional<Lookups> lookups =
        Optional.of(plan.store())
            .filter(store -> !store.endpoints().isEmpty() && store.missingJar().isEmpty())
            .map(store -> new Lookups(Adapters.of(store), store.settings()));
    lookups.ifPresent(store -> reporter.labels(at -> store.adapter().label(store.settings(), at)));
    EvidenceWriter evidence = new EvidenceWriter(out, folders, plan, reporter, lookups);

    saved.ifPresent(all -> evidence.write(findings, all::evidence));

    takeLostPayments(reports, out, reporter);
    List<Strike> strikes = mergePlanted(folders, out);
    List<Reason> objections = new ArrayList<>();
    reports.stream()
        .flatMap(report -> report.reasons().stream())
        .filter(FaultObligations::stands)
        .distinct()
        .forEach(objections::add);
    Optional<Word> failed =
        reports.stream().filter(Word::failed).max(Comparator.comparingLong(Word::elapsedMillis));
    if (findings.isEmpty() && failed.isPresent()) {
      recallViolations(failed.get().folder(), out, reporter);
    } else if (findings.isEmpty()) {
      objections.addAll(BugPlanter.unfound(plan, strikes));
    }
    FaultRecords heard =
        saved.map(all -> all.facts().part(FaultRecords.NONE)).orElse(FaultRecords.NONE);
    Optional<FaultRecords> deeds = FaultRecordBook.read(folders, plan, heard, reporter::fault);
    Optional<Verdict> verdict = state.map(RunState::ending).map(RunState.Ending::verdict);
    boolean finished =
        deeds
            .map(known -> known.steps().contains(FaultRecords.Step.FINISHED))
            .orElseGet(() -> reports.stream().anyMatch(Word::ended));
    Optional<FaultObligations> dues =
        deeds.map(known -> new FaultObligations(plan, folders.get(0).root(), known));
    deeds.ifPresent(known -> objections.addAll(known.reasons()));
    dues.ifPresent(owed -> objections.addAll(owed.inForce(node -> true)));
    if (verdict.isEmpty() || !finished || plan.fleet() == null) {
      // No other launcher has made up for what these gave up on.
      reports.stream()
          .filter(Word::ended)
          .flatMap(word -> word.reasons().stream())
          .filter(reason -> reason.code().yieldsToProof())
          .forEach(objections::add);
    }
    if (verdict.isEmpty()) {
      objections.add(
          new Reason(ReasonCode.UNFINISHED, "None of these folders holds the end of the run."));
    }
    reporter.measure(WorkerFiles.collected(folders, plan.harness().workerNodes()));
    RunClock clock = saved.map(all -> all.facts().clock()).orElse(RunClock.ZERO);
    Report report = new RunVerdict(plan, folders, dues, clock, finished).give(reporter, objections);
    saved.ifPresent(all -> evidence.write(findings, all::evidence));
    return RunVerdict.requireWritten(report, files);
  }

  /**
   * The folders that count. One that took no part in the run, or is damaged, may be all that there
   * is of a later night, and so is refused beside a pass. It must not hide a violation, though.
   *
   * @param leftOut gets a sentence for each of the others
   */
  private static List<RunFolder> ofOneRun(List<RunFolder> named, List<String> leftOut) {
    try {
      return requireOneRun(named);
    } catch (UsageException refusal) {
      RunFolder failed =
          named.stream()
              .filter(one -> objection(List.of(one)).isEmpty())
              .filter(one -> new SavedRun(one.root()).hasAFinding())
              .findFirst()
              .orElseThrow(() -> refusal);
      List<RunFolder> kept = new ArrayList<>();
      for (RunFolder folder : named) {
        Optional<String> why = objection(List.of(failed, folder));
        if (why.isEmpty()) {
          kept.add(folder);
        } else if (objection(List.of(folder)).isEmpty()
            && Identity.read(folder).isPresent()
            && !Identity.read(folder).equals(Identity.read(failed))) {
          throw refusal;
        } else {
          leftOut.add("The folder %s is left out: %s.".formatted(folder.root(), why.get()));
        }
      }
      return kept;
    }
  }

  private static List<RunFolder> requireOneRun(List<RunFolder> folders) {
    var unused = samePlan(folders);
    OneRun.require(folders, Collector::readReport);
    return folders;
  }

  private static Optional<String> objection(List<RunFolder> folders) {
    try {
      var unused = requireOneRun(folders);
      return Optional.empty();
    } catch (UsageException refusal) {
      return Optional.of(String.valueOf(refusal.getMessage()));
    }
  }

  /** Jobs run on one host alone, so each ingredient counts as on the host that used it most. */
  private static Coverage withUsesOfAll(Coverage one, List<Word> reports) {
    Map<String, Coverage.IngredientUse> most = new LinkedHashMap<>();
    Comparator<Coverage.IngredientUse> byUse =
        Comparator.comparingLong(Coverage.IngredientUse::worked)
            .thenComparingLong(Coverage.IngredientUse::failed);
    reports.stream()
        .flatMap(word -> word.uses().stream())
        .forEach(use -> most.merge(use.name(), use, BinaryOperator.maxBy(byUse)));
    return new Coverage(
        one.ledgerwatch(),
        one.members(),
        one.followers(),
        List.copyOf(most.values()),
        one.errors());
  }

  /** Each host that has the intent log on its disk has made a list, and the fullest counts. */
  private static void takeLostPayments(List<Word> reports, RunFolder out, Reporter reporter)
      throws IOException {
    Optional<Map.Entry<Path, LostPayments>> fullest =
        reports.stream()
            .map(Word::folder)
            .filter(folder -> Files.isRegularFile(folder.root().resolve(LostPayments.FILE)))
            .flatMap(
                folder ->
                    readReport(folder).map(Report::lostPayments).stream()
                        .map(list -> Map.entry(folder.root(), list)))
            .max(Map.Entry.comparingByValue(LostPayments.FULLNESS));
    if (fullest.isPresent()) {
      Files.copy(
          fullest.get().getKey().resolve(LostPayments.FILE), out.root().resolve(LostPayments.FILE));
      reporter.lostPayments(fullest.get().getValue());
    }
  }

  /** Takes violations whose facts are lost from the report that has them, with their evidence. */
  private static void recallViolations(RunFolder from, RunFolder out, Reporter reporter)
      throws IOException {
    List<Violation> violations = Report.read(from.root()).violations();
    reporter.recall(violations);
    for (Violation violation : violations) {
      Path file = Path.of(Objects.requireNonNullElse(violation.evidence(), "")).normalize();
      if (file.startsWith("evidence")) {
        try {
          Files.createDirectories(out.root().resolve(file).getParent());
          Files.copy(from.root().resolve(file), out.root().resolve(file));
        } catch (IOException e) {
          LOG.warn("Going on without the evidence {}: {}", file, e.toString());
        }
      }
    }
  }

  /** A host that lost power may have left a torn report. Its nodes' files still count. */
  public static Optional<Report> readReport(RunFolder folder) {
    try {
      return Optional.of(Report.read(folder.root()));
    } catch (IOException e) {
      LOG.warn("Going on without a report: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private static Plan samePlan(List<RunFolder> folders) {
    Set<List<String>> plans = new HashSet<>();
    for (RunFolder folder : folders) {
      String text =
          RunFolder.read(folder.plan(), toml -> toml)
              .orElseThrow(() -> new UsageException(folder.root() + " is not the folder of a run"));
      if (RunFolder.read(folder.wiring(), json -> Json.MAPPER.readValue(json, ObjectNode.class))
          .filter(wiring -> wiring.findValue("followers") == null)
          .isPresent()) {
        throw new UsageException(
            folder.root()
                + " is of an earlier release, whose nodes kept other files; collect it with that"
                + " release, or read its report with `ledgerwatch status`");
      }
      // The host's name and the paths on it are all that may differ.
      plans.add(text.lines().filter(line -> !line.matches("#.*|.*(tls_|jars).*")).toList());
      if (plans.size() > 1) {
        throw new UsageException(folder.root() + " holds a run of another plan");
      }
    }
    return PlanFile.read(folders.get(0).plan()).pastPlan();
  }

  /** Several nodes may record one strike. It was visible from the earliest. */
  private static List<Strike> mergePlanted(List<RunFolder> folders, RunFolder out)
      throws IOException {
    List<Strike> all = new ArrayList<>();
    for (RunFolder folder : folders) {
      all.addAll(Strike.read(folder.planted()));
    }
    all.sort(Comparator.comparing(Strike::visibleAt));
    Set<List<Integer>> seen = new HashSet<>();
    all.removeIf(strike -> !seen.add(List.of(strike.arming(), strike.number())));
    Files.write(out.planted(), all.stream().map(Json.MAPPER::writeValueAsString).toList());
    return all;
  }
}
