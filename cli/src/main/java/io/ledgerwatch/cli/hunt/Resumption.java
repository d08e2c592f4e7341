package io.ledgerwatch.cli.hunt;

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

/** Readies the folder of a campaign that was stopped, or whose machine was, for the rest of it. */
final class Resumption {
  private Resumption() {}

  /**
   * Gives the results so far; none if the folder is new. A run that was under way counts if it had
   * found a violation. Otherwise its folder is removed, so that its seed runs again.
   *
   * @throws UsageException if the folder holds another campaign, or a fault may still be in force
   */
  static List<RunResult> results(CampaignFolder out, Charter asked, Plan plan) throws IOException {
    Path dir = out.held().name();
    if (!CampaignParts.anyIn(List.of(dir))) {
      return List.of();
    }
    Charter begun = Charter.read(dir);
    if (!begun.seeds().equals(asked.seeds())
        || !begun.identity().equals(asked.identity())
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
      if (Files.exists(new RunFolder(run).plan())
          && CleanCommand.after(plan, run, System.err::println) != 0) {
        throw new UsageException(
            "--resume: a fault of %s may still be in force, so no run starts".formatted(run));
      }
    }
    out.reopen();
    for (RunResult failure : unlisted.failures()) {
      var unused = new RunProcess(out.held(), failure.name(), plan).settle();
      System.out.print(out.add(failure));
      results.add(failure);
    }
    for (long seed : UnlistedRuns.in(dir, asked.seeds(), results).seeds()) {
      new RunProcess(out.held(), "seed-" + seed, plan).deleteIfClear();
    }
    return results;
  }
}
