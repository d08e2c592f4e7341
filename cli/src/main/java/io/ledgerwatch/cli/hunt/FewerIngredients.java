package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.api.Ingredient.Kind;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Ingredients;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The plans that a shrink tries in order to find the ingredients that a failure needs. Each
 * ingredient has a chance of being needed, which the finding suggests and each try corrects. See
 * journal/shrink.md.
 */
final class FewerIngredients {
  /** A plan that has all that the failure needs is taken to fail in this share of its runs. */
  private static final double STRIKES = 0.8;

  /** So many of the ingredients that a finding points to are usually needed. */
  private static final double USUALLY_NEEDED = 1.5;

  private static final double UNLIKELY = 0.02;
  private static final double POSSIBLE = 0.3;
  private static final double LIKELY = 0.9;

  private final Plan plan;
  private final Symptom symptom;

  /** All that may be dropped. A table whose rule is broken always stays. */
  private final List<IngredientDefinition> all;

  FewerIngredients(Plan plan, Symptom symptom) {
    this.plan = plan;
    this.symptom = symptom;
    all =
        plan.store().ingredients().use().stream()
            .filter(one -> !isSize(one) && !symptom.tables().contains(one.name()))
            .toList();
  }

  /** Without what the finding does not point to. */
  Plan focused() {
    List<IngredientDefinition> cut = all.stream().filter(one -> !symptom.mayComeFrom(one)).toList();
    return cut.isEmpty() ? plan : without(plan, cut);
  }

  /**
   * First the cut that can be expected to drop the most, and then each ingredient by itself.
   *
   * @param hits the plans of the runs that have failed in the same way
   * @param misses those of the other runs, also of those that are under way
   * @param tries an ingredient is needed once so many runs have missed that lacked nothing else
   */
  Stream<Plan> next(List<Plan> hits, List<Plan> misses, int tries) {
    List<List<IngredientDefinition>> lacks =
        misses.stream()
            .filter(miss -> miss.faults().equals(plan.faults()))
            .map(miss -> all.stream().filter(one -> !has(miss, one)).toList())
            .filter(lacked -> !lacked.isEmpty())
            .toList();
    Map<String, Double> chances = chances(hits, lacks);
    List<IngredientDefinition> open =
        all.stream()
            .filter(one -> lacks.stream().filter(withDependents(one)::containsAll).count() < tries)
            .sorted(Comparator.comparingDouble(one -> -noneNeeded(withDependents(one), chances)))
            .toList();

    List<IngredientDefinition> best = List.of();
    for (int count = 1; count <= open.size(); count++) {
      List<IngredientDefinition> cut = open.subList(0, count);
      if (count * noneNeeded(cut, chances) > best.size() * noneNeeded(best, chances)) {
        best = cut;
      }
    }
    return Stream.concat(Stream.of(best), open.stream().map(List::of))
        .filter(cut -> !cut.isEmpty())
        .map(cut -> without(plan, cut));
  }

  /** By Bayes' rule, a miss makes each ingredient that it lacked more likely to be needed. */
  private Map<String, Double> chances(List<Plan> hits, List<List<IngredientDefinition>> lacks) {
    Map<String, Double> chances = new HashMap<>();
    for (IngredientDefinition one : all) {
      boolean cleared = hits.stream().anyMatch(hit -> !has(hit, one));
      chances.put(one.name(), cleared ? UNLIKELY : firstGuess(one));
    }
    for (List<IngredientDefinition> lacked : lacks) {
      double misses = 1 - STRIKES * noneNeeded(lacked, chances);
      lacked.forEach(one -> chances.merge(one.name(), misses, (was, by) -> was / by));
    }
    return chances;
  }

  /** A failure that needs a fault, or names its spelling, seldom needs much else. */
  private double firstGuess(IngredientDefinition one) {
    if (symptom.names(one)) {
      return LIKELY;
    }
    if (one.kind() == Kind.SETTING || !symptom.mayComeFrom(one) || !plan.faults().isEmpty()) {
      return one.group().isEmpty() ? UNLIKELY : 3 * UNLIKELY;
    }
    long alike =
        all.stream()
            .filter(other -> other.kind() != Kind.SETTING && symptom.mayComeFrom(other))
            .count();
    return Math.min(POSSIBLE, USUALLY_NEEDED / alike) / (symptom.spelling().isPresent() ? 3 : 1);
  }

  private static double noneNeeded(List<IngredientDefinition> cut, Map<String, Double> chances) {
    return cut.stream()
        .mapToDouble(one -> 1 - chances.getOrDefault(one.name(), 0.0))
        .reduce(1, (a, b) -> a * b);
  }

  private List<IngredientDefinition> withDependents(IngredientDefinition one) {
    return all.stream()
        .filter(
            other ->
                other.equals(one)
                    || Ingredients.required(symptom.known(), other.name()).contains(one.name()))
        .toList();
  }

  private static boolean has(Plan plan, IngredientDefinition one) {
    return plan.store().ingredients().names().contains(one.name());
  }

  /** The same plan, with its bank's size no longer tied to a setting. */
  static Plan withoutSize(Plan plan) {
    List<IngredientDefinition> sizes =
        plan.store().ingredients().use().stream().filter(FewerIngredients::isSize).toList();
    return sizes.isEmpty() ? plan : without(plan, sizes);
  }

  /** Dropping such a setting would make the bank larger, so it goes with the accounts instead. */
  private static boolean isSize(IngredientDefinition one) {
    return one.kind() == Kind.SETTING && one.needs().keySet().equals(Set.of("bank.accounts"));
  }

  /**
   * A setting takes its keys along, unless another ingredient needs them. The keys that other kinds
   * need stay, since the plan itself may have set those.
   */
  private static Plan without(Plan plan, List<IngredientDefinition> cut) {
    List<IngredientDefinition> kept = new ArrayList<>(plan.store().ingredients().use());
    kept.removeAll(cut);
    while (kept.removeIf(one -> !names(kept).containsAll(one.requires()))) {
      // What required a dropped ingredient goes too, and then what required that.
    }
    List<String> gone = new ArrayList<>(plan.store().ingredients().defined().keySet());
    gone.removeAll(names(kept));
    plan.store().ingredients().defined().values().stream()
        .filter(one -> one.always() && names(kept).containsAll(one.requires()))
        .forEach(one -> gone.remove(one.name()));
    ObjectNode tree = (ObjectNode) plan.toTree();
    ObjectNode table = tree.withObjectProperty("ingredients").without("draw");
    table
        .withArrayProperty("never")
        .removeIf(entry -> gone.stream().anyMatch(entry.asString()::contains));
    ArrayNode use = table.putArray("use");
    kept.forEach(one -> use.add(one.name()));
    table.withObjectProperty("define").remove(gone);
    cut.stream()
        .flatMap(
            one ->
                one.kind() == Kind.SETTING && !isSize(one)
                    ? one.needs().keySet().stream()
                    : Stream.empty())
        .filter(key -> kept.stream().noneMatch(one -> one.needs().containsKey(key)))
        .forEach(key -> remove(tree, key));
    return PlanFile.of("the smaller plan", Plan.toToml(tree)).pastPlan();
  }

  private static List<String> names(List<IngredientDefinition> some) {
    return some.stream().map(IngredientDefinition::name).toList();
  }

  private static void remove(ObjectNode tree, String key) {
    JsonPointer path = JsonPointer.compile("/" + key.replace('.', '/'));
    tree.withObject(path.head()).remove(path.last().getMatchingProperty());
  }
}
