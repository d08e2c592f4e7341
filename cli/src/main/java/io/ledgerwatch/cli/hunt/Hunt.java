package io.ledgerwatch.cli.hunt;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ledgerwatch.cli.command.PlanArguments;
import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Units;
import io.ledgerwatch.cli.plan.UsageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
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
  private @Nullable String time;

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

  @Option(
      names = "--resume",
      description =
          "With a PLAN: if --out holds this campaign, runs the seeds that have no result yet.")
  private boolean resume;

  public boolean resumes() {
    return resume;
  }

  public boolean hasPlan() {
    return plan.given();
  }

  /** Runs the campaign, and gives its exit status. */
  @SuppressWarnings("try") // The lock is only held.
  public int run(Seeds seeds, Jobs jobs, OutFolder out, boolean keep)
      throws IOException, InterruptedException, ExecutionException {
    PlanFile file = plan.file();
    Plan base = file.plan();
    Preflight.check(base);
    Campaign.Settings settings =
        new Campaign.Settings(
            jobs.headroom(base),
            Optional.ofNullable(time).map(text -> Units.time("--time", text)),
            untilFailure,
            keep,
            Optional.ofNullable(earlier));
    Optional<Path> begun = resume ? out.begun() : Optional.empty();
    if (begun.isEmpty()) {
      // A campaign that is refused leaves no folder.
      Campaign campaign = new Campaign(file, seeds, also, settings);
      CampaignFolder folder = new CampaignFolder(HeldFolder.of(out.create()));
      try (FileChannel ignored = lock(folder)) {
        return campaign.run(folder);
      }
    }
    CampaignFolder folder = new CampaignFolder(HeldFolder.of(begun.get()));
    try (FileChannel ignored = lock(folder)) {
      // This comes first, since a campaign asks the store, which the old faults may keep down.
      Resumption.Taken taken =
          Resumption.take(folder, Charter.of(seeds, base, also, List.of()), base);
      Campaign campaign = new Campaign(file, seeds, also, settings);
      taken.reopen(folder);
      campaign.resume(taken);
      return campaign.run(folder);
    }
  }

  private static FileChannel lock(CampaignFolder folder) throws IOException {
    FileChannel lock = FileChannel.open(folder.dir().resolve(OutFolder.LOCK), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new UsageException("a campaign is under way in " + folder.held().name());
    }
    return lock;
  }
}
