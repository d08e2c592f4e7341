package io.ledgerwatch.cli.trial;

import io.ledgerwatch.cli.hunt.Hunt;
import io.ledgerwatch.cli.hunt.Jobs;
import io.ledgerwatch.cli.hunt.OutFolder;
import io.ledgerwatch.cli.hunt.Results;
import io.ledgerwatch.cli.hunt.RunProcess;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.ReportJson;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Many seeded runs under drawn faults: on a plan's store, or judged against what was planted. */
@Command(
    name = "campaign",
    header = "Runs many seeds under drawn faults.",
    description = {
      "With a PLAN: runs its store once for each seed, and leaves results.jsonl and index.html. Exits 1 if any run fails, else 3 if any is inconclusive, else 0.",
      "With none: tests Ledgerwatch itself, on the reference store with random sizes and a bug in every other run. Exits 0 if no verdict is wrong and 99%% of the runs whose faults all end are conclusive."
    })
public final class CampaignCommand implements Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");
  private static final int MAX_SEEDS = 10_000;

  @Mixin private OutFolder out = new OutFolder();

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "The first and last seed, or one seed. Default: ${DEFAULT-VALUE}.")
  private String seeds = "1..200";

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
    if (hunt.hasPlan()) {
      return hunt.run(seeds(), jobs, out, keep);
    }
    List<Trial> trials = seeds().mapToObj(Draw::trial).toList();
    int atOnce = jobs.count();
    Path parent = out.create();
    System.err.printf("%d runs, %d at a time, in %s%n", trials.size(), atOnce, parent);
    return summarize(
        Bench.run(trials, parent, atOnce, (trial, score) -> record(parent, trial, score)),
        System.err);
  }

  private void record(Path parent, Trial trial, Score score) throws IOException {
    String line = ReportJson.MAPPER.writeValueAsString(score) + "\n";
    Files.writeString(
        parent.resolve("results.jsonl"),
        line,
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    System.out.print(line);
    if (!keep && score.judgement() == Grade.RIGHT) {
      new RunProcess(parent, trial.name(), trial.plan()).delete();
    }
  }

  private LongStream seeds() {
    Matcher range = RANGE.matcher(seeds);
    if (range.matches()) {
      long first = Long.parseLong(range.group(1));
      long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
      if (first <= last && last - first < MAX_SEEDS) {
        return LongStream.rangeClosed(first, last);
      }
    }
    throw new UsageException(
        "--seeds "
            + seeds
            + ": expected a range such as 1..200, of at most "
            + MAX_SEEDS
            + " seeds");
  }

  private static int summarize(List<Score> scores, PrintStream to) {
    CampaignSummary summary = new CampaignSummary(scores);
    summary.lines().forEach(to::println);
    return summary.holds() ? 0 : 1;
  }
}
