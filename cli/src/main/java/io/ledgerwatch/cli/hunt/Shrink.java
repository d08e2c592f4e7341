package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the smallest plan that still fails in the same way as a run did. Whenever a job is
 * free, it starts the try that would be next if none of those under way failed.
 */
final class Shrink {
  private static final int MOST_NAMED = 8;

  private static final Comparator<Plan> BY_SIZE =
      Comparator.<Plan>comparingInt(plan -> plan.faults().size())
          .thenComparingInt(plan -> plan.store().ingredients().use().size())
          .thenComparing(Plan::duration)
          .thenComparingLong(plan -> plan.bank().accounts());

  /** Runs a plan once, on any thread. */
  interface Trial {
    boolean failsAlike(Plan plan) throws IOException, InterruptedException;
  }

  private record Outcome(Plan plan, boolean fails) {}

  private final Symptom symptom;
  private final Trial trial;
  private final CompletionService<Outcome> outcomes;
  private final int jobs;
  private final int tries;
  private final long deadline;
  private final Map<Plan, Boolean> valid = new HashMap<>();
  private final List<Plan> underWay = new ArrayList<>();
  private final List<Plan> hits = new ArrayList<>();

  /** The plan of each run that has not failed in the same way, or not yet. */
  private final List<Plan> misses = new ArrayList<>();

  private @Nullable Plan best;

  /**
   * A plan is given up after {@code tries} runs that do not fail, since races do not always happen.
   */
  Shrink(Symptom symptom, Trial trial, Executor pool, int jobs, int tries, Duration limit) {
    this.symptom = symptom;
    this.trial = trial;
    this.jobs = jobs;
    this.tries = tries;
    outcomes = new ExecutorCompletionService<>(pool);
    deadline = System.nanoTime() + limit.toNanos();
  }

  /**
   * The smallest plan found. Tries of larger ones may still be under way.
   *
   * @param until the run's plan up to its failure
   * @param whole is tried only if that does not fail
   */
  Optional<Plan> smallest(Plan until, Plan whole) throws InterruptedException, ExecutionException {
    List<Plan> starts = starts(until, whole);
    search(starts::stream);
    if (best == null) {
      search(() -> Stream.of(whole));
    }
    for (Function<Plan, Stream<Plan>> way :
        List.<Function<Plan, Stream<Plan>>>of(
            plan -> Smaller.fewerFaults(plan).stream(),
            plan -> new FewerIngredients(plan, symptom).next(hits, misses, tries),
            plan -> isRace(plan) ? Stream.empty() : Smaller.shorter(plan).stream(),
            plan -> Smaller.fewerAccounts(plan).stream())) {
      search(() -> Stream.ofNullable(best).flatMap(way));
    }
    return Optional.ofNullable(best);
  }

  /** Runs a plan several times, and counts the runs that fail. No try is under way afterwards. */
  int failures(Plan plan, int times) throws InterruptedException, ExecutionException {
    // A try of this plan that is still under way is one of them.
    Collections.nCopies(Math.max(0, times - Collections.frequency(underWay, plan)), plan)
        .forEach(this::start);
    int wanted = times;
    int failures = 0;
    while (!underWay.isEmpty()) {
      Outcome outcome = take();
      failures += outcome.plan.equals(plan) && wanted-- > 0 && outcome.fails ? 1 : 0;
    }
    return failures;
  }

  /** The first try is always made. */
  boolean isOutOfTime() {
    return hits.size() + misses.size() > 0 && System.nanoTime() - deadline >= 0;
  }

  static String size(Plan plan) {
    return size(plan, Integer.MAX_VALUE);
  }

  private static String size(Plan plan, int mostNamed) {
    List<String> names = plan.store().ingredients().names();
    String with =
        names.size() > mostNamed ? names.size() + " ingredients" : String.join(", ", names);
    return "%d of the faults, %s of load, %s accounts"
            .formatted(
                plan.faults().size(),
                Words.span(plan.duration().toMillis()),
                Words.count(plan.bank().accounts()))
        + (names.isEmpty() ? "" : ", with " + with);
  }

  /** Most failures with ingredients need no fault, and only what the finding points to. */
  private List<Plan> starts(Plan until, Plan whole) {
    if (until.store().ingredients().use().isEmpty()) {
      return List.of(until);
    }
    Plan calm = Smaller.calm(until, whole.duration());
    Plan next = until.faults().isEmpty() ? calm : until;
    return List.of(
        new FewerIngredients(calm, symptom).focused(),
        new FewerIngredients(next, symptom).focused(),
        next);
  }

  /** A run ends at its failure anyway, so less time would only make such a plan fail less often. */
  private static boolean isRace(Plan plan) {
    return plan.faults().isEmpty() && !plan.store().ingredients().use().isEmpty();
  }

  /** Goes on until no candidate is left, and no try is under way that could give a smaller plan. */
  private void search(Supplier<Stream<Plan>> candidates)
      throws InterruptedException, ExecutionException {
    while (true) {
      Optional<Plan> next =
          isOutOfTime() ? Optional.empty() : candidates.get().filter(this::isWorthATry).findFirst();
      if (next.isPresent() && underWay.size() < jobs) {
        start(next.get());
      } else if (next.isPresent() || underWay.stream().anyMatch(this::isSmaller)) {
        Outcome outcome = take();
        System.err.println(
            size(outcome.plan, MOST_NAMED)
                + (outcome.fails ? ": fails" : ": does not give that failure"));
        if (outcome.fails && isSmaller(outcome.plan)) {
          best = outcome.plan;
        }
      } else {
        return;
      }
    }
  }

  private void start(Plan plan) {
    underWay.add(plan);
    misses.add(plan);
    var unused = outcomes.submit(() -> new Outcome(plan, trial.failsAlike(plan)));
  }

  private Outcome take() throws InterruptedException, ExecutionException {
    try {
      Outcome outcome = outcomes.take().get();
      underWay.remove(outcome.plan);
      if (outcome.fails) {
        misses.remove(outcome.plan);
        hits.add(outcome.plan);
      }
      return outcome;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UsageException refusal) {
        throw refusal;
      }
      throw e;
    }
  }

  private boolean isWorthATry(Plan plan) {
    return isSmaller(plan)
        && Collections.frequency(misses, plan) < tries
        && valid.computeIfAbsent(plan, Shrink::isValid);
  }

  private boolean isSmaller(Plan plan) {
    return best == null || BY_SIZE.compare(plan, best) < 0;
  }

  /** A cut may leave a fault or a bug without what it needs. */
  private static boolean isValid(Plan plan) {
    try {
      Preflight.check(PlanFile.of("the smaller plan", plan.toToml()).plan());
      return true;
    } catch (UsageException refusal) {
      System.err.println(size(plan, MOST_NAMED) + ": not tried: " + refusal.getMessage());
      return false;
    }
  }
}
