package io.ledgerwatch.cli.launch;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.fault.FaultObligations;
import io.ledgerwatch.cli.fault.FaultRecordBook;
import io.ledgerwatch.cli.fault.HostProbe;
import io.ledgerwatch.cli.fault.Leftovers;
import io.ledgerwatch.cli.fault.ReadyCommand;
import io.ledgerwatch.cli.fleet.Attempts;
import io.ledgerwatch.cli.node.Identity;
import io.ledgerwatch.cli.node.Survivors;
import io.ledgerwatch.cli.node.WriteErrors;
import io.ledgerwatch.cli.plan.ExitStatus;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.ClassArchive;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.cli.store.RunStore;
import io.ledgerwatch.cli.store.StoreCrashes;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.auditor.RunObserver;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.harness.log.reader.ArchiveWait;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Reporter;
import io.ledgerwatch.report.View;
import io.ledgerwatch.report.view.ReportFiles;
import io.ledgerwatch.wire.ThreadLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a plan to its verdict: all of it, or one host's part of a fleet. */
public final class Launcher {

  private static final Logger LOG = LoggerFactory.getLogger(Launcher.class);

  /** For a host that has come back, beyond the plan's longest pause. */
  private static final Duration TO_REJOIN = Duration.ofSeconds(60);

  private final Plan plan;
  private final boolean keepStore;
  private final long startedAtNanos = System.nanoTime();
  private volatile ReportFiles files;
  private final List<View> views = new ArrayList<>();
  private Optional<Report> earlier = Optional.empty();

  /** A host that comes back leaves its report alone until it has as much to say. */
  private volatile boolean keepsEarlier;

  private volatile BooleanSupplier ownsFolder = () -> true;
  private volatile @Nullable Reporter reporter;
  private @Nullable Watch watch;
  private @Nullable FaultRecordBook book;

  private Launcher(Plan plan, Path dir, List<View> moreViews, boolean keepStore) {
    this.plan = plan;
    this.keepStore = keepStore;
    files = new ReportFiles(dir);
    views.add(
        report -> {
          if (!keepsEarlier && ownsFolder.getAsBoolean()) {
            files.show(report);
          }
        });
    views.addAll(moreViews);
  }

  /**
   * Returns when every node that it started has stopped.
   *
   * @param host this machine's name in the plan's fleet, if it has one
   * @param views are shown the run as it goes, beside the report's files
   * @throws UsageException if the plan, the folder or the store is refused
   */
  public static Report run(Plan plan, Path dir, @Nullable String host, List<View> views)
      throws IOException {
    return new Launcher(plan, dir, views, false).run(dir, host);
  }

  /** The same, but after a violation the store stays up until this process is interrupted. */
  public static Report runKeepingStore(Plan plan, Path dir, List<View> views) throws IOException {
    return new Launcher(plan, dir, views, true).run(dir, null);
  }

  private Report run(Path dir, @Nullable String host) throws IOException {
    try (Interrupt interrupt = new Interrupt(this::mustWait, this::interrupted)) {
      Deployment deployment = new Deployment(plan, dir, host);
      files = new ReportFiles(dir, deployment.folder().way());
      views.add(
          report -> {
            if (report.transfers().verified() > 0) {
              deployment.learning().ifPresent(ClassArchive::begin);
            }
          });
      views.add(deployment.ingredients()::see);
      ownsFolder = deployment.supervisor()::ownsFolder;
      try {
        return finish(deployment, interrupt);
      } finally {
        if (book != null) {
          book.close();
        }
        if (deployment.learning().isPresent()) {
          try (ClassArchive classes = deployment.learning().get()) {
            classes.await(interrupt::happened);
          }
        }
      }
    }
  }

  private Report finish(Deployment deployment, Interrupt interrupt) throws IOException {
    List<Reason> objections = new ArrayList<>();
    IngredientRunner ingredients = deployment.ingredients();
    try (deployment;
        ingredients) {
      objections.addAll(conduct(deployment, interrupt));
      if (keepStore && watch != null && watch.failed() && !interrupt.happened()) {
        keep(deployment, objections, interrupt);
      }
    } catch (UsageException refusal) {
      if (watch == null) {
        giveBack(deployment);
        throw refusal;
      }
      // The nodes have started, so there are results to keep, and it is too late to refuse.
      objections.add(
          new Reason(
              ReasonCode.STORE_UNAVAILABLE,
              "The run could not be finished: " + refusal.getMessage()));
    } catch (Supervisor.FolderLost lost) {
      LOG.debug("The run stops", lost);
    } catch (StoreException e) {
      objections.add(
          new Reason(ReasonCode.STORE_UNAVAILABLE, "The store cannot be used: " + e.getMessage()));
    } catch (Throwable failure) {
      LOG.error("The launcher failed", failure);
      objections.add(new Reason(ReasonCode.INTERNAL_ERROR, "The launcher failed: " + failure));
    }
    if (watch == null && interrupt.happened() && !objections.contains(Interrupt.REASON)) {
      // A terminal's signal also ends the programs that a start waits for, which then fails.
      objections.add(0, Interrupt.REASON);
    }
    Report report = conclude(deployment, objections, interrupt);
    if (plan.fleet() != null
        && !interrupt.happened()
        && ownsFolder.getAsBoolean()
        && Files.notExists(deployment.folder().ended())) {
      noteAttempt(deployment, report);
    }
    return RunVerdict.requireWritten(report, files);
  }

  private void giveBack(Deployment deployment) {
    if (!deployment.rejoined()
        && ownsFolder.getAsBoolean()
        && !new SavedRun(deployment.folder().root()).hasAFinding()
        && Files.notExists(deployment.folder().ended())) {
      FolderClaim.giveBack(deployment.folder());
    }
  }

  private void noteAttempt(Deployment deployment, Report report) {
    Attempts latest =
        new Attempts(
            report.transfers().verified(),
            Duration.ofNanos(System.nanoTime() - startedAtNanos).toMillis());
    Duration longest =
        plan.duration()
            .minusMillis(Math.min(report.progress().loadMillis(), plan.duration().toMillis()))
            .plus(plan.pass().maxPause())
            .plus(RunSpec.FLEET_START_UP);
    try {
      if (Attempts.note(deployment.folder(), latest, watch != null, longest)) {
        reporter()
            .note(
                "The run has not moved on since this host last gave up, so this folder has ended.");
      }
    } catch (IOException e) {
      // A full disk must not take the place of the verdict.
      LOG.warn("This start could not be noted", e);
    }
  }

  private Report conclude(Deployment deployment, List<Reason> objections, Interrupt interrupt) {
    boolean lost = !ownsFolder.getAsBoolean();
    if (!lost) {
      deployment.space().giveBack();
    }
    if (book != null) {
      account(book, deployment, objections, interrupt);
    }
    if (lost) {
      String text =
          "The folder %s was deleted, so the run has stopped."
              .formatted(deployment.folder().root());
      objections.add(0, new Reason(ReasonCode.INTERRUPTED, text));
      return reporter().finish(objections);
    }
    if (watch != null) {
      // The nodes have saved their last counts as they stopped.
      reporter()
          .counts(
              deployment.ingredients().uses(deployment.folder()),
              WriteErrors.commonest(deployment.folder()));
    }
    Runnable writeEvidence = watch == null ? recall(deployment) : watch::writeEvidence;
    writeEvidence.run();
    keepsEarlier = false;
    if (watch == null || !watch.passed() || !objections.isEmpty()) {
      deployment.space().shortage().ifPresent(reporter()::cause);
    }
    Optional<FaultObligations> dues =
        Optional.ofNullable(book)
            .map(deeds -> new FaultObligations(plan, deployment.folder().root(), deeds.known()));
    Report report =
        new RunVerdict(plan, List.of(deployment.folder()), dues, clock(), hasFinished(objections))
            .give(reporter(), objections);
    // The evidence holds the report, which is only now final.
    writeEvidence.run();
    return report;
  }

  /**
   * For a launcher that never got to watch the run: reports what its folder knows, and gives the
   * task that writes the evidence of that.
   */
  private Runnable recall(Deployment deployment) {
    Optional<Saved> kept =
        deployment.rejoined() ? Survivors.load(List.of(deployment.folder())) : Optional.empty();
    if (kept.isEmpty()) {
      return () -> {};
    }
    reporter().state(kept.get().state(false));
    EvidenceWriter writer =
        new EvidenceWriter(deployment.folder(), plan, reporter(), Optional.empty());
    return () -> writer.write(reporter().findings(), kept.get()::evidence);
  }

  /** Adds what the launchers owe to the objections, and writes down this one's last word. */
  private void account(
      FaultRecordBook deeds, Deployment deployment, List<Reason> objections, Interrupt interrupt) {
    // A cluster that was unready before any run is nothing against the run of a later start.
    objections.stream()
        .filter(reason -> reason.code() != ReasonCode.NOT_READY || isInARun(deployment))
        .forEach(deeds::object);
    FaultRecordExchange.report(deeds, reporter());
    FaultObligations dues = new FaultObligations(plan, deployment.folder().root(), deeds.known());
    Predicate<String> own =
        node ->
            deployment.site().nodes().stream().anyMatch(each -> each.name().equals(node))
                || (deployment.site().first()
                    && deployment.topology().names(Node.Role.MEMBER).contains(node));
    objections.addAll(dues.inForce(own));
    List<Reason> others = new ArrayList<>(dues.inForce(own.negate()));
    boolean passed = watch != null && watch.passed();
    others.addAll(passed ? dues.unproven(clock()) : List.of());
    if (plan.fleet() != null && interrupt.happened()) {
      // The other hosts have not been heard out, and may yet do all that they owe.
      others.stream().findAny().ifPresent(any -> objections.add(Interrupt.REASON));
    } else if (!passed) {
      others.forEach(reason -> reporter().warn(reason.text()));
    }
    if (hasFinished(objections)) {
      deeds.keep(FaultRecords.of(FaultRecords.Step.FINISHED));
    }
  }

  private boolean hasFinished(List<Reason> objections) {
    return watch != null && watch.ended() && !RunVerdict.gaveUp(objections);
  }

  private void keep(Deployment deployment, List<Reason> objections, Interrupt interrupt) {
    deployment.supervisor().stop(node -> node.role().harness());
    conclude(deployment, objections, interrupt);
    List<String> endpoints = deployment.store().settings().endpoints();
    String where = endpoints.isEmpty() ? "" : " at " + String.join(", ", endpoints);
    reporter().note("The store stays up%s until you interrupt this command.".formatted(where));
    while (!interrupt.happened()) {
      interrupt.sleep(Duration.ofSeconds(1));
      deployment.supervisor().refresh();
    }
  }

  private List<Reason> conduct(Deployment deployment, Interrupt interrupt) throws IOException {
    earlier = deployment.rejoined() ? Collector.readReport(deployment.folder()) : Optional.empty();
    keepsEarlier = earlier.isPresent();
    // A report exists from the start, but a store names its copies only once it is up.
    startReport(deployment);
    FaultRecordBook deeds = new FaultRecordBook(deployment.folder(), plan);
    book = deeds;
    // The store may answer nothing while they last.
    Leftovers.end(deployment.folder(), plan, deeds, reporter()::note);
    deployment.space().reserve();
    // A throwaway cluster can be ready only once it is started, and another may not answer before.
    boolean own = !plan.store().endpoints().isEmpty();
    Optional<Reason> unwell = own ? awaitReady(deployment, interrupt) : Optional.empty();
    if (unwell.isEmpty()) {
      if (deployment.site().first() && !deployment.rejoined()) {
        HostProbe.check(plan);
      }
      deployment.connect();
      unwell = plan.store().throwaway() ? awaitReady(deployment, interrupt) : unwell;
    }
    if (unwell.isPresent()) {
      return List.of(interrupt.happened() ? Interrupt.REASON : unwell.get());
    }
    startReport(deployment);
    FaultRecordExchange.report(deeds, reporter());
    reporter().coverage(Coverages.by(deployment));
    RunStore store = deployment.store();
    reporter().labels(at -> store.adapter().label(store.settings(), at));
    boolean entered;
    try {
      entered = !interrupt.happened() && enter(deployment, interrupt);
    } catch (UsageException | StoreException failure) {
      List<Reason> crashes = new StoreCrashes(deployment.supervisor()).behind(failure);
      if (crashes.isEmpty()) {
        throw failure;
      }
      return crashes;
    }
    if (!entered) {
      String text = "Too few of the other hosts have answered, or none that can begin the run.";
      return List.of(
          interrupt.happened() ? Interrupt.REASON : new Reason(ReasonCode.NO_LEADER, text));
    }
    RunObserver observer =
        new RunObserver(
            deployment.topology().spec(plan),
            deployment.connection().network(),
            deployment.site().first(),
            System::nanoTime);
    deployment.start(interrupt::happened);
    watch = new Watch(deployment, observer, reporter(), interrupt, deeds, keepStore);
    keepsEarlier = false;
    List<Reason> objections;
    Chronicler chronicler = new Chronicler(deployment, reporter());
    Measurer measurer = new Measurer(deployment, reporter());
    try (measurer;
        chronicler) {
      objections = watch.run();
    }
    if (watch.failed() && !interrupt.happened()) {
      deployment.space().giveBack();
      new LossLister(deployment).list(reporter());
    }
    if (watch.passed()) {
      // A member that did not answer at the start has answered since.
      store
          .identify()
          .ifPresent(why -> objections.add(new Reason(ReasonCode.WRONG_ENDPOINTS, why + ".")));
      reporter().coverage(Coverages.by(deployment));
    } else if (!watch.failed() && !interrupt.happened()) {
      // To the harness, a shard that it cannot read only seems to be a copy that is down.
      store
          .changeOfShards()
          .map(
              what ->
                  new Reason(
                      ReasonCode.WRONG_ENDPOINTS,
                      "The audit may have lacked a shard, as "
                          + what
                          + ". It must log in to every member of a new one, and read an old one to its end."))
          .ifPresent(reporter()::cause);
    }
    if (watch.ended()) {
      objections.forEach(deeds::object);
      if (deployment.site().host() != null) {
        deployment.endFleetRun();
      }
      if (plan.harness().keepLog()) {
        awaitArchives(deployment, watch, interrupt);
      }
      watch.linger();
    }
    return objections;
  }

  private static boolean isInARun(Deployment deployment) {
    return Identity.read(deployment.folder()).isPresent();
  }

  private Optional<Reason> awaitReady(Deployment deployment, Interrupt interrupt) {
    return ReadyCommand.of(plan, deployment.folder())
        .filter(
            any -> deployment.site().first() && !(deployment.rejoined() && isInARun(deployment)))
        .flatMap(ready -> ready.await(interrupt::happened, deployment::isRunUnderWay));
  }

  /** Every host waits for all log nodes, since each reads from its peers. */
  private void awaitArchives(Deployment deployment, Watch ended, Interrupt interrupt) {
    try (ThreadLoop loop = new ThreadLoop("archives")) {
      CompletableFuture<List<String>> unfilled =
          ArchiveWait.start(
              deployment.topology().spec(plan), deployment.connection().network(), loop);
      for (int tick = 0; !unfilled.isDone() && !interrupt.happened(); tick++) {
        if (tick == 80) {
          reporter().note("Waiting for the log nodes to copy the kept log from each other.");
        }
        ended.stayInTouch();
      }
      for (String node : unfilled.getNow(List.of())) {
        reporter().note(node + " may lack part of the kept log; `history` needs its peers too.");
      }
    }
  }

  /** Claiming empties the prefix, so it must come before any node of any host writes. */
  private boolean enter(Deployment deployment, Interrupt interrupt) throws IOException {
    Runnable claim = () -> deployment.claim().forEach(reporter()::warn);
    if (plan.fleet() == null) {
      if (deployment.store().needsClaim()) {
        claim.run();
      }
      return true;
    }
    Duration wait =
        earlier.map(Report::loadStartedAt).isEmpty() ? RunSpec.FLEET_START_UP : TO_REJOIN;
    return deployment.join(
        claim,
        wait.plus(plan.pass().maxPause()),
        pause -> {
          interrupt.sleep(pause);
          return !interrupt.happened();
        });
  }

  private void startReport(Deployment deployment) {
    Reporter.Setup setup =
        new Reporter.Setup(
            plan.toTree(),
            plan.duration(),
            deployment.topology().nodes().size(),
            deployment.copies(),
            plan.objectives());
    reporter = new Reporter(setup, InstantSource.system(), views);
    earlier.ifPresent(reporter::resume);
  }

  private Reporter reporter() {
    return Objects.requireNonNull(reporter, "no report could be started");
  }

  /** The reaper ends nodes at once, but frees no prefix, and tells no report of a fault. */
  private boolean mustWait() {
    boolean owes =
        !plan.store().endpoints().isEmpty()
            || !plan.followers().isEmpty()
            || !plan.store().commands().isEmpty()
            || plan.hooks().onViolation() != null;
    Reporter started = reporter;
    if (owes && started != null) {
      started.note("Interrupted. The run first ends its faults, and frees what it holds.");
    }
    return owes;
  }

  private int interrupted() {
    Reporter started = reporter;
    return started == null
        ? ExitStatus.INCONCLUSIVE
        : started.finish(List.of(Interrupt.REASON)).exitStatus();
  }

  private RunClock clock() {
    return watch == null ? RunClock.ZERO : watch.clock();
  }
}
