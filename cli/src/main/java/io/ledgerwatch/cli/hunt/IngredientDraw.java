package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.api.Ingredient.Kind;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Ingredients;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.store.IngredientChecks;
import io.ledgerwatch.report.Objectives;
import io.ledgerwatch.report.view.RunResult;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds a few ingredients to a plan, as a seed and the seeds before it decide. Whether they go
 * together is for the plan's reader and the adapter to say, so a seed gets only what a user could
 * have written.
 */
final class IngredientDraw {
  private static final int MOST_NAMED = 20;

  /** One in this many seeds with faults has no spelling, and so tests the adapter's own way. */
  private static final int UNSPELLED = 3;

  /** One seed in this many has no further table, and leaves the machine to the bank. */
  private static final int WITHOUT_TABLES = 8;

  /**
   * Each further table brings several sessions, so more would starve each other. A store with few
   * tables gets up to a third of them, or two.
   */
  private static final int MOST_TABLES = 4;

  private static final int MOST_JOBS = 3;
  private static final int MOST_LONE_SETTINGS = 4;

  /** Ten hot accounts let few transfers through, whatever rate the plan asks for. */
  private static final double LEAST_RATE = 5;

  /** An ingredient's bug strikes within seconds, so many short seeds find more than a few long. */
  private static final String DURATION = "15s";

  private static final String CALM_DURATION = "10s";

  /** However often an ingredient has failed, this share of the seeds may still have it. */
  private static final double LEAST_CHANCE = 0.05;

  /**
   * So many of a table's first failures are put down only to what was drawn for it. The table would
   * explain them as well, and keeping it out would hide its other bugs.
   */
  private static final int TABLES_GRACE = 3;

  /** The group of the settings that say what kind of cluster is started. */
  private static final String CLUSTER = "cluster";

  private final Tried tried = new Tried();
  private final Map<String, Integer> brokenRules = new HashMap<>();
  private final Map<String, Set<String>> tablesOf = new HashMap<>();
  private final Map<String, IngredientDefinition> known;

  /** The settings in {@code never} whose values the plan gives without naming them. */
  private final List<String> setByThePlan;

  private final PlanFile file;
  private final Plan base;
  private final Ingredients given;
  private final IngredientChecks checks = new IngredientChecks();
  private final List<IngredientDefinition> drawable = new ArrayList<>();
  private final Map<String, List<String>> leftOut = new TreeMap<>();
  private OptionalLong first = OptionalLong.empty();

  IngredientDraw(PlanFile file) {
    this.file = file;
    base = file.plan();
    given = base.store().ingredients();
    known = given.known(base.store().kind());
    setByThePlan =
        given.never().stream()
            .flatMap(List::stream)
            .filter(name -> Objects.requireNonNull(known.get(name)).isSetIn(file))
            .toList();

    for (IngredientDefinition one : known.values()) {
      tablesOf.put(one.name(), Symptom.tablesOf(known, one.name()));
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
            leftOut.entrySet().stream().map(why -> listed(why.getValue()) + ": " + why.getKey()),
            given.never().stream()
                .filter(names -> names.size() > 1)
                .map(names -> String.join(" with ", names) + ": ingredients.never forbids it"))
        .toList();
  }

  /** One reason can leave out two hundred, as on a cluster of the user's own. */
  private static String listed(Collection<String> names) {
    return names.size() > MOST_NAMED ? names.size() + " ingredients" : String.join(", ", names);
  }

  /**
   * The groups come first, so that no spelling decides the isolation level or the bank's size. Of
   * the cheap kinds a seed takes a share that it draws too: sparse seeds give each ingredient many
   * turns, and dense ones try many pairs.
   */
  synchronized Plan plan(long seed) {
    Random random = new Random(new SplittableRandom(seed).split().nextLong());
    Hand hand = new Hand(random);
    first = first.isPresent() ? first : OptionalLong.of(seed);
    drawable.stream()
        .map(IngredientDefinition::group)
        .filter(group -> !group.isEmpty())
        .distinct()
        .forEach(group -> hand.add(1, one -> one.group().equals(group)));
    if (random.nextInt(WITHOUT_TABLES) > 0) {
      long third = (drawable.stream().filter(is(Kind.TABLE)).count() + 2) / 3;
      hand.add(1 + random.nextInt((int) Math.min(MOST_TABLES, Math.max(2, third))), is(Kind.TABLE));
    }
    boolean spelled =
        (random.nextInt(UNSPELLED) > 0 || isCalm(seed))
            && given.use().stream().noneMatch(one -> one.kind() == Kind.SPELLING);
    hand.addShare(spelled ? random.nextDouble(0.15, 0.85) : 0, is(Kind.SPELLING));
    hand.addShare(random.nextDouble(0.85), is(Kind.SHAPE));
    hand.addShare(random.nextDouble(0.5), is(Kind.STATEMENT).or(is(Kind.COMPANION)));
    hand.add(random.nextInt(MOST_JOBS + 1), is(Kind.UPKEEP));
    hand.add(
        random.nextInt(MOST_LONE_SETTINGS + 1), is(Kind.SETTING).and(one -> one.group().isEmpty()));
    // What requires fewer comes first, so that a shape can be followed by what is made for it.
    double share = random.nextDouble(0.4, 0.9);
    drawable.stream()
        .filter(one -> !one.requires().isEmpty() && (spelled || one.kind() != Kind.SPELLING))
        .collect(
            Collectors.groupingBy(one -> required(one).size(), TreeMap::new, Collectors.toSet()))
        .values()
        .forEach(level -> hand.addShare(share, level::contains));
    tried.began(seed, hand.use);
    if (hand.use.equals(given.names())) {
      return isCalm(seed) ? fitted(file, true).plan() : base;
    }
    return fitted(using(hand.use), isCalm(seed)).plan();
  }

  /**
   * Whether a seed that has been drawn is to have no faults. Most bugs of ingredients need none,
   * and such a seed takes a third of the time. The first is never calm, since a campaign needs an
   * election. The pattern shifts, so that the moves that seeds take in turn all come.
   */
  synchronized boolean isCalm(long seed) {
    return Math.floorMod(seed + Math.floorDiv(seed, Moves.turns()), 2) == 0
        && !first.equals(OptionalLong.of(seed))
        && !isTimed()
        && !drawable.isEmpty()
        && base.store().throwaway()
        && base.store().upgradeTo().isEmpty();
  }

  /** Whether a seed's plan has drawn the kind of its cluster, on which its faults depend. */
  boolean choosesCluster(Plan drawn) {
    return drawn.store().ingredients().use().stream()
        .anyMatch(one -> one.group().equals(CLUSTER) && !given.names().contains(one.name()));
  }

  /** Takes note of how a seed has ended, also in an earlier start of the campaign. */
  synchronized void learn(RunResult result) {
    Set<String> names = result.ingredients().keySet();
    String failure = result.failure();
    if (result.verdict() == Verdict.PASS) {
      tried.passed(result.seed(), names);
    } else if (failure != null && !names.isEmpty()) {
      Symptom symptom = Symptom.of(known, failure, result.spelling());
      List<IngredientDefinition> bearing =
          drawable.stream()
              .filter(one -> names.contains(one.name()))
              .filter(symptom::mayComeFrom)
              .toList();
      List<String> spared = new ArrayList<>(symptom.tables());
      spared.removeIf(table -> brokenRules.merge(table, 1, Integer::sum) > TABLES_GRACE);
      // A seed needs one of each group, so those are conditions of a failure and never its cause.
      tried.failed(
          result.seed(),
          bearing.stream().map(IngredientDefinition::name).toList(),
          bearing.stream()
              .filter(one -> one.group().isEmpty() && !spared.contains(one.name()))
              .map(IngredientDefinition::name)
              .toList(),
          symptom.spelling());
    }
  }

  /** The ingredients of one seed, while they are drawn. */
  private final class Hand {
    private final List<String> use = new ArrayList<>(given.names());
    private final Map<String, BitSet> seedsWith = tried.seedsWithEach();
    private final Map<String, Double> risks = tried.risks();
    private final Random random;

    Hand(Random random) {
      this.random = random;
    }

    void addShare(double share, Predicate<IngredientDefinition> from) {
      add((int) (share * lots(from).count() + random.nextDouble()), from);
    }

    /** Each time it takes the one that has least often been with those which the seed has. */
    void add(int count, Predicate<IngredientDefinition> from) {
      Map<IngredientDefinition, Double> luck = new LinkedHashMap<>();
      lots(from)
          .filter(one -> random.nextDouble() < chance(one))
          .forEach(one -> luck.put(one, random.nextDouble()));
      int wanted = use.size() + count;
      while (use.size() < wanted && !luck.isEmpty()) {
        IngredientDefinition best =
            Collections.max(
                    luck.entrySet(),
                    Comparator.comparingDouble(lot -> novelty(lot.getKey(), lot.getValue())))
                .getKey();
        luck.remove(best);
        if (objection(use, best).isEmpty()) {
          use.add(best.name());
        }
      }
    }

    private Stream<IngredientDefinition> lots(Predicate<IngredientDefinition> from) {
      return drawable.stream().filter(from).filter(one -> use.containsAll(one.requires()));
    }

    /** A failure hides what else its run would have shown, so its likely cause is kept out. */
    private double chance(IngredientDefinition one) {
      return Math.max(LEAST_CHANCE, Math.pow(1 - risks.getOrDefault(one.name(), 0.0), 6));
    }

    /** A pair counts for less with each seed that had it. Luck is worth up to one such seed. */
    private double novelty(IngredientDefinition one, double luck) {
      BitSet own = seedsWith.getOrDefault(one.name(), new BitSet());
      return Stream.concat(Stream.of(one.name()), use.stream())
          .filter(other -> canMeet(one, other))
          .mapToDouble(
              other -> {
                BitSet both = (BitSet) own.clone();
                both.and(seedsWith.getOrDefault(other, new BitSet()));
                return one.weight() / (both.cardinality() + 2 - luck);
              })
          .average()
          .orElseThrow();
    }

    /** What is made for one table has no bearing on another, or on the bank. */
    private boolean canMeet(IngredientDefinition one, String name) {
      return one.kind() == Kind.SETTING
          || Objects.requireNonNull(known.get(name)).kind() == Kind.SETTING
          || Objects.equals(tablesOf.get(one.name()), tablesOf.get(name));
    }
  }

  /**
   * A seed may be slow, but it goes on until it has a tenth of the transfers that the plan names.
   */
  private PlanFile fitted(PlanFile drawn, boolean calm) {
    double minLoad = Math.min(base.pass().minLoad(), LEAST_RATE / Math.max(1, base.load().rate()));
    PlanFile timed = isTimed() ? drawn : drawn.set("duration=" + (calm ? CALM_DURATION : DURATION));
    long planned =
        file.sets("load.rate") ? base.load().rate() * timed.plan().duration().toMillis() / 1000 : 0;
    long share = (long) (Math.min(base.pass().minLoad(), FaultDraw.MIN_LOAD) * planned);
    return timed
        .set("pass.min_load=" + minLoad)
        .set("pass.min_transfers=" + Math.max(base.pass().minTransfers(), share));
  }

  private boolean isTimed() {
    return file.sets("duration")
        || !base.faults().isEmpty()
        || !base.bugs().isEmpty()
        || !base.checks().isEmpty();
  }

  /** Those that require another are drawn last, whatever their kind. */
  private static Predicate<IngredientDefinition> is(Kind kind) {
    return one -> one.kind() == kind && one.requires().isEmpty();
  }

  /** All that it requires, directly or not, apart from what the plan uses anyway. */
  private List<String> required(IngredientDefinition one) {
    List<String> all = new ArrayList<>(Ingredients.required(known, one.name()));
    all.removeAll(given.names());
    return all;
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
    if (one.group().equals(CLUSTER) && !base.store().endpoints().isEmpty()) {
      return Optional.of("your own cluster is of the kind that the plan gives");
    }
    if (draw == null || !draw.contains(one.name())) {
      Optional<String> code = ownCodeUnder(one);
      if (code.isPresent()) {
        return Optional.of(
            "it may change what is taken for granted by the plan's %s, so it is drawn only if ingredients.draw names it"
                .formatted(code.get()));
      }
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
    return objection(with, one);
  }

  /**
   * The team's own code whose conditions a setting would change. A ledger is right only at its own
   * isolation level, on its own kind of cluster and for the operations that it has, and a setting
   * that clashes with some shapes may clash with its tables.
   */
  private Optional<String> ownCodeUnder(IngredientDefinition one) {
    if (one.kind() != Kind.SETTING) {
      return Optional.empty();
    }
    Set<String> keys = one.needs().keySet();
    boolean onlyTunes =
        one.neverWith().isEmpty()
            && keys.stream()
                .allMatch(key -> key.startsWith("store.settings.") || key.equals("load.skew"));
    if (base.store().hasSetup() && !onlyTunes) {
      return Optional.of("setup");
    }
    // These may ask the members about their replication.
    boolean asksTheCluster = !base.checks().isEmpty() || base.question(Effect.READY).isPresent();
    return Optional.of("checks or its command ready")
        .filter(any -> asksTheCluster && one.group().equals(CLUSTER));
  }

  /** Why {@code run} would refuse the plan with this one more, or {@code never} forbids it. */
  private Optional<String> objection(List<String> use, IngredientDefinition one) {
    String added = one.name();
    try {
      Plan plan = using(use, added).plan();
      Set<String> before = inForce(base);
      Set<String> after = inForce(plan);
      if (given.never().stream()
          .anyMatch(names -> after.containsAll(names) && !before.containsAll(names))) {
        return Optional.of("ingredients.never forbids it");
      }
      checks.validate(plan);
      checks.requireRelease(plan.store());
      // The other checks may start the server's program, and only a changed key bears on them.
      if (changesAKey(one)) {
        Preflight.check(plan);
      }
      return Optional.empty();
    } catch (UsageException refused) {
      return Optional.of(
          String.valueOf(refused.getMessage())
              .replaceFirst("^.*ingredients\\.use: (\"" + added + "\" )?", ""));
    }
  }

  /** Every spelling needs the style, which is the default. */
  private static boolean changesAKey(IngredientDefinition one) {
    return one.needs().keySet().stream()
        .anyMatch(key -> one.kind() != Kind.SPELLING || !key.equals("load.style"));
  }

  private Set<String> inForce(Plan plan) {
    return Stream.concat(
            setByThePlan.stream(),
            plan.store().ingredients().inForce(plan.store().kind()).stream()
                .map(IngredientDefinition::name))
        .collect(Collectors.toSet());
  }

  private PlanFile using(List<String> names, String... more) {
    return file.set(
        Stream.concat(names.stream(), Stream.of(more))
            .collect(Collectors.joining("', '", "ingredients.use=['", "']")));
  }
}
