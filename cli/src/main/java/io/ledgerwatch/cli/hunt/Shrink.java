package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.plan.ExitStatus;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks for the smallest plan that still fails in the same way as a run did. */
final class Shrink {
  private final Violation original;
  private final Path out;
  private final ExecutorService pool;
  private final int jobs;
  private final int tries;
  private final long deadline;
  private final Set<Plan> tried = new HashSet<>();

  /** The plans of which every try has passed. */
  private final List<Plan> passed = new ArrayList<>();

  /** How many runs have failed in some other way, or were inconclusive. */
  private int unclear;

  private int runs;
  private @Nullable RunProcess example;

  /**
   * A plan is given up after {@code tries} runs that do not fail, since races do not always happen.
   */
  Shrink(Violation original, Path out, ExecutorService pool, int jobs, int tries, Duration limit) {
    this.original = original;
    this.out = out;
    this.pool = pool;
    this.jobs = jobs;
    this.tries = tries;
    deadline = System.nanoTime() + limit.toNanos();
  }

  /** The smallest plan found, starting from the first of these that fails at all. */
  Optional<Plan> smallest(List<Plan> starts)
      throws IOException, InterruptedException, ExecutionException {
    Optional<Plan> best = firstThatFails(starts);
    for (Function<Plan, List<Plan>> way :
        List.<Function<Plan, List<Plan>>>of(
            Smaller::fewerFaults,
            this::fewerIngredients,
            Smaller::shorter,
            Smaller::fewerAccounts)) {
      for (Optional<Plan> next = best;
          next.isPresent();
          next = firstThatFails(way.apply(next.get()))) {
        best = next;
      }
    }
    return best;
  }

  /** The first try is always made. */
  boolean isOutOfTime() {
    return runs > 0 && System.nanoTime() - deadline >= 0;
  }

  /** The last run that failed in the same way. Its folder is kept. */
  Optional<RunProcess> example() {
    return Optional.ofNullable(example);
  }

  /**
   * Runs a plan several times, and counts the runs that fail in the same way.
   *
   * @throws UsageException if one is refused
   */
  int failures(Plan plan, int times) throws IOException, InterruptedException, ExecutionException {
    List<RunProcess> batch =
        Stream.generate(() -> new RunProcess(out, "try-" + ++runs, plan)).limit(times).toList();
    List<Future<Integer>> statuses =
        pool.invokeAll(batch.stream().<Callable<Integer>>map(run -> run::execute).toList());
    for (int i = 0; i < times; i++) {
      if (statuses.get(i).get() == ExitStatus.BAD_USAGE) {
        Path log = batch.get(i).log();
        throw new UsageException(
            "a run was refused, which shows nothing. %s says: %.500s"
                .formatted(log, Files.readString(log).strip()));
      }
    }
    int failures = 0;
    for (RunProcess run : batch) {
      Optional<Report> report = run.report();
      boolean fails = report.filter(one -> failsAlike(plan, one)).isPresent();
      unclear += fails || report.filter(one -> one.verdict() == Verdict.PASS).isPresent() ? 0 : 1;
      RunProcess spent = fails ? example : run;
      if (spent != null) {
        spent.delete();
      }
      example = fails ? run : example;
      failures += fails ? 1 : 0;
    }
    return failures;
  }

  static String size(Plan plan) {
    List<String> ingredients = plan.store().ingredients().names();
    return "%d of the faults, %s of load, %s accounts"
            .formatted(
                plan.faults().size(),
                Words.span(plan.duration().toMillis()),
                Words.count(plan.bank().accounts()))
        + (ingredients.isEmpty() ? "" : ", with " + String.join(", ", ingredients));
  }

  /** What has passed with some ingredients is not tried again with only a part of them. */
  private List<Plan> fewerIngredients(Plan plan) {
    return FewerIngredients.of(plan, original.id()).stream()
        .filter(
            fewer ->
                passed.stream()
                    .noneMatch(
                        one ->
                            one.faults().equals(fewer.faults())
                                && one.duration().equals(fewer.duration())
                                && one.store()
                                    .ingredients()
                                    .names()
                                    .containsAll(fewer.store().ingredients().names())))
        .toList();
  }

  private Optional<Plan> firstThatFails(List<Plan> plans)
      throws IOException, InterruptedException, ExecutionException {
    for (Plan plan : plans) {
      if (!isOutOfTime() && tried.add(plan) && isValid(plan)) {
        boolean fails = false;
        int unclearBefore = unclear;
        for (int done = 0; done < tries && !fails && !isOutOfTime(); done += jobs) {
          fails = failures(plan, Math.min(jobs, tries - done)) > 0;
        }
        System.err.println(size(plan) + (fails ? ": fails" : ": does not fail"));
        if (fails) {
          return Optional.of(plan);
        } else if (unclear == unclearBefore) {
          passed.add(plan);
        }
      }
    }
    return Optional.empty();
  }

  /** A cut may leave a fault or a bug without what it needs. */
  private static boolean isValid(Plan plan) {
    try {
      Preflight.check(PlanFile.of("the smaller plan", plan.toToml()).plan());
      return true;
    } catch (UsageException refusal) {
      System.err.println(size(plan) + ": not tried: " + refusal.getMessage());
      return false;
    }
  }

  /**
   * One lost transfer and a thousand are the same failure, though their kinds differ. The broken
   * rules of two further tables are not, though they have one kind.
   */
  private boolean failsAlike(Plan plan, Report report) {
    return report.violations().stream()
        .anyMatch(
            one ->
                (one.kind().equals(original.kind())
                        && FewerIngredients.tablesOf(plan, one.id())
                            .equals(FewerIngredients.tablesOf(plan, original.id())))
                    || (one.lost() != null && original.lost() != null));
  }
}
