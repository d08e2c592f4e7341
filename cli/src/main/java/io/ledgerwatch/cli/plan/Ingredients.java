package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.Ingredient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A plan's {@code [ingredients]}.
 *
 * @param use those that the run has
 * @param draw the names that a campaign may draw; null if the plan leaves that to the default
 * @param never what a campaign must not draw: each is one name, or several that may not meet
 * @param defined those that the plan or its files define, and those in use, by name
 */
public record Ingredients(
    List<IngredientDefinition> use,
    @Nullable List<String> draw,
    List<List<String>> never,
    Map<String, IngredientDefinition> defined) {
  public static final Ingredients NONE = new Ingredients(List.of(), null, List.of(), Map.of());

  /** In {@code draw}, it stands for every ingredient. */
  public static final String ALL = "all";

  public List<String> names() {
    return use.stream().map(IngredientDefinition::name).toList();
  }

  /** All that the plan can name. Its own definition of a name replaces the bundled one. */
  public Map<String, IngredientDefinition> known(String storeKind) {
    Map<String, IngredientDefinition> known = new TreeMap<>(IngredientReader.bundled(storeKind));
    known.putAll(defined);
    return known;
  }

  /**
   * The same for a plan that a campaign has stored. Its secrets are masked, so it may not be valid.
   */
  public static Map<String, IngredientDefinition> knownTo(String storeKind, String plan) {
    Map<String, IngredientDefinition> known = new TreeMap<>(IngredientReader.bundled(storeKind));
    known.putAll(
        IngredientReader.all(
            PlanFile.of("the plan", plan).root().table("ingredients").table("define")));
    return known;
  }

  /** All that an ingredient requires, directly or not. */
  public static List<String> required(Map<String, IngredientDefinition> known, String name) {
    List<String> all = new ArrayList<>(List.of(name));
    for (int i = 0; i < all.size(); i++) {
      Stream.ofNullable(known.get(all.get(i)))
          .flatMap(each -> each.requires().stream())
          .filter(other -> !all.contains(other))
          .forEach(all::add);
    }
    return all.subList(1, all.size());
  }

  /** Those in use, and those that they always bring along. */
  public List<IngredientDefinition> drawnIn(String storeKind) {
    return Stream.concat(use.stream(), implied(storeKind).filter(one -> !one.requires().isEmpty()))
        .toList();
  }

  /** All that a run has: those in use, those that they bring along, and the routine statements. */
  public List<IngredientDefinition> inForce(String storeKind) {
    return Stream.concat(use.stream(), implied(storeKind)).toList();
  }

  /** Those that the adapter has to run, the routine statements among them. */
  List<Ingredient> withStatements(String storeKind) {
    return Stream.concat(
            drawnIn(storeKind).stream()
                .flatMap(
                    one -> Stream.concat(one.preparation().stream(), Stream.of(one.ingredient()))),
            implied(storeKind)
                .filter(one -> one.requires().isEmpty())
                .map(one -> one.ingredient().asRoutine()))
        .filter(one -> one.kind() != Ingredient.Kind.SETTING)
        .toList();
  }

  /** The statements for a throwaway cluster's follower, which has none of the tables and shapes. */
  public List<Ingredient> ofTheOwnFollower(String storeKind) {
    Map<String, IngredientDefinition> known = known(storeKind);
    return withStatements(storeKind).stream()
        .filter(one -> one.kind() == Ingredient.Kind.STATEMENT)
        .filter(
            one ->
                one.onFollower()
                    || Objects.requireNonNull(known.get(one.name())).requires().isEmpty())
        .map(
            one ->
                new Ingredient(one.name(), one.kind(), one.pick(), one.sql(), false, one.routine()))
        .toList();
  }

  /** A follower that somebody else feeds is asked only the routine statements of its own kind. */
  List<Ingredient> ofAFollower(String kind) {
    return new Ingredients(List.of(), null, never, Map.of()).withStatements(kind);
  }

  private Stream<IngredientDefinition> implied(String storeKind) {
    List<String> names = names();
    return known(storeKind).values().stream()
        .filter(one -> one.always() && names.containsAll(one.requires()))
        .filter(one -> !names.contains(one.name()) && !never.contains(List.of(one.name())));
  }

  /** The definitions are written out, so that the plan shows its SQL and needs no other file. */
  void write(ObjectNode root) {
    ObjectNode to = root.objectNode();
    names().forEach(name -> to.withArrayProperty("use").add(name));
    if (draw != null) {
      draw.forEach(to.putArray("draw")::add);
    }
    never.forEach(names -> to.withArrayProperty("never").add(String.join(" + ", names)));
    defined.forEach(
        (name, one) -> to.withObjectProperty("define").set(name, one.source().deepCopy()));
    if (!to.isEmpty()) {
      root.set("ingredients", to);
    }
  }
}
