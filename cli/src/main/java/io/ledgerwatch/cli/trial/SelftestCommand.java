package io.ledgerwatch.cli.trial;

import io.ledgerwatch.cli.command.PlanArguments;
import io.ledgerwatch.cli.hunt.HeldFolder;
import io.ledgerwatch.cli.hunt.Jobs;
import io.ledgerwatch.cli.hunt.OutFolder;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Words;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Plants each bug in turn, and prints how well each was caught. */
@Command(
    name = "selftest",
    header = "Plants each bug in turn, and prints how well it was caught.",
    description = {
      "Plants each bug of the reference store in turn, adds a clean run and the controls, and"
          + " prints whether each was caught, at the exact commit, and how soon.",
      "Exits 0 only if every row holds."
    })
public final class SelftestCommand implements Callable<Integer> {

  @Mixin private PlanArguments plan = new PlanArguments();
  @Mixin private OutFolder out = new OutFolder();

  @Option(
      names = "--bug",
      paramLabel = "NAME",
      description = "Runs only these bugs or controls, and the clean run.")
  private List<String> bugs = new ArrayList<>();

  @Option(
      names = "--mode",
      paramLabel = "NAME",
      split = ",",
      description =
          "Runs the store in these modes together, or in `all`. `bugs --modes` lists them.")
  private List<String> modes = new ArrayList<>();

  @Option(
      names = "--copy",
      paramLabel = "NAME",
      description = "Strikes this copy, where a bug can.")
  private @Nullable String copy;

  @Option(names = "--count", paramLabel = "N", description = "Strikes of each bug. Default: 1.")
  private int count = 1;

  @Mixin private Jobs jobs = new Jobs();

  @Override
  public Integer call() throws Exception {
    List<String> asked =
        modes.equals(List.of("all")) ? List.copyOf(Subject.ADAPTER.modes().keySet()) : modes;
    Selftest selftest = new Selftest(Subject.in(plan.file(), asked), copy, count);
    List<String> copies = selftest.trial(Selftest.CLEAN).copies();
    if (copy != null && !copies.contains(copy)) {
      throw new UsageException("--copy " + copy + ": expected one of " + copies);
    }
    Stream<String> rows =
        bugs.isEmpty()
            ? selftest.rows().stream()
            : Stream.concat(Stream.of(Selftest.CLEAN), bugs.stream());
    List<Trial> trials = rows.distinct().map(selftest::trial).toList();
    int atOnce = jobs.of(trials.get(0).plan());
    Path parent = out.create();
    System.err.printf("%d runs, %d at a time, in %s%n", trials.size(), atOnce, parent);
    System.out.println(SelftestTable.HEADING);
    List<Score> scores =
        Bench.run(
            trials,
            HeldFolder.of(parent),
            atOnce,
            (trial, score) -> System.out.println(SelftestTable.row(score, copies)));

    List<Score> wrong = scores.stream().filter(score -> !Selftest.holds(score)).toList();
    System.out.println();
    for (Score score : wrong) {
      String why = score.notes().isEmpty() ? "it must not pass" : String.join("; ", score.notes());
      System.out.println(Words.printable(parent.resolve(score.name()) + ": " + why));
    }
    System.out.printf("%d of %d rows hold%n", scores.size() - wrong.size(), scores.size());
    return wrong.isEmpty() ? 0 : 1;
  }
}
