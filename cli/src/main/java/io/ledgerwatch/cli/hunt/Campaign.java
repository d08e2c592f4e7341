package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.store.Adapters;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.view.CampaignPage;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs a plan's store once for each seed, under drawn faults, and keeps one page about it all. */
public final class Campaign {
  /**
   * How a campaign goes.
   *
   * @param limit no run starts after this time
   * @param earlier the results of a campaign to compare with
   */
  public record Settings(
      int jobs, Duration limit, boolean untilFailure, boolean keep, List<RunResult> earlier) {}

  private final Plan base;
  private final FaultDraw draw;
  private final Settings settings;
  private final List<RunResult> results = new ArrayList<>();
  private final long startedAt = System.nanoTime();

  /** It outranks whatever goes wrong later, such as a disk that the failed runs have filled. */
  private volatile boolean failed;

  /** What the adapter says, or else what the first long hold has shown. */
  private volatile Optional<Electing> electing;

  public Campaign(Plan base, Set<String> also, Settings settings) {
    if (base.fleet() != null) {
      throw new UsageException("campaign runs on this machine alone; take [fleet] out of the plan");
    }
    if (!Moves.ON_REQUEST.containsAll(also)) {
      throw new UsageException(
          "--also: expected some of " + new TreeSet<>(Moves.ON_REQUEST) + ", not " + also);
    }
    this.base = base;
    this.draw = new FaultDraw(base, also);
    this.settings = settings;
    electing =
        Adapters.asking("store", () -> Adapters.of(base.store()).electing(base.store().settings()));
  }

  /** Gives the exit status: 1 if any run fails, else 3 if any is inconclusive, else 0. */
  public int run(LongStream seeds, Path out) throws InterruptedException, ExecutionException {
    draw.leftOut().forEach(why -> System.err.println("not drawn: " + why));
    PrimitiveIterator.OfLong unused = seeds.iterator();
    Callable<@Nullable Void> job =
        () -> {
          for (OptionalLong seed = next(unused); seed.isPresent(); seed = next(unused)) {
            runSeed(seed.getAsLong(), out);
          }
          return null;
        };
    ExecutorService pool = Executors.newFixedThreadPool(settings.jobs);
    try {
      for (Future<@Nullable Void> done : pool.invokeAll(Collections.nCopies(settings.jobs, job))) {
        done.get();
      }
    } catch (ExecutionException e) {
      if (!failed) {
        throw e;
      }
      System.err.println("The campaign could not go on after a run had failed: " + e.getCause());
    } finally {
      pool.shutdownNow();
    }
    System.err.println(page().headline() + ". See " + out.resolve("index.html"));
    return failed ? 1 : has(Verdict.INCONCLUSIVE) ? 3 : 0;
  }

  private synchronized OptionalLong next(PrimitiveIterator.OfLong seeds) {
    boolean over =
        (settings.untilFailure && failed)
            || (!results.isEmpty() && System.nanoTime() - startedAt > settings.limit.toNanos());
    return over || !seeds.hasNext() ? OptionalLong.empty() : OptionalLong.of(seeds.nextLong());
  }

  private void runSeed(long seed, Path out) throws IOException, InterruptedException {
    RunProcess run = new RunProcess(out, "seed-" + seed, draw.plan(seed, electing));
    int status = run.execute();
    long millis = Duration.ofNanos(System.nanoTime() - startedAt).toMillis();
    RunResult result =
        run.report()
            .map(
                report ->
                    RunResult.of(
                        run.name(),
                        seed,
                        report,
                        electing.map(Electing::elects).orElse(true),
                        millis))
            .orElseGet(
                () ->
                    RunResult.broken(
                        run.name(),
                        seed,
                        "It ended with status %d and no report; see %s."
                            .formatted(status, run.log().getFileName()),
                        millis));
    // A JVM that cannot start exits 1 too, but makes no folder.
    if (result.verdict() == Verdict.FAIL || (status == 1 && Files.exists(run.folder()))) {
      failed = true;
    }
    if (result.verdict() == Verdict.PASS && !settings.keep) {
      run.delete();
    }
    record(result, out);
  }

  private synchronized void record(RunResult result, Path out) throws IOException {
    results.add(result);
    String line = ReportJson.MAPPER.writeValueAsString(result) + "\n";
    Files.writeString(
        out.resolve("results.jsonl"), line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    System.out.print(line);
    RunFolder.replace(out.resolve("index.html"), page().html());
  }

  private CampaignPage page() {
    return new CampaignPage(
        base.store().kind(),
        List.copyOf(results),
        settings.earlier,
        draw.leftOut(),
        settings.keep,
        base.toToml());
  }

  private boolean has(Verdict verdict) {
    return results.stream().anyMatch(result -> result.verdict() == verdict);
  }
}
