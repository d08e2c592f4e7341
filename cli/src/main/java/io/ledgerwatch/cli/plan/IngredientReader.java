package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.Ingredient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** Reads {@code [ingredients]}, the files that it names, and the bundled files. */
final class IngredientReader {
  private static final Map<String, Map<String, IngredientDefinition>> BUNDLED =
      new ConcurrentHashMap<>();

  /** The folders that a store has beside its own. Of two definitions of a name, the last counts. */
  private static final Map<String, List<String>> SHARED =
      Map.of(
          "postgresql", List.of("bank"),
          "mysql", List.of("bank", "innodb"),
          "mariadb", List.of("bank", "innodb"),
          "etcd", List.of("bank"),
          "mongodb", List.of("bank"));

  /** The table of a file that names pieces of SQL which its ingredients share. */
  private static final String PHRASES = "phrases";

  private IngredientReader() {}

  /** It comes before the other tables are read, as it adds the keys that the ingredients need. */
  static Ingredients read(PlanTable root) {
    if (!root.has("ingredients")) {
      return Ingredients.NONE;
    }
    PlanTable table = root.table("ingredients").only("use", "draw", "never", "files", "define");
    Map<String, IngredientDefinition> defined = new TreeMap<>();
    table.texts("files").forEach(f -> defined.putAll(all(PlanFile.read(table.resolve(f)).root())));
    defined.putAll(all(table.table("define")));
    Map<String, IngredientDefinition> known =
        new Ingredients(List.of(), null, List.of(), defined)
            .known(root.table("store").name("kind", Plan.Store.DEFAULT_KIND));

    List<IngredientDefinition> use = find(table, "use", table.texts("use"), known);
    List<String> draw = table.has("draw") ? table.texts("draw") : null;
    if (!List.of(Ingredients.ALL).equals(draw)) {
      find(table, "draw", table.texts("draw"), known);
    }
    List<List<String>> never =
        table.texts("never").stream().map(one -> List.of(one.split("\\s*\\+\\s*", -1))).toList();
    never.forEach(names -> find(table, "never", names, known));

    for (IngredientDefinition one : use) {
      defined.put(one.name(), one);
      if (!table.texts("use").containsAll(one.requires())) {
        throw table.error(
            "use",
            "\"%s\" requires %s too".formatted(one.name(), String.join(" and ", one.requires())));
      }
    }
    meetNeeds(root, table, use);
    new Ingredients(use, draw, never, defined)
        .drawnIn(root.table("store").name("kind", Plan.Store.DEFAULT_KIND))
        .forEach(one -> defined.put(one.name(), one));
    return new Ingredients(use, draw, never, defined);
  }

  /** Those that come with Ledgerwatch for this {@code store.kind}. */
  static Map<String, IngredientDefinition> bundled(String storeKind) {
    return BUNDLED.computeIfAbsent(
        storeKind,
        kind -> {
          Map<String, IngredientDefinition> all = new TreeMap<>();
          Stream.concat(SHARED.getOrDefault(kind, List.of()).stream(), Stream.of(kind))
              .flatMap(
                  folder ->
                      Stream.of(Ingredient.Kind.values())
                          .map(
                              each ->
                                  "ingredients/%s/%s.toml".formatted(folder, Spelling.word(each))))
              .filter(name -> PlanFile.class.getResource(name) != null)
              .forEach(name -> all.putAll(resource(name)));
          return all;
        });
  }

  /** A bundled file can list further ones in its folder. */
  private static Map<String, IngredientDefinition> resource(String name) {
    PlanTable table = PlanFile.of(name, PlanFile.resource(name)).root();
    if (!table.has("files")) {
      return all(table);
    }
    Map<String, IngredientDefinition> all = new HashMap<>();
    table.texts("files").forEach(file -> all.putAll(resource(name.replaceFirst("[^/]+$", file))));
    return all;
  }

  static Map<String, IngredientDefinition> all(PlanTable table) {
    Map<String, IngredientDefinition> all = new HashMap<>();
    Map<String, String> phrases = table.table(PHRASES).asTexts();
    for (String name : table.keys()) {
      if (!name.equals(PHRASES)) {
        List.of("pick", "sql").forEach(key -> expand(table.table(name), key, phrases));
        all.put(name, IngredientDefinition.read(table, name));
      }
    }
    return all;
  }

  /** It changes the table itself, so that a plan which holds that needs no phrases. */
  private static void expand(PlanTable ingredient, String key, Map<String, String> phrases) {
    List<String> texts = ingredient.texts(key);
    for (int i = 0; i < texts.size(); i++) {
      String text = texts.get(i);
      for (Map.Entry<String, String> phrase : phrases.entrySet()) {
        text = text.replace("{" + phrase.getKey() + "}", phrase.getValue().strip());
      }
      ((ArrayNode) ingredient.value(key)).set(i, text);
    }
  }

  private static List<IngredientDefinition> find(
      PlanTable table, String key, List<String> names, Map<String, IngredientDefinition> known) {
    List<IngredientDefinition> found = new ArrayList<>();
    for (String name : names.stream().distinct().toList()) {
      IngredientDefinition one = known.get(name);
      if (one == null) {
        throw table.error(
            key,
            "\"%s\" is not known; %s"
                .formatted(
                    name,
                    known.isEmpty()
                        ? "this store.kind has no bundled ingredients, so check how that is spelled"
                        : Spelling.hint(name, known.keySet())));
      }
      found.add(one);
    }
    return List.copyOf(found);
  }

  /** A key that the plan leaves out gets the first value that suits all. No other is changed. */
  private static void meetNeeds(PlanTable root, PlanTable table, List<IngredientDefinition> use) {
    Map<String, List<String>> possible = new TreeMap<>();
    for (IngredientDefinition one : use) {
      one.needs()
          .forEach(
              (key, safe) -> {
                List<String> before =
                    possible.getOrDefault(key, root.given(key).map(List::of).orElse(safe));
                List<String> left =
                    before.stream().filter(a -> safe.stream().anyMatch(b -> same(a, b))).toList();
                if (left.isEmpty()) {
                  throw table.error(
                      "use",
                      "\"%s\" needs %s = %s, but it is %s"
                          .formatted(
                              one.name(),
                              key,
                              String.join(" or ", safe),
                              String.join(" or ", before)));
                }
                possible.put(key, left);
              });
    }
    possible.forEach((key, values) -> root.supply(key, values.get(0)));
  }

  static boolean same(String one, String other) {
    JsonNode a = PlanFile.value(one);
    JsonNode b = PlanFile.value(other);
    return (a.isNumber() && b.isNumber())
        ? a.doubleValue() == b.doubleValue()
        : one.equalsIgnoreCase(other);
  }
}
