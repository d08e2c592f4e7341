package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.api.Ingredient.Kind;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Ingredients;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The plans that a shrink tries in order to find the ingredients that a failure needs. */
final class FewerIngredients {
  private static final String STATEMENT = io.ledgerwatch.audit.Kind.WRONG_STATEMENT.label() + "-";

  private FewerIngredients() {}

  /**
   * The likeliest cuts first: what the finding does not point to, all ingredients, all but the
   * spellings or the jobs, one kind, half of a kind, and then each. A table whose rule is broken
   * always stays.
   *
   * @param finding the id of the failure
   */
  static List<Plan> of(Plan plan, String finding) {
    List<IngredientDefinition> all =
        plan.store().ingredients().use().stream().filter(one -> !isSize(one)).toList();
    Set<List<IngredientDefinition>> cuts = new LinkedHashSet<>();
    Set<String> tables = tablesOf(plan, finding);
    cuts.add(all.stream().filter(one -> !bearsOn(plan, one, tables)).toList());
    cuts.add(all);
    for (Kind kept : List.of(Kind.SPELLING, Kind.UPKEEP)) {
      if (tables.isEmpty() && all.stream().anyMatch(one -> one.kind() == kept)) {
        cuts.add(all.stream().filter(one -> one.kind() != kept && one.group().isEmpty()).toList());
      }
    }
    for (Kind kind : Kind.values()) {
      cuts.add(all.stream().filter(one -> one.kind() == kind).toList());
    }
    for (Kind kind : Kind.values()) {
      List<IngredientDefinition> alike = all.stream().filter(one -> one.kind() == kind).toList();
      cuts.add(alike.subList(0, alike.size() / 2));
      cuts.add(alike.subList(alike.size() / 2, alike.size()));
    }
    all.forEach(one -> cuts.add(List.of(one)));
    return cuts.stream()
        .filter(cut -> !cut.isEmpty() && Collections.disjoint(names(cut), tables))
        .map(cut -> without(plan, cut))
        .toList();
  }

  /** The further tables whose rule a finding is about. There are none if it is about the bank. */
  static Set<String> tablesOf(Plan plan, String finding) {
    return tablesOf(known(plan), finding);
  }

  static Set<String> tablesOf(Map<String, IngredientDefinition> known, String finding) {
    return finding.startsWith(STATEMENT)
        ? tables(known, finding.substring(STATEMENT.length()))
        : Set.of();
  }

  private static Map<String, IngredientDefinition> known(Plan plan) {
    return plan.store().ingredients().known(plan.store().kind());
  }

  /** The further tables that an ingredient is, or is made for. */
  static Set<String> tables(Map<String, IngredientDefinition> known, String name) {
    return Stream.concat(Stream.of(name), Ingredients.required(known, name).stream())
        .filter(one -> known.containsKey(one) && known.get(one).kind() == Kind.TABLE)
        .collect(Collectors.toSet());
  }

  private static boolean bearsOn(Plan plan, IngredientDefinition one, Set<String> tables) {
    return one.kind() == Kind.SETTING || tables(known(plan), one.name()).equals(tables);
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
