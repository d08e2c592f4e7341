package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.api.Ingredient.Kind;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Ingredients;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.store.Adapters;
import io.ledgerwatch.cli.store.IngredientChecks;
import io.ledgerwatch.report.Objectives;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds a few ingredients to a plan, as a seed decides. Whether they go together is for the plan's
 * reader and the adapter to say, so a seed gets only what a user could have written.
 */
final class IngredientDraw {
  /** One seed in this many has no spelling, and so tests the adapter's own way of writing. */
  private static final int UNSPELLED = 3;

  /** Each further table brings a dozen sessions, so more would starve each other. */
  private static final int MOST_TABLES = 3;

  private static final int MOST_JOBS = 3;
  private static final int MOST_LONE_SETTINGS = 2;

  /** Ten hot accounts let few transfers through, whatever rate the plan asks for. */
  private static final double LEAST_RATE = 5;

  /** An ingredient's bug strikes within seconds, so many short seeds find more than a few long. */
  private static final String DURATION = "15s";

  /** However often an ingredient has failed, it is still drawn this much of its usual share. */
  private static final double LEAST_CHANCE = 0.1;

  /** The group of the settings that say what kind of cluster is started. */
  private static final String CLUSTER = "cluster";

  /** No ingredient has this name. */
  private static final String EVERY_RUN = "";

  private final Map<String, Integer> passes = new HashMap<>();
  private final Map<String, Integer> failures = new HashMap<>();
  private final Map<String, IngredientDefinition> known;
  private final PlanFile file;
  private final Plan base;
  private final Ingredients given;
  private final IngredientChecks checks = new IngredientChecks();
  private final List<IngredientDefinition> drawable = new ArrayList<>();
  private final Map<String, List<String>> leftOut = new TreeMap<>();

  IngredientDraw(PlanFile file) {
    this.file = file;
    base = file.plan();
    given = base.store().ingredients();
    known = given.known(base.store().kind());

    for (IngredientDefinition one : known.values()) {
      boolean comesAlong = one.always() && !one.requires().isEmpty();
      if (!given.names().contains(one.name()) && !comesAlong) {
        whyNot(one)
            .ifPresentOrElse(
                why -> leftOut.computeIfAbsent(why, none -> new ArrayList<>()).add(one.name()),
                () -> drawable.add(one));
      }
    }
  }

  /** Those that a run of this campaign can have. */
  List<String> names() {
    return Stream.concat(given.names().stream(), drawable.stream().map(IngredientDefinition::name))
        .toList();
  }

  /** The ingredients and combinations that are never drawn, each with the reason. */
  List<String> leftOut() {
    return Stream.concat(
            leftOut.entrySet().stream()
                .map(why -> String.join(", ", why.getValue()) + ": " + why.getKey()),
            given.never().stream()
                .filter(names -> names.size() > 1)
                .map(names -> String.join(" with ", names) + ": ingredients.never forbids it"))
        .toList();
  }

  /**
   * The groups come first, so that no spelling decides the isolation level or the bank's size. Of
   * the cheap kinds a seed takes a share that it draws too: sparse seeds give each ingredient many
   * turns, and dense ones try many pairs.
   */
  Plan plan(long seed) {
    Random random = new Random(new SplittableRandom(seed).split().nextLong());
    List<String> use = new ArrayList<>(given.names());
    drawable.stream()
        .map(IngredientDefinition::group)
        .filter(group -> !group.isEmpty())
        .distinct()
        .forEach(group -> add(use, 1, one -> one.group().equals(group), random));
    // The tables take turns, with a turn for none, so that a short campaign meets each of them.
    List<IngredientDefinition> tables = drawable.stream().filter(is(Kind.TABLE)).toList();
    int turn = Math.floorMod(seed, tables.size() + 1);
    if (turn < tables.size()) {
      add(use, 1, tables.get(turn)::equals, random);
      add(
          use,
          random.nextInt(MOST_TABLES),
          is(Kind.TABLE).and(one -> !use.contains(one.name())),
          random);
    }
    boolean spelled =
        random.nextInt(UNSPELLED) > 0
            && given.use().stream().noneMatch(one -> one.kind() == Kind.SPELLING);
    addShare(use, spelled ? random.nextDouble(0.15, 0.85) : 0, is(Kind.SPELLING), random);
    addShare(use, random.nextDouble(0.85), is(Kind.SHAPE), random);
    addShare(use, random.nextDouble(0.5), is(Kind.STATEMENT).or(is(Kind.COMPANION)), random);
    add(use, random.nextInt(MOST_JOBS + 1), is(Kind.UPKEEP), random);
    add(
        use,
        random.nextInt(MOST_LONE_SETTINGS + 1),
        is(Kind.SETTING).and(one -> one.group().isEmpty()),
        random);
    addShare(
        use,
        random.nextDouble(0.4, 0.9),
        one -> !one.requires().isEmpty() && (spelled || one.kind() != Kind.SPELLING),
        random);
    return use.equals(given.names()) ? base : fitted(using(use)).plan();
  }

  /** Whether a seed's plan has drawn the kind of its cluster, on which its faults depend. */
  boolean choosesCluster(Plan drawn) {
    return drawn.store().ingredients().use().stream()
        .anyMatch(one -> one.group().equals(CLUSTER) && !given.names().contains(one.name()));
  }

  /** Takes note of how a seed has ended. */
  synchronized void learn(Plan plan, boolean failed) {
    Stream.concat(Stream.of(EVERY_RUN), plan.store().ingredients().names().stream())
        .forEach(name -> (failed ? failures : passes).merge(name, 1, Integer::sum));
  }

  /**
   * A failure ends its run, and so hides what else that run would have shown. So an ingredient with
   * which runs pass less often than others is drawn less often from then on.
   */
  private synchronized double chance(IngredientDefinition one) {
    double share = passRate(one.name()) / passRate(EVERY_RUN);
    return one.group().isEmpty() ? Math.max(LEAST_CHANCE, Math.min(1, Math.pow(share, 3))) : 1;
  }

  private double passRate(String name) {
    double passed = passes.getOrDefault(name, 0) + 1.0;
    return passed / (passed + failures.getOrDefault(name, 0));
  }

  private PlanFile fitted(PlanFile drawn) {
    double minLoad = Math.min(base.pass().minLoad(), LEAST_RATE / Math.max(1, base.load().rate()));
    boolean timed =
        file.sets("duration")
            || !base.faults().isEmpty()
            || !base.bugs().isEmpty()
            || !base.checks().isEmpty();
    return (timed ? drawn : drawn.set("duration=" + DURATION)).set("pass.min_load=" + minLoad);
  }

  /** Those that require another are drawn last, whatever their kind. */
  private static Predicate<IngredientDefinition> is(Kind kind) {
    return one -> one.kind() == kind && one.requires().isEmpty();
  }

  /** What requires fewer comes first, so that a shape can be followed by what is made for it. */
  private void addShare(
      List<String> use, double share, Predicate<IngredientDefinition> from, Random random) {
    List<IngredientDefinition> lots = new ArrayList<>(drawable.stream().filter(from).toList());
    Collections.shuffle(lots, random);
    lots.sort(Comparator.comparingInt(one -> required(one).size()));
    for (IngredientDefinition one : lots) {
      if (random.nextDouble() < share * chance(one)
          && use.containsAll(one.requires())
          && objection(use, one.name()).isEmpty()) {
        use.add(one.name());
      }
    }
  }

  /** All that it requires, directly or not, apart from what the plan uses anyway. */
  private List<String> required(IngredientDefinition one) {
    List<String> all = new ArrayList<>(Ingredients.required(known, one.name()));
    all.removeAll(given.names());
    return all;
  }

  private void add(
      List<String> use, int count, Predicate<IngredientDefinition> from, Random random) {
    List<String> lots = new ArrayList<>();
    drawable.stream()
        .filter(from.and(one -> random.nextDouble() < chance(one)))
        .forEach(one -> lots.addAll(Collections.nCopies(one.weight(), one.name())));
    Collections.shuffle(lots, random);
    int wanted = use.size() + count;
    for (String name : lots.stream().distinct().toList()) {
      if (use.size() < wanted && objection(use, name).isEmpty()) {
        use.add(name);
      }
    }
  }

  private Optional<String> whyNot(IngredientDefinition one) {
    List<String> draw = given.draw();
    if (draw == null && !base.store().endpoints().isEmpty()) {
      return Optional.of("on your own cluster, only those in ingredients.draw are drawn");
    }
    if (draw == null && !base.objectives().equals(Objectives.NONE)) {
      return Optional.of(
          "they change latency, so with objectives only those in ingredients.draw are drawn");
    }
    if (draw != null && !draw.contains(Ingredients.ALL) && !draw.contains(one.name())) {
      return Optional.of("not in ingredients.draw");
    }
    if (one.weight() == 0) {
      return Optional.of("it has the weight 0, so a run has it only if ingredients.use names it");
    }
    for (String key : one.needs().keySet()) {
      if (one.kind() == Kind.SETTING && file.sets(key)) {
        return Optional.of("the plan sets " + key + " itself");
      }
      if (key.startsWith("bank.") && !file.sets(key) && !base.checks().isEmpty()) {
        return Optional.of("the plan's checks may count on the size of the bank");
      }
    }
    List<String> with = new ArrayList<>(given.names());
    with.addAll(required(one));
    return objection(with, one.name()).or(() -> refusalOfOptions(with, one));
  }

  /** It may start the server's program, so it is asked once for each ingredient, not each seed. */
  private Optional<String> refusalOfOptions(List<String> with, IngredientDefinition one) {
    try {
      if (one.needs().keySet().stream().anyMatch(key -> key.startsWith("store."))) {
        Adapters.validate(using(with, one.name()).plan(), true);
      }
      return Optional.empty();
    } catch (UsageException refused) {
      return Optional.of(String.valueOf(refused.getMessage()));
    }
  }

  private Optional<String> objection(List<String> use, String added) {
    List<String> all = Stream.concat(use.stream(), Stream.of(added)).toList();
    if (given.never().stream()
        .anyMatch(names -> all.containsAll(names) && !given.names().containsAll(names))) {
      return Optional.of("ingredients.never forbids it");
    }
    try {
      Plan.Store store = using(all).plan().store();
      checks.validate(store);
      checks.requireRelease(store);
      return Optional.empty();
    } catch (UsageException refused) {
      return Optional.of(
          String.valueOf(refused.getMessage())
              .replaceFirst("^.*ingredients\\.use: (\"" + added + "\" )?", ""));
    }
  }

  private PlanFile using(List<String> names, String... more) {
    return file.set(
        Stream.concat(names.stream(), Stream.of(more))
            .collect(Collectors.joining("', '", "ingredients.use=['", "']")));
  }
}
