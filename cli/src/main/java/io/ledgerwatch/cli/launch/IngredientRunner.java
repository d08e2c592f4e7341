package io.ledgerwatch.cli.launch;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.SpellingCounts;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Spelling;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.store.IngredientChecks;
import io.ledgerwatch.cli.store.RunStore;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.wire.Threads;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies a run's shapes, repeats its upkeep jobs during the load, and counts what has worked. */
final class IngredientRunner implements AutoCloseable {
  private final Plan plan;
  private final List<IngredientDefinition> use;
  private final Map<String, Count> upkeep = new ConcurrentHashMap<>();
  private final ScheduledExecutorService jobs;
  private IngredientSupport.@Nullable Session session;
  private volatile boolean loading;
  private volatile boolean hasCommitted;

  IngredientRunner(Plan plan) {
    this.plan = plan;
    use = plan.store().ingredients().use();
    jobs = Executors.newScheduledThreadPool(use.size(), Threads.daemons("upkeep"));
  }

  /** Follows the run, since upkeep is for the time of load alone. */
  void see(Report report) {
    loading = report.progress().phase() == RunState.Phase.LOAD;
    hasCommitted = report.transfers().committed() > 0;
  }

  /** Comes after the claim and before any node starts. It refuses SQL that the store refuses. */
  void start(RunStore store) {
    new IngredientChecks().requireRelease(plan.store());
    if (store.settings().ingredients().isEmpty()) {
      return;
    }
    IngredientSupport.Session opened =
        store.adapter().ingredients().orElseThrow().open(store.settings());
    session = opened;
    for (Ingredient.Kind kind : List.of(Ingredient.Kind.SHAPE, Ingredient.Kind.SPELLING)) {
      for (Ingredient one : store.settings().ingredients()) {
        try {
          if (one.kind() == kind) {
            opened.apply(one);
          }
        } catch (StoreException e) {
          throw new UsageException(
              "ingredients.use: \"%s\" has failed: %s".formatted(one.name(), e.getMessage()), e);
        }
      }
    }
    for (IngredientDefinition job : ofKind(Ingredient.Kind.UPKEEP)) {
      long rest = job.rest().toMillis();
      var unused =
          jobs.scheduleWithFixedDelay(() -> once(opened, job), rest, rest, TimeUnit.MILLISECONDS);
    }
  }

  /** A shape or a setting has been tested once a transfer has committed under it. */
  List<Coverage.IngredientUse> uses(RunFolder folder) {
    Map<String, Count> spellings = use.isEmpty() ? Map.of() : SpellingCounts.read(folder);
    return use.stream()
        .map(
            one -> {
              Count count =
                  switch (one.kind()) {
                    case SPELLING -> spellings.getOrDefault(one.name(), Count.NONE);
                    case UPKEEP -> upkeep.getOrDefault(one.name(), Count.NONE);
                    case SHAPE, SETTING -> hasCommitted ? Count.WORKED : Count.NONE;
                  };
              return new Coverage.IngredientUse(
                  one.name(),
                  Spelling.word(one.kind()),
                  count.worked(),
                  count.failed(),
                  count.error());
            })
        .toList();
  }

  @Override
  public void close() {
    loading = false;
    jobs.shutdownNow();
    if (session != null) {
      session.close();
    }
  }

  private List<IngredientDefinition> ofKind(Ingredient.Kind kind) {
    return use.stream().filter(one -> one.kind() == kind).toList();
  }

  /** A job may well fail during a fault, so a failure is only counted. */
  private void once(IngredientSupport.Session on, IngredientDefinition job) {
    if (loading) {
      try {
        on.apply(job.ingredient());
        upkeep.merge(job.name(), Count.WORKED, Count::plus);
      } catch (StoreException e) {
        upkeep.merge(job.name(), Count.failure(String.valueOf(e.getMessage())), Count::plus);
      }
    }
  }
}
