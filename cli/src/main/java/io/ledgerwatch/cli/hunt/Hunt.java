package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.command.PlanArguments;
import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Units;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The arguments of a campaign on a plan's store. */
public final class Hunt {
  @Mixin private PlanArguments plan = new PlanArguments();

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description = "With a PLAN: starts no run after this long, such as 8h.")
  private String time = "30d";

  @Option(
      names = "--until-failure",
      description = "With a PLAN: starts no run once one has failed.")
  private boolean untilFailure;

  @Option(
      names = "--also",
      paramLabel = "ACTION",
      split = ",",
      description = "With a PLAN: draws these too: wipe, restore, corrupt, clock.")
  private Set<String> also = new HashSet<>();

  @Option(
      names = "--compare",
      paramLabel = "DIR",
      description = "With a PLAN: says on the page what changed since this campaign.")
  private @Nullable Path earlier;

  public boolean hasPlan() {
    return plan.given();
  }

  /** Runs the campaign, and gives its exit status. */
  public int run(Seeds seeds, Jobs jobs, OutFolder out, boolean keep)
      throws IOException, InterruptedException, ExecutionException {
    PlanFile file = plan.file();
    Plan base = file.plan();
    Preflight.check(base);
    List<RunResult> before =
        earlier == null ? List.of() : Results.ofCampaign(earlier.resolve("results.jsonl"));
    Campaign campaign =
        new Campaign(
            file,
            seeds,
            also,
            new Campaign.Settings(
                jobs.of(base), Units.time("--time", time), untilFailure, keep, before));
    return campaign.run(new CampaignFolder(out.create()));
  }
}
