package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.launch.SavedRun;
import io.ledgerwatch.cli.plan.ExitStatus;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.cli.process.WarmJvms;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Words;
import io.ledgerwatch.report.view.CampaignChanges;
import io.ledgerwatch.report.view.CampaignPage;
import io.ledgerwatch.report.view.CampaignProgress;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a plan's store once for each seed, under drawn faults and ingredients, and keeps one page
 * about it all.
 */
public final class Campaign {
  /**
   * How a campaign goes.
   *
   * @param limit no run starts after this time
   * @param earlier the folder of a campaign to compare with
   */
  public record Settings(
      Headroom jobs,
      Optional<Duration> limit,
      boolean untilFailure,
      boolean keep,
      Optional<Path> earlier) {}

  private static final Duration BETWEEN_PAGES = Duration.ofSeconds(5);
  private static final Duration BETWEEN_LINES = Duration.ofSeconds(30);

  private final Plan base;
  private final FaultDraw draw;
  private final IngredientDraw ingredients;
  private final Settings settings;
  private final Electorate electorate;
  private final List<RunResult> results = new ArrayList<>();
  private final List<String> lacks = new ArrayList<>();
  private final CampaignChanges since;
  private final Set<RunProcess> running = new LinkedHashSet<>();
  private Charter charter;
  private CampaignClock clock;
  private volatile boolean ended;

  /** It outranks whatever goes wrong later, such as a disk that the failed runs have filled. */
  private volatile boolean failed;

  public Campaign(PlanFile file, Seeds seeds, Set<String> also, Settings settings) {
    base = file.plan();
    if (base.fleet() != null) {
      throw new UsageException(
          "campaign runs on this machine alone; take [fleet] out of the plan, and share the seeds with --part");
    }
    if (!Moves.ON_REQUEST.containsAll(also)) {
      throw new UsageException(
          "--also: expected some of " + new TreeSet<>(Moves.ON_REQUEST) + ", not " + also);
    }

    this.settings = settings;
    ingredients = new IngredientDraw(file);
    charter = Charter.of(seeds, base, also, ingredients.names());
    draw = new FaultDraw(base, also);
    electorate = Electorate.of(base.store());
    since = settings.earlier.map(this::changesSince).orElse(CampaignChanges.NONE);
    clock = clockAfter(Duration.ZERO);
  }

  private CampaignChanges changesSince(Path dir) {
    String plan = CampaignParts.anyIn(List.of(dir)) ? Charter.read(dir).plan() : "";
    return CampaignChanges.since(
        CampaignParts.anyIn(List.of(dir))
            ? Results.soFar(dir.resolve(CampaignFolder.RESULTS), RunResult.class)
            : Results.ofCampaign(dir.resolve(CampaignFolder.RESULTS)),
        PlanFile.tree(plan.isEmpty() ? charter.plan() : plan),
        PlanFile.tree(charter.plan()));
  }

  private CampaignClock clockAfter(Duration before) {
    return new CampaignClock(System::nanoTime, before, settings.limit, settings.jobs::allowed);
  }

  /** Takes over the results that the folder has from an earlier start of this same campaign. */
  void resume(Resumption.Taken taken) {
    results.addAll(taken.results());
    charter = charter.by(taken.release());
    failed = results.stream().anyMatch(result -> result.verdict() == Verdict.FAIL);
    results.forEach(result -> electorate.learn(result.elections(), List.of(), List.of()));
    results.forEach(ingredients::learn);
    clock =
        clockAfter(
            Duration.ofMillis(results.stream().mapToLong(RunResult::atMillis).max().orElse(0)));
  }

  /** Gives the exit status. */
  public int run(CampaignFolder out) throws IOException, InterruptedException, ExecutionException {
    Stream.concat(draw.leftOut().stream(), ingredients.leftOut().stream())
        .forEach(why -> System.err.println("not drawn: " + why));
    Set<Long> done = results.stream().map(RunResult::seed).collect(Collectors.toSet());
    PrimitiveIterator.OfLong unused =
        charter.seeds().stream().filter(seed -> !done.contains(seed)).iterator();
    Callable<@Nullable Void> job =
        () -> {
          while (runNext(unused, out)) {}
          return null;
        };
    ExecutorService pool = Executors.newFixedThreadPool(settings.jobs.most());
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!pool.isShutdown()) {
                    interrupted(out);
                  }
                }));
    try {
      show(out, Charter.Stage.UNFINISHED);
      List<Future<@Nullable Void>> jobs =
          Stream.generate(() -> pool.submit(job)).limit(settings.jobs.most()).toList();
      follow(jobs, out);
      for (Future<@Nullable Void> each : jobs) {
        each.get();
      }
      Charter.Stage early = lacks.isEmpty() ? Charter.Stage.STOPPED : Charter.Stage.UNFINISHED;
      CampaignPage page = show(out, unused.hasNext() ? early : Charter.Stage.FINISHED);
      out.tell(page);
      return failed ? 1 : page.exitStatus();
    } catch (ExecutionException | IOException e) {
      if (!out.held().isInPlace()) {
        System.err.printf(
            "stopped: the folder %s was moved or deleted. In a moved one, --resume goes on.%n",
            out.held().name());
        return failed ? 1 : ExitStatus.INCONCLUSIVE;
      }
      if (!failed) {
        throw e;
      }
      System.err.println("The campaign could not go on after a run had failed: " + e.getMessage());
      return 1;
    } finally {
      pool.shutdownNow();
    }
  }

  /** Shows the progress until the jobs have ended. */
  private void follow(List<Future<@Nullable Void>> jobs, CampaignFolder out) {
    BooleanSupplier over = () -> jobs.stream().allMatch(Future::isDone);
    for (long pages = 0; !Shell.await(over, System.nanoTime() + BETWEEN_PAGES.toNanos()); pages++) {
      synchronized (this) {
        try {
          out.showProgress(page(out, charterAt(Charter.Stage.UNFINISHED)));
        } catch (IOException e) {
          System.err.println("The page is not up to date: " + e.getMessage());
        }
        if (pages % BETWEEN_LINES.dividedBy(BETWEEN_PAGES) == 0) {
          System.err.println(Words.printable(progress().line()));
        }
      }
    }
    ended = true;
  }

  private synchronized CampaignProgress progress() {
    long seeds = charter.seeds().stream().count();
    Instant now = Instant.now();
    return new CampaignProgress(
        now,
        seeds,
        results.size(),
        results.stream().filter(one -> one.verdict() == Verdict.FAIL).map(RunResult::name).toList(),
        running.stream()
            .map(run -> CampaignProgress.Running.of(run.name(), run.reportSoFar()))
            .toList(),
        clock.left(seeds - results.size()).map(now::plus).orElse(null));
  }

  /** A signal ends the runs that are under way. What they have found by then still counts. */
  private void interrupted(CampaignFolder out) {
    WarmJvms.OF_PROCESS.dismissAll();
    ProcessHandle.current().children().forEach(run -> run.onExit().join());
    synchronized (this) {
      ended = true;
      try {
        for (RunProcess run : running) {
          failed |= run.settle().hasAFinding();
        }
        for (RunResult result : UnlistedRuns.in(out.dir(), charter.seeds(), results).failures()) {
          record(result, false, out);
        }
        show(out, Charter.Stage.UNFINISHED);
        System.err.println(
            "stopped: %s. The same command with --resume goes on."
                .formatted(progress().headline()));
      } catch (IOException e) {
        System.err.println("The results cannot be written: " + e.getMessage());
      }
      Runtime.getRuntime().halt(failed ? 1 : ExitStatus.INCONCLUSIVE);
    }
  }

  /** Waits until the machine has room for another run. False if there is none to run. */
  private boolean runNext(PrimitiveIterator.OfLong seeds, CampaignFolder out)
      throws IOException, InterruptedException {
    Headroom.Start start = settings.jobs.enter();
    try {
      OptionalLong seed = next(seeds);
      if (seed.isPresent()) {
        runSeed(seed.getAsLong(), out);
        settings.jobs.ran(start);
      }
      return seed.isPresent();
    } finally {
      settings.jobs.leave();
    }
  }

  private synchronized OptionalLong next(PrimitiveIterator.OfLong seeds) {
    boolean over =
        (settings.untilFailure && failed)
            || !lacks.isEmpty()
            || (!results.isEmpty() && clock.isOver());
    return over || !seeds.hasNext() ? OptionalLong.empty() : OptionalLong.of(seeds.nextLong());
  }

  private Plan planOf(long seed) {
    Plan drawn = ingredients.plan(seed);
    if (ingredients.isCalm(seed)) {
      return draw.calm(drawn, seed);
    }
    return ingredients.choosesCluster(drawn)
        ? draw.on(drawn).plan(seed, Electorate.of(drawn.store()).known())
        : draw.plan(drawn, seed, electorate.known());
  }

  private void runSeed(long seed, CampaignFolder out) throws IOException, InterruptedException {
    RunProcess run = new RunProcess(out.held(), "seed-" + seed, planOf(seed));
    Duration startedAfter = clock.elapsed();
    synchronized (this) {
      running.add(run);
    }
    int status = run.execute();
    clock.ran(startedAfter);
    long millis = clock.elapsed().toMillis();
    SavedRun saved = run.settle();
    Optional<Report> report = saved.report();
    if (!saved.hasAFinding()) {
      // A run stops when its folder is moved. That is no result, so --resume runs the seed again.
      out.held().requireInPlace();
    }
    // A JVM that cannot start exits 1 too, but makes no folder.
    boolean violated = status == 1 && run.hasFolder();
    RunResult result =
        saved.hasAFinding()
            ? UnlistedRuns.failed(run.name(), seed, saved, electorate.mayElect(), millis)
            : report
                .filter(
                    one ->
                        one.exitStatus() == status
                            || (one.verdict() == Verdict.INCONCLUSIVE && !violated))
                .map(one -> RunResult.of(run.name(), seed, one, electorate.mayElect(), millis))
                .orElseGet(
                    () ->
                        RunResult.bare(
                            run.name(),
                            violated ? Verdict.FAIL : Verdict.INCONCLUSIVE,
                            seed,
                            violated ? "violation" : null,
                            run.endingWithNoReport(status),
                            millis));
    if (result.verdict() == Verdict.FAIL) {
      failed = true;
    }
    ingredients.learn(result);
    report.ifPresent(
        one -> electorate.learn(result.elections(), one.faults(), one.story().leaders()));
    if (result.exitStatus() == 0 && !settings.keep) {
      run.deleteIfClear();
    }
    record(result, report.filter(this::leavesClusterUnwell).isPresent(), out);
  }

  /**
   * A throwaway cluster is new for each run. So one counts only if it is unwell from its start, and
   * no seed has shown that the plan can run, since the cause may be what this seed has drawn.
   */
  private synchronized boolean leavesClusterUnwell(Report report) {
    return report.reasons().stream().anyMatch(reason -> reason.code() == ReasonCode.NOT_READY)
        && (!base.store().endpoints().isEmpty()
            || (report.faults().isEmpty()
                && results.stream().allMatch(one -> one.verdict() == Verdict.INCONCLUSIVE)));
  }

  private synchronized void record(RunResult result, boolean unwell, CampaignFolder out)
      throws IOException {
    results.add(result);
    running.removeIf(run -> run.name().equals(result.name()));
    if (unwell) {
      lacks.add(
          "The campaign ended at %s, as the cluster stayed unwell. %s"
              .formatted(result.name(), result.text()));
    }
    System.out.print(out.add(result));
    show(out, Charter.Stage.UNFINISHED);
  }

  private CampaignPage show(CampaignFolder out, Charter.Stage stage) throws IOException {
    Charter now = charterAt(stage);
    return out.show(now, page(out, now));
  }

  private CampaignPage page(CampaignFolder out, Charter now) {
    return out.page(now, results, since, lacks, ended ? null : progress());
  }

  private Charter charterAt(Charter.Stage stage) {
    List<String> leftOut =
        Stream.of(
                draw.leftOut().stream(),
                electorate.leftOut().stream(),
                ingredients.leftOut().stream())
            .flatMap(each -> each)
            .toList();
    return charter.with(charter.seeds(), leftOut, electorate.elects(), stage);
  }
}
