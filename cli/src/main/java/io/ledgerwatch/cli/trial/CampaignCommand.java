package io.ledgerwatch.cli.trial;

import io.ledgerwatch.cli.hunt.CampaignFolder;
import io.ledgerwatch.cli.hunt.Charter;
import io.ledgerwatch.cli.hunt.HeldFolder;
import io.ledgerwatch.cli.hunt.Hunt;
import io.ledgerwatch.cli.hunt.Jobs;
import io.ledgerwatch.cli.hunt.OutFolder;
import io.ledgerwatch.cli.hunt.Results;
import io.ledgerwatch.cli.hunt.RunProcess;
import io.ledgerwatch.cli.hunt.Seeds;
import io.ledgerwatch.cli.plan.UsageException;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Many seeded runs under drawn faults: on a plan's store, or judged against what was planted. */
@Command(
    name = "campaign",
    header = "Runs many seeds under drawn faults.",
    description = {
      "With a PLAN: runs its store once for each seed, and leaves results.jsonl, index.html and junit.xml. Exits 1 if any run fails, else 3 if any is inconclusive or a store that elects held no election, else 4 if any missed an objective, else 0.",
      "With none: tests Ledgerwatch itself, on the reference store with random sizes and a bug in every other run. Exits 0 if no verdict is wrong and 99%% of the runs whose faults all end are conclusive."
    })
public final class CampaignCommand implements Callable<Integer> {
  @Mixin private OutFolder out = new OutFolder();

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "The first and last seed, or one seed. Default: ${DEFAULT-VALUE}.")
  private String seeds = "1..200";

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Runs every Nth seed, from the Ith on. `collect` merges the parts.")
  private String part = "1/1";

  @Mixin private Jobs jobs = new Jobs();

  @Mixin private Hunt hunt = new Hunt();

  @Option(names = "--keep", description = "Keeps the folders of the runs that came out right, too.")
  private boolean keep;

  @Option(
      names = "--summarize",
      paramLabel = "FILE",
      arity = "1..*",
      description = "Runs nothing, and prints the summary of the JSON lines in these files.")
  private List<Path> results = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    if (!results.isEmpty()) {
      return summarize(
          results.stream().flatMap(file -> Results.read(file, Score.class).stream()).toList(),
          System.out);
    }
    Seeds own = Seeds.of(seeds, part);
    if (hunt.hasPlan()) {
      return hunt.run(own, jobs, out, keep);
    }
    if (hunt.resumes()) {
      throw new UsageException("--resume needs the campaign's PLAN");
    }
    List<Trial> trials = own.stream().mapToObj(Draw::trial).toList();
    int atOnce = jobs.count();
    CampaignFolder folder = new CampaignFolder(HeldFolder.of(out.create()));
    Charter charter = Charter.ofTrials(own);
    folder.show(charter, List.of(), List.of());
    System.err.printf(
        "%d runs, %d at a time, in %s%n", trials.size(), atOnce, folder.held().name());
    List<Score> scores =
        Bench.run(trials, folder.held(), atOnce, (trial, score) -> record(folder, trial, score));
    folder.show(
        charter.at(Charter.Stage.FINISHED), new CampaignSummary(scores).results(), List.of());
    return summarize(scores, System.err);
  }

  private void record(CampaignFolder folder, Trial trial, Score score) throws IOException {
    System.out.print(folder.add(score));
    if (!keep && score.judgement() == Grade.RIGHT) {
      new RunProcess(folder.held(), trial.name(), trial.plan()).delete();
    }
  }

  private static int summarize(List<Score> scores, PrintStream to) {
    CampaignSummary summary = new CampaignSummary(scores);
    summary.lines().forEach(to::println);
    return summary.holds() ? 0 : 1;
  }
}
