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
  /** Transfers take turns among them, so each still gets thousands. */
  private static final int SPELLINGS = 6;

  /** One seed in this many has no spelling, and so tests the adapter's own way of writing. */
  private static final int UNSPELLED = 8;

  private static final int MOST_SHAPES = 6;
  private static final int MOST_JOBS = 2;
  private static final int MOST_LONE_SETTINGS = 2;

  /** Ten hot accounts let few transfers through, whatever rate the plan asks for. */
  private static final double LEAST_RATE = 5;

  /** An ingredient's bug strikes within seconds, so many short seeds find more than a few long. */
  private static final String DURATION = "15s";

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

    for (IngredientDefinition one : given.known(base.store().kind()).values()) {
      if (!given.names().contains(one.name())) {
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

  /** The groups come first, so that no spelling decides the isolation level or the bank's size. */
  Plan plan(long seed) {
    Random random = new Random(new SplittableRandom(seed).split().nextLong());
    List<String> use = new ArrayList<>(given.names());
    drawable.stream()
        .map(IngredientDefinition::group)
        .filter(group -> !group.isEmpty())
        .distinct()
        .forEach(group -> add(use, 1, one -> one.group().equals(group), random));
    boolean spelled =
        random.nextInt(UNSPELLED) > 0 && given.use().stream().noneMatch(is(Kind.SPELLING));
    add(use, spelled ? SPELLINGS : 0, is(Kind.SPELLING), random);
    add(use, random.nextInt(MOST_SHAPES + 1), is(Kind.SHAPE), random);
    add(use, random.nextInt(MOST_JOBS + 1), is(Kind.UPKEEP), random);
    add(
        use,
        random.nextInt(MOST_LONE_SETTINGS + 1),
        is(Kind.SETTING).and(one -> one.group().isEmpty()),
        random);
    return use.equals(given.names()) ? base : fitted(using(use)).plan();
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

  private static Predicate<IngredientDefinition> is(Kind kind) {
    return one -> one.kind() == kind;
  }

  private void add(
      List<String> use, int count, Predicate<IngredientDefinition> from, Random random) {
    List<String> lots = new ArrayList<>();
    drawable.stream()
        .filter(from)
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
    for (String key : one.needs().keySet()) {
      if (one.kind() == Kind.SETTING && file.sets(key)) {
        return Optional.of("the plan sets " + key + " itself");
      }
      if (key.startsWith("bank.") && !file.sets(key) && !base.checks().isEmpty()) {
        return Optional.of("the plan's checks may count on the size of the bank");
      }
    }
    return objection(given.names(), one.name()).or(() -> refusalOfOptions(one));
  }

  /** It may start the server's program, so it is asked once for each ingredient, not each seed. */
  private Optional<String> refusalOfOptions(IngredientDefinition one) {
    try {
      if (one.needs().keySet().stream().anyMatch(key -> key.startsWith("store."))) {
        Adapters.validate(using(given.names(), one.name()).plan(), true);
      }
      return Optional.empty();
    } catch (UsageException refused) {
      return Optional.of(String.valueOf(refused.getMessage()));
    }
  }

  private Optional<String> objection(List<String> use, String added) {
    List<String> all = Stream.concat(use.stream(), Stream.of(added)).toList();
    if (given.never().stream().anyMatch(names -> names.contains(added) && all.containsAll(names))) {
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
