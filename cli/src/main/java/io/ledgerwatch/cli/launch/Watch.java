package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.fault.FaultObligations;
import io.ledgerwatch.cli.fault.FaultRecordBook;
import io.ledgerwatch.cli.fault.Injector;
import io.ledgerwatch.cli.fleet.Desertion;
import io.ledgerwatch.cli.fleet.Joining;
import io.ledgerwatch.cli.node.Doors;
import io.ledgerwatch.cli.node.Survivors;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.process.Meter;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.cli.store.BugPlanter;
import io.ledgerwatch.cli.store.Lookups;
import io.ledgerwatch.cli.store.RunStore;
import io.ledgerwatch.cli.store.StoreCrashes;
import io.ledgerwatch.harness.auditor.ChangeFile;
import io.ledgerwatch.harness.auditor.DiskHandIn;
import io.ledgerwatch.harness.auditor.RunObserver;
import io.ledgerwatch.harness.auditor.RunObserver.Known;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.facts.Outages;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.harness.log.writer.Courier;
import io.ledgerwatch.harness.time.Unsettled;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.report.Reporter;
import io.ledgerwatch.wire.ThreadLoop;
import io.ledgerwatch.wire.Threads;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The launcher's loop while the nodes run. It never waits for a node, so faults come on time. */
final class Watch {

  private static final Duration TICK = Duration.ofMillis(25);

  private final Deployment deployment;
  private final Plan plan;
  private final Site site;
  private final Supervisor supervisor;
  private final RunObserver observer;
  private final Reporter reporter;
  private final Interrupt interrupt;
  private final FaultRecordBook book;
  private final FaultRecordExchange exchange;

  private final BugPlanter planter;
  private final EvidenceWriter evidence;
  private final Watchdog watchdog;
  private final Optional<Desertion> desertion;
  private final TimeNote timeNote;
  private final ViolationHook hook;
  private final StoreCrashes crashes;
  private final boolean keepStore;
  private final Meter meter = new Meter();
  private final AwakeClock awake = new AwakeClock(System::nanoTime);

  /** They speak for themselves at the close, though the last reading may show them stopped. */
  private final Set<String> woken = new TreeSet<>();

  private final Pace saves = new Pace(Duration.ofMillis(500));
  private CompletableFuture<Void> saving = CompletableFuture.completedFuture(null);
  private final Pace checks = new Pace(Duration.ofMillis(200));

  /** The auditors wait 30 s for one. They take each for a fault, and so close 2 s later. */
  private final Pace signsOfLife = new Pace(Duration.ofSeconds(8));

  private final Pace readings = new Pace(Duration.ofSeconds(1));

  private @Nullable CompletableFuture<Optional<Known>> poll;
  private Optional<Known> known = Optional.empty();
  private Supplier<List<String>> neverBegun = List::of;

  /** Whether the run that the auditors tell of is known to be this launcher's. */
  private boolean tookPart;

  private final FaultClock faultClock = new FaultClock(System::nanoTime);

  /** With {@code keepStore}, a violation leaves the store's nodes up and free of faults. */
  Watch(
      Deployment deployment,
      RunObserver observer,
      Reporter reporter,
      Interrupt interrupt,
      FaultRecordBook book,
      boolean keepStore) {
    this.keepStore = keepStore;
    this.deployment = deployment;
    this.observer = observer;
    this.reporter = reporter;
    this.interrupt = interrupt;
    plan = deployment.plan();
    site = deployment.site();
    supervisor = deployment.supervisor();
    this.book = book;
    exchange = new FaultRecordExchange(plan, site, observer, book, reporter);
    tookPart = site.host() == null || deployment.rejoined();

    planter = new BugPlanter(plan, deployment.connection().network());
    RunStore store = deployment.store();
    Optional<Lookups> lookups =
        Optional.of(new Lookups(store.adapter(), store::withAddedShards))
            .filter(any -> keepStore || !store.settings().owned());
    evidence = new EvidenceWriter(deployment.folder(), plan, reporter, lookups);
    hook =
        new ViolationHook(
            plan.hooks().onViolation(), site.first(), deployment.folder(), book, interrupt);
    crashes = new StoreCrashes(supervisor);
    if (deployment.rejoined()) {
      onDisk().ifPresent(kept -> know(observer.recall(kept)));
    }
    watchdog =
        new Watchdog(
            plan,
            site.pollPeriod(),
            state().map(RunState::loadStartedAt).isPresent(),
            awake.nanoTime());
    desertion =
        Optional.ofNullable(site.host())
            .map(
                host -> {
                  Doors doors = new Doors(Wiring.read(deployment.folder()));
                  return new Desertion(
                      host,
                      doors.hostsWithNodes(),
                      doors::knock,
                      task -> Threads.daemons("knock").newThread(task).start(),
                      System::nanoTime);
                });
    timeNote = new TimeNote(deployment.folder(), observer.time(), InstantSource.system());
  }

  /** Returns when the run is over, with the launcher's own reasons against a pass. */
  List<Reason> run() throws IOException {
    List<Reason> objections = new ArrayList<>();
    Injector.Listener listener =
        new Injector.Listener(
            reporter::fault,
            this::faultFailed,
            reporter::warn,
            this::cause,
            (node, at) -> reporter.chronicle().leader(Servers.setOf(node), node, at));
    Injector injector =
        new Injector(
            plan,
            deployment.topology(),
            supervisor,
            deployment.control(),
            site.first(),
            book,
            listener);
    ScheduledExecutorService knocking =
        Executors.newSingleThreadScheduledExecutor(Threads.daemons("knocking"));
    desertion.ifPresent(
        others -> {
          var unused = knocking.scheduleWithFixedDelay(others::look, 1, 1, TimeUnit.SECONDS);
        });
    try (ThreadLoop loop = new ThreadLoop("hearing")) {
      DiskHandIn hearing =
          new DiskHandIn(
              new Courier(
                  deployment.topology().spec(plan), deployment.connection().network(), loop),
              observer,
              site.nodes().stream()
                  .filter(node -> node.role().harness())
                  .map(Node::name)
                  .collect(Collectors.toSet()),
              node -> Survivors.testimony(deployment.folder().data(node), plan.bank()),
              node ->
                  new ChangeFile(
                      deployment.folder().data(node), lost -> observer.learn(Facts.of(lost))));
      while (!ended() && objections.isEmpty()) {
        step(injector, hearing).ifPresent(objections::add);
        interrupt.sleep(TICK);
      }
      if (ended()) {
        injector.auditEnded();
      }
      objections.forEach(book::object);
      if (passed() && !tookPart) {
        objections.add(new Reason(ReasonCode.NO_LEADER, Joining.OVER_ALREADY));
      } else if (keepStore && failed() && !interrupt.happened()) {
        injector.mend();
      }
    } finally {
      knocking.shutdownNow();
      close(injector);
    }
    crashes.news().forEach(this::cause);
    crashes.leftDown().forEach(this::cause);
    if (objections.isEmpty()) {
      crash().ifPresent(objections::add);
      objections.forEach(book::object);
    }
    neverBegun = injector::neverBegun;
    noteRecurrences(injector);
    exchange.tell();
    reporter.resources(meter.sample(supervisor.nodes()));
    gatherEvidence();
    if (failed()) {
      reporter.publish();
      hook.start();
    }
    exchange.during(hook.end(), () -> {}).ifPresent(reporter::warn);
    if (!failed() && BugPlanter.plants(plan)) {
      objections.addAll(unfoundBugs());
    }
    RunState state = state().orElse(null);
    if (state != null && !supervisor.nodes().isEmpty()) {
      UsageTable.lines(meter.byRole(), site.host() == null ? state.verifiedTransfers() : 0)
          .forEach(reporter::note);
    }
    return objections;
  }

  /** Lets a moment pass after the run has ended, in which the other hosts still hear this one. */
  void stayInTouch() {
    exchange.tick();
  }

  /** For a run that has ended. In a fleet it keeps the nodes up, and waits for the other hosts. */
  void linger() {
    if (site.host() != null) {
      exchange.linger(
          () ->
              !dues().inForce(node -> true).isEmpty()
                  || (passed() && !dues().unproven(clock()).isEmpty()),
          interrupt);
    }
    // Whoever is interrupted has not heard the other hosts out.
    if (site.host() == null || !interrupt.happened()) {
      if (passed()) {
        neverBegun.get().forEach(this::faultFailed);
      } else if (failed()) {
        hook.doubt().ifPresent(reporter::warn);
      }
    }
  }

  private FaultObligations dues() {
    return new FaultObligations(plan, deployment.folder().root(), book.known());
  }

  /** Ends the faults, which may take minutes, while the other hosts wait. */
  private void close(Injector injector) {
    injector.cutShort();
    exchange.during(
        CompletableFuture.runAsync(
            injector::close, task -> Threads.daemons("undo").newThread(task).start()),
        () -> {
          if (ended()) {
            exchange.beat();
          }
        });
  }

  private void holdLoad(boolean needed) {
    List<FaultRecords.Step> steps = book.known().steps();
    if (steps.contains(FaultRecords.Step.LOAD_RELEASED)) {
      return;
    }
    if (needed && signsOfLife.due()) {
      book.note(FaultRecords.of(FaultRecords.Step.LOAD_NEEDED));
      exchange.beat();
    } else if (!needed && steps.contains(FaultRecords.Step.LOAD_NEEDED)) {
      book.note(FaultRecords.of(FaultRecords.Step.LOAD_RELEASED));
    }
  }

  private void noteRecurrences(Injector injector) {
    boolean closing = state().filter(now -> now.phase() == RunState.Phase.CLOSING).isPresent();
    if (site.first() && (ended() || (closing && injector.idle()))) {
      book.note(FaultRecords.of(FaultRecords.Step.RECURRENCES_OVER));
    }
  }

  /** Whether the harness itself has ended the run. */
  boolean ended() {
    return state().map(RunState::ending).isPresent();
  }

  /** Whether the harness found nothing against a pass. */
  boolean passed() {
    return state().map(RunState::ending).map(RunState.Ending::verdict).orElse(null) == Verdict.PASS;
  }

  RunClock clock() {
    return known.map(now -> now.saved().facts().clock()).orElse(RunClock.ZERO);
  }

  boolean failed() {
    return !findings().isEmpty();
  }

  /** It writes only what has changed, or did not fit on the disk before. */
  void writeEvidence() {
    known.ifPresent(now -> evidence.write(now.state().findings(), now.saved()::evidence));
  }

  private Optional<RunState> state() {
    return known.map(Known::state);
  }

  private List<Finding> findings() {
    return state().map(RunState::findings).orElse(List.of());
  }

  private Optional<Saved> onDisk() {
    return Survivors.load(List.of(deployment.folder()));
  }

  private void faultFailed(String sentence) {
    cause(new Reason(ReasonCode.FAULT_FAILED, sentence));
  }

  private void cause(Reason reason) {
    book.object(reason);
    reporter.cause(reason);
  }

  private Optional<Reason> step(Injector injector, DiskHandIn hearing) {
    if (poll == null && exchange.isDue()) {
      poll = exchange.poll();
    }
    if (poll != null && poll.isDone()) {
      poll.join().ifPresent(polled -> take(polled, injector));
      poll = null;
      reporter.publish();
    }
    RunState state = state().orElse(null);
    if (state != null && faultClock.isSet() && !ended()) {
      injector.advance(faultClock.now(), state.leader(), state.phase() == RunState.Phase.LOAD);
      if (state.phase() == RunState.Phase.CLOSING && known.orElseThrow().saved().facts().clean()) {
        woken.addAll(injector.wakeWorkers());
      }

      if (injector.strikesWithin(IngredientRunner.WARNING)) {
        deployment.ingredients().hurry();
      }
      deployment.ingredients().seeRecovery(injector.waitedForRecovery());
      if (injector.applying()) {
        exchange.beat();
      }
      noteRecurrences(injector);
    }
    if (site.first()) {
      // From before load starts, or a short run could close before the auditors have heard.
      holdLoad(
          injector.needsLoad()
              && (state == null || state.phase().compareTo(RunState.Phase.LOAD) <= 0));
    }
    if (readings.due()) {
      reporter.resources(meter.sample(supervisor.nodes()));
    }
    if (interrupt.happened()) {
      return Optional.of(Interrupt.REASON);
    }
    if (ended() || !checks.due()) {
      return Optional.empty();
    }
    supervisor.refresh();
    Set<String> down = down(injector);
    reporter.nodesDown(down);
    known.ifPresent(now -> hearing.speakFor(down, now.saved().facts()));
    known.ifPresent(
        now ->
            deployment
                .ingredients()
                .tell(deployment.folder(), now.saved().facts(), observer::learn));
    if (!failed()) {
      observer.learn(Survivors.suspicions(List.of(deployment.folder())));
    }
    if (failed()) {
      writeEvidence();
      reporter.publish();
      hook.start();
    }
    crashes.news().forEach(this::cause);
    deployment.space().look();
    return crash()
        .or(() -> watchdog.exhausted(awake.nanoTime()))
        .or(() -> desertion.flatMap(Desertion::reason));
  }

  private Optional<Reason> crash() {
    return supervisor.crash().map(text -> new Reason(ReasonCode.INTERNAL_ERROR, text));
  }

  private void take(Known latest, Injector injector) {
    RunState polled = latest.state();
    watchdog.saw(polled, awake.nanoTime());
    if (polled.reachesStore()) {
      desertion.ifPresent(Desertion::led);
    }
    Runnable save =
        () -> {
          Survivors.keep(deployment.folder(), latest.saved());
          if (site.host() != null) {
            timeNote.keep();
          }
        };
    if (state().map(RunState::phase).orElse(null) != polled.phase()
        || !findings().equals(polled.findings())) {
      saving.join();
      save.run();
    } else if (saving.isDone() && saves.due()) {
      saving = CompletableFuture.runAsync(save);
    }
    boolean led = state().filter(last -> polled.elapsedMillis() > last.elapsedMillis()).isPresent();
    know(latest);
    exchange.hear(latest);
    tookPart |= polled.loadStartedAt() != null && polled.ending() == null;
    // A fault that only this host can end may be what keeps the store out of reach.
    boolean owesAnEnd = led && site.first() && !book.known().inForce().isEmpty();
    if (polled.loadStartedAt() != null
        && (faultClock.isSet() || polled.reachesStore() || owesAnEnd)) {
      boolean joins = !faultClock.isSet() && site.host() != null && !ended();
      long millis = polled.elapsedMillis();
      faultClock.hear(millis, latest.saved().facts().clock().deadMillis());
      injector.postpone(faultClock.missedMillis());
      Unsettled recent = latest.saved().facts().clock().recent();
      injector.committed(recent == null ? 0 : recent.effort().commits().lastBegun());
      if (joins) {
        injector.joinAt(millis - site.linger().toMillis(), millis);
      }
    }
    if (site.watchesClosely()) {
      planter.arm(polled.phase(), polled.loadMillis());
    }
  }

  private void know(Known latest) {
    known = Optional.of(latest);
    reporter.state(latest.state());
    List<Outage> outages = Outages.of(latest.saved().facts());
    reporter.outages(outages, Outages.wholeFrom(outages));
  }

  /** A fact may be on a disk though no poll brought it, if its node died or was cut off. */
  private void gatherEvidence() {
    saving.join();
    onDisk().ifPresent(kept -> know(observer.recall(kept)));
    observer
        .hear(() -> Survivors.testimony(List.of(deployment.folder()), plan.bank()))
        .ifPresent(this::know);
    known.ifPresent(last -> Survivors.keep(deployment.folder(), last.saved()));
    writeEvidence();
  }

  private List<Reason> unfoundBugs() throws IOException {
    if (!site.watchesClosely()) {
      return List.of(
          new Reason(
              ReasonCode.BUG_PLANTED,
              "A planted bug was not found. The first host, or `collect`, says if it struck."));
    }
    List<Strike> strikes = new ArrayList<>(planter.strikes());
    strikes.addAll(Strike.read(deployment.folder().planted()));
    return BugPlanter.unfound(plan, strikes);
  }

  private Set<String> down(Injector injector) {
    Set<String> down = new TreeSet<>(injector.down());
    meter.stopped().stream().filter(node -> !woken.contains(node)).forEach(down::add);
    for (NodeProcess process : supervisor.nodes()) {
      if (!process.alive()) {
        down.add(process.node().name());
      }
    }
    return down;
  }

  /** Says yes once a period, starting now. */
  private static final class Pace {
    private final long periodNanos;
    private long nextNanos = System.nanoTime();

    Pace(Duration period) {
      periodNanos = period.toNanos();
    }

    boolean due() {
      long now = System.nanoTime();
      boolean due = now - nextNanos >= 0;
      nextNanos = due ? now + periodNanos : nextNanos;
      return due;
    }
  }
}
