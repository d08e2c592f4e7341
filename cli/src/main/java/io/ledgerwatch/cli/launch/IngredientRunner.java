package io.ledgerwatch.cli.launch;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.node.CountFiles;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Spelling;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.store.IngredientChecks;
import io.ledgerwatch.cli.store.RunStore;
import io.ledgerwatch.harness.facts.Exercise;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.wire.Threads;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Applies a run's tables and shapes, repeats its jobs during the load, and counts what has worked.
 */
final class IngredientRunner implements AutoCloseable {
  private static final List<Ingredient.Kind> BEFORE_THE_LOAD =
      List.of(
          Ingredient.Kind.TABLE,
          Ingredient.Kind.SHAPE,
          Ingredient.Kind.SPELLING,
          Ingredient.Kind.STATEMENT);

  private static final Set<Ingredient.Kind> REPEATED =
      Set.of(Ingredient.Kind.SPELLING, Ingredient.Kind.COMPANION, Ingredient.Kind.UPKEEP);

  /** From so long before a fault is due until twice so long after, upkeep jobs take no rest. */
  static final Duration WARNING = Duration.ofMillis(100);

  /** Jobs meet the start of each recovery. After so long they rest, or it might never end. */
  private static final Duration SLOW_RECOVERY = Duration.ofSeconds(5);

  /** A sound spelling or statement can fail once, as when a router first meets a new shard key. */
  private static final int REHEARSALS = 4;

  private static final long LOOK_MILLIS = 25;
  private static final long RETRY_MILLIS = 200;

  private final Plan plan;
  private final List<IngredientDefinition> use;
  private final Map<String, Count> upkeep = new ConcurrentHashMap<>();

  /** The jobs that only serve another ingredient, and have found that it needed nothing. */
  private final Set<String> stoodBy = ConcurrentHashMap.newKeySet();

  private final ScheduledExecutorService jobs;
  private final List<IngredientSupport.Session> sessions = new CopyOnWriteArrayList<>();
  private volatile long hurriesUntil = System.nanoTime();
  private boolean hasJobs;
  private boolean hasSeenLoad;
  private volatile boolean loading;
  private volatile boolean hasCommitted;
  private volatile boolean recoversSlowly;

  IngredientRunner(Plan plan) {
    this.plan = plan;
    use = plan.store().ingredients().drawnIn(plan.store().kind());
    jobs =
        Executors.newScheduledThreadPool(
            use.stream().mapToInt(IngredientDefinition::sessions).sum(), Threads.daemons("upkeep"));
  }

  /** Follows the run, since upkeep is for the time of load alone. */
  void see(Report report) {
    loading = report.progress().phase() == RunState.Phase.LOAD;
    hasCommitted = report.transfers().committed() > 0;
  }

  /** Takes how long the store has been unwell since a fault ended. */
  void seeRecovery(Duration waited) {
    recoversSlowly = waited.compareTo(SLOW_RECOVERY) > 0;
  }

  /** A fault is about to strike. Jobs now run back to back, so that it strikes inside them. */
  void hurry() {
    hurriesUntil = System.nanoTime() + 2 * WARNING.toNanos();
  }

  /** Comes after the claim and before any node starts. It refuses SQL that the store refuses. */
  void start(RunStore store) {
    new IngredientChecks().requireRelease(plan.store());
    if (store.settings().ingredients().stream().allMatch(Ingredient::routine)) {
      return;
    }
    IngredientSupport.Session opened = open(store, store.settings());
    for (Ingredient.Kind kind : BEFORE_THE_LOAD) {
      for (Ingredient one : store.settings().ingredients()) {
        try {
          if (one.kind() == kind && !one.routine() && !one.onFollower()) {
            boolean rolledBack =
                kind == Ingredient.Kind.SPELLING || kind == Ingredient.Kind.STATEMENT;
            apply(opened, one, rolledBack ? REHEARSALS : 1);
          }
        } catch (StoreException e) {
          throw new UsageException(
              "ingredients.use: \"%s\" has failed: %s".formatted(one.name(), e.getMessage()), e);
        }
      }
    }
    startJobs(job -> job.ingredient().onFollower() ? open(store, follower(store, job)) : opened);
  }

  /** For a fleet's first host. If an earlier life of it made the claim, the jobs died with that. */
  void resume(RunStore store) {
    if (!hasJobs && !jobs().isEmpty()) {
      IngredientSupport.Session opened = open(store, store.settings());
      startJobs(job -> opened);
    }
  }

  void startJobs(Function<IngredientDefinition, IngredientSupport.Session> sessionOf) {
    for (IngredientDefinition job : jobs()) {
      IngredientSupport.Session on = sessionOf.apply(job);
      for (int i = 0; i < job.sessions(); i++) {
        repeat(on, job);
      }
      hasJobs = true;
    }
  }

  private List<IngredientDefinition> jobs() {
    return Stream.of(Ingredient.Kind.COMPANION, Ingredient.Kind.UPKEEP)
        .flatMap(kind -> use.stream().filter(one -> one.kind() == kind))
        .toList();
  }

  /**
   * Tells what the load owes, and what this host has seen of it. The audit itself sees to the
   * statements, and needs only their errors.
   *
   * @param facts what the audit has heard so far
   */
  void tell(RunFolder folder, Facts facts, Consumer<Facts> audit) {
    Exercise known = facts.part(Exercise.NONE);
    boolean underLoad = facts.phase() == RunState.Phase.LOAD;
    hasSeenLoad |= underLoad;
    if (hasJobs && hasSeenLoad) {
      audit.accept(Exercise.of(underLoad ? Exercise.Jobs.BEGUN : Exercise.Jobs.SEEN_THROUGH));
    }
    List<String> owed =
        use.stream()
            .filter(one -> REPEATED.contains(one.kind()))
            .map(IngredientDefinition::name)
            .toList();
    if (!known.ingredients().containsAll(owed) || known.transfers() < plan.pass().minTransfers()) {
      audit.accept(Exercise.owing(owed, plan.pass().minTransfers()));
    }
    List<String> idle = known.idle();
    for (Coverage.IngredientUse one :
        idle.isEmpty() ? List.<Coverage.IngredientUse>of() : uses(folder)) {
      if (idle.contains(one.name()) && (one.worked() > 0 || stoodBy.contains(one.name()))) {
        audit.accept(Exercise.worked(one.name()));
      } else if (idle.contains(one.name()) && one.failed() > 0) {
        audit.accept(Exercise.failed(one.name(), one.failed(), one.error()));
      }
    }
  }

  /** A shape or a setting has been tested once a transfer has committed under it. */
  List<Coverage.IngredientUse> uses(RunFolder folder) {
    Map<String, Count> spellings = use.isEmpty() ? Map.of() : CountFiles.SPELLINGS.read(folder);
    return use.stream()
        .map(
            one -> {
              Count count =
                  switch (one.kind()) {
                    case SPELLING, STATEMENT -> spellings.getOrDefault(one.name(), Count.NONE);
                    case COMPANION, UPKEEP -> upkeep.getOrDefault(one.name(), Count.NONE);
                    case TABLE, SHAPE, SETTING -> hasCommitted ? Count.WORKED : Count.NONE;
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
    sessions.forEach(IngredientSupport.Session::close);
  }

  private static void apply(IngredientSupport.Session on, Ingredient one, int tries) {
    try {
      on.apply(one);
    } catch (StoreException e) {
      if (tries == 1) {
        throw e;
      }
      apply(on, one, tries - 1);
    }
  }

  private IngredientSupport.Session open(RunStore store, StoreSettings settings) {
    IngredientSupport.Session session = store.adapter().ingredients().orElseThrow().open(settings);
    sessions.add(session);
    return session;
  }

  private static StoreSettings follower(RunStore store, IngredientDefinition job) {
    return store
        .follower()
        .orElseThrow(
            () ->
                new UsageException(
                    "ingredients.use: \"%s\" needs a throwaway cluster with a follower"
                        .formatted(job.name())))
        .settings();
  }

  private void repeat(IngredientSupport.Session on, IngredientDefinition job) {
    // One that comes along with a table keeps the pace that the table's other parts count on.
    boolean hurries =
        job.kind() == Ingredient.Kind.UPKEEP && !job.always() && plan.store().throwaway();
    long rest = job.rest().toMillis();
    long look = hurries ? Math.min(rest, LOOK_MILLIS) : rest;
    AtomicLong rested = new AtomicLong();
    Runnable turn =
        () -> {
          Count count = upkeep.getOrDefault(job.name(), Count.NONE);
          // One that has only failed so far, as for want of a lock, must not rest its turns away.
          boolean behind = hurries && count.worked() == 0 && count.failed() > 0;
          boolean due = rested.addAndGet(look) >= (behind ? Math.min(rest, RETRY_MILLIS) : rest);
          while (due || (hurries && loading && System.nanoTime() - hurriesUntil < 0)) {
            once(on, job);
            rested.set(0);
            due = false;
          }
        };
    var unused = jobs.scheduleWithFixedDelay(turn, look, look, TimeUnit.MILLISECONDS);
  }

  /** A job may well fail during a fault, so a failure is only counted. */
  private void once(IngredientSupport.Session on, IngredientDefinition job) {
    // A job that comes along with another ingredient may be what frees the locks of that.
    boolean isEssential = job.kind() == Ingredient.Kind.UPKEEP && job.always();
    if (loading && (isEssential || !recoversSlowly)) {
      try {
        if (on.apply(job.ingredient())) {
          upkeep.merge(job.name(), Count.WORKED, Count::plus);
        } else if (isEssential) {
          stoodBy.add(job.name());
        }
      } catch (StoreException e) {
        upkeep.merge(job.name(), Count.failure(String.valueOf(e.getMessage())), Count::plus);
      }
    }
  }
}
