package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.launch.SavedRun;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Units;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Cuts a failing run down. */
@Command(
    name = "shrink",
    header = "Looks for the smallest plan that still fails in the same way.",
    description =
        "Tries fewer faults, ingredients, seconds and accounts, and leaves the result as DIR/plan.toml.",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:the failure was reproduced",
      "2:RUN is no failed run, or its plan is refused",
      "3:it was not reproduced"
    })
public final class ShrinkCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RUN", description = "The folder of a run that failed.")
  private Path run = Path.of("");

  @Mixin private OutFolder out = new OutFolder();
  @Mixin private Jobs jobs = new Jobs();

  @Option(
      names = "--tries",
      paramLabel = "N",
      description = "Runs of each plan before it is given up. Default: ${DEFAULT-VALUE}.")
  private int tries = 2;

  @Option(
      names = "--repeats",
      paramLabel = "N",
      description = "Runs of the result, to say how often it fails. Default: ${DEFAULT-VALUE}.")
  private int repeats = 5;

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description = "Starts no further try after this long. Default: ${DEFAULT-VALUE}.")
  private String time = "30m";

  @Override
  public Integer call() throws Exception {
    if (Math.min(tries, repeats) < 1 || Math.max(tries, repeats) > 100) {
      throw new UsageException("--tries and --repeats: expected 1 to 100");
    }
    Duration limit = Units.time("--time", time);
    Report report = report();
    Violation violation = report.violations().get(0);
    Plan whole =
        PlanFile.read(new RunFolder(run).state().resolve("plan.toml")).plan().onOneMachine();
    Preflight.check(whole);
    Duration seenAt =
        Duration.between(
            Objects.requireNonNullElse(report.loadStartedAt(), violation.reportedAt()),
            violation.reportedAt());
    int atOnce = jobs.of(whole);
    Path dir = out.create();
    ExecutorService pool = Executors.newFixedThreadPool(atOnce);
    HeldFolder held = HeldFolder.of(dir);
    Tries runs = new Tries(whole, report, held);
    try {
      Shrink shrink = new Shrink(runs.symptom(), runs, pool, atOnce, tries, limit);
      Plan smallest =
          shrink
              .smallest(Smaller.until(whole, seenAt, report.faults()), Smaller.whole(whole))
              .orElse(null);
      if (smallest == null) {
        System.out.println(
            shrink.isOutOfTime()
                ? "NOT REPRODUCED: no try gave %s within %s; allow more with --time"
                    .formatted(violation.kind(), time)
                : "NOT REPRODUCED: the run's own plan did not give %s again; try more with --tries"
                    .formatted(violation.kind()));
        return 3;
      }
      Path file = dir.resolve("plan.toml");
      Path way = held.way().resolve(file.getFileName());
      RunFolder.replace(way, smallest.toToml());
      String rate =
          "It gave %s in %d of %d further runs."
              .formatted(violation.kind(), shrink.failures(smallest, repeats), repeats);
      RunFolder.replace(way, "# " + rate + "\n" + smallest.toToml());
      System.out.printf("REPRODUCED by %s: %s. %s%n", file, Shrink.size(smallest), rate);
      runs.keepOnly(smallest)
          .ifPresent(
              one -> System.out.println("One such run is " + one.folder().resolve("report.html")));
      return 0;
    } finally {
      pool.shutdownNow();
      runs.others().forEach(line -> System.out.println(Words.printable(line)));
    }
  }

  private Report report() {
    try {
      Report report = SavedRun.reportOf(run);
      if (report.violations().isEmpty()) {
        throw new UsageException(run + " found no violation, so there is nothing to shrink");
      }
      return report;
    } catch (IOException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
  }
}
