package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.cli.command.CleanCommand;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Readies the folder of a campaign that was stopped, or whose machine was, for the rest of it. */
final class Resumption {
  private Resumption() {}

  /**
   * What a campaign takes over from its earlier starts.
   *
   * @param unlisted those of the results that have no line in the folder yet
   * @param release those of Ledgerwatch that have run its seeds, this one among them
   */
  record Taken(List<RunResult> results, List<RunResult> unlisted, String release) {
    /** This makes the campaign unfinished, so it comes once nothing can refuse it any more. */
    void reopen(CampaignFolder out) throws IOException {
      out.reopen();
      for (RunResult failure : unlisted) {
        System.out.print(out.add(failure));
      }
    }
  }

  /**
   * Gives the results so far; none if the folder is new. A run that was under way counts if it had
   * found a violation. Otherwise its folder is removed, so that its seed runs again.
   *
   * @throws UsageException if the folder holds another campaign, or a fault may still be in force
   */
  static Taken take(CampaignFolder out, Charter asked, Plan plan) throws IOException {
    Path dir = out.held().name();
    if (!CampaignParts.anyIn(List.of(dir))) {
      return new Taken(List.of(), List.of(), asked.release());
    }
    Charter begun = Charter.read(dir);
    if (!begun.seeds().equals(asked.seeds())
        // Each release has its own way to work out an identity.
        || (begun.isLastOf(asked) && !begun.identity().equals(asked.identity()))
        || !begun.plan().equals(asked.plan())) {
      throw new UsageException(
          "--resume: the campaign in %s has another plan, --seeds, --part or --also"
              .formatted(dir));
    }
    List<RunResult> results =
        new ArrayList<>(Results.soFar(dir.resolve(CampaignFolder.RESULTS), RunResult.class));
    UnlistedRuns unlisted = UnlistedRuns.in(dir, asked.seeds(), results);
    for (long seed : unlisted.seeds()) {
      Path run = dir.resolve("seed-" + seed);
      if (Files.exists(new RunFolder(run).plan()) && clean(plan, run) != 0) {
        throw new UsageException(
            "--resume: a fault of %s may still be in force, so no run starts".formatted(run));
      }
    }
    List<RunResult> failures = unlisted.failures();
    for (RunResult failure : failures) {
      var unused = new RunProcess(out.held(), failure.name(), plan).settle();
      results.add(failure);
    }
    for (long seed : UnlistedRuns.in(dir, asked.seeds(), results).seeds()) {
      new RunProcess(out.held(), "seed-" + seed, plan).deleteIfClear();
    }
    if (begun.isLastOf(asked)) {
      return new Taken(results, failures, begun.release());
    }
    System.err.printf(
        "--resume: the results so far are of %s, and the others will be of %s.%n",
        begun.release(), asked.release());
    return new Taken(results, failures, begun.release() + " and " + asked.release());
  }

  /** A cluster whose members have just been restarted takes a while to answer. */
  private static int clean(Plan plan, Path run) throws IOException {
    long deadline = System.nanoTime() + plan.pass().maxPause().toNanos();
    while (true) {
      try {
        return CleanCommand.after(plan, run, System.err::println);
      } catch (UsageException | StoreException refusal) {
        boolean isTheStores = refusal instanceof StoreException || refusal.getCause() != null;
        if (!isTheStores || System.nanoTime() - deadline >= 0) {
          throw refusal;
        }
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      }
    }
  }
}
