package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.kit.Release;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One ingredient as its file describes it. docs/ingredients.md explains each key.
 *
 * @param needs for keys of the plan, the values at which it is safe; the first is the default
 * @param requires the ingredients that a run must have too
 * @param always whether every run that has those gets it, with no draw
 * @param sessions how many repeat a companion at once
 * @param group empty, or the name of settings from which a seed draws exactly one
 * @param rest between two runs of an upkeep job or a companion
 * @param ownCluster whether it leaves nothing behind, and so may run on a team's own cluster
 * @param preparation what a spelling or a job has run once before the load, as a shape is
 * @param neverWith the names of the ingredients that it does not go with
 * @param source its table in the file
 */
public record IngredientDefinition(
    Ingredient ingredient,
    Release leastRelease,
    Map<String, List<String>> needs,
    List<String> requires,
    boolean always,
    int sessions,
    String group,
    int weight,
    Duration rest,
    boolean ownCluster,
    Optional<Ingredient> preparation,
    List<String> neverWith,
    JsonNode source) {
  public static final Release ANY_RELEASE = new Release(0, 0, 0);

  private static final Pattern MAY_NEED =
      Pattern.compile("(bank|load|store\\.options|store\\.settings)\\.\\w+");

  static IngredientDefinition read(PlanTable parent, String name) {
    if (!name.matches("[a-z][a-z0-9-]{0,39}")) {
      throw parent.error(name, "an ingredient's name has small letters, digits and hyphens");
    }
    PlanTable table =
        parent
            .table(name)
            .only(
                "kind",
                "manual",
                "least_release",
                "needs",
                "requires",
                "always",
                "sessions",
                "on",
                "pick",
                "sql",
                "prepare",
                "never_with",
                "group",
                "weight",
                "rest",
                "own_cluster")
            .require("kind");
    Ingredient.Kind kind = table.choice("kind", List.of(Ingredient.Kind.values()), Spelling::word);
    List<String> sql = table.texts("sql");
    if (kind == Ingredient.Kind.SETTING) {
      table
          .require("needs")
          .forbid("a setting has no statements", "pick", "sql", "prepare", "own_cluster", "always");
    } else if (sql.isEmpty()) {
      throw table.error("sql", "is missing; give a list of statements");
    } else {
      table.forbid("is for a setting", "group");
    }
    boolean companion = kind == Ingredient.Kind.COMPANION;
    if (kind != Ingredient.Kind.UPKEEP && !companion) {
      table.forbid("is for an upkeep job or a companion", "rest", "sessions");
    }
    if (kind != Ingredient.Kind.UPKEEP && kind != Ingredient.Kind.STATEMENT) {
      table.forbid("is for an upkeep job or a statement", "on");
    }
    if (kind == Ingredient.Kind.SPELLING) {
      table.forbid("is not for a spelling", "pick", "always");
    }
    if (table.flag("always", false)) {
      table.forbid("does not go with always", "needs", "least_release");
    }
    if (table.flag("always", false) && kind != Ingredient.Kind.STATEMENT) {
      table.require("requires");
    }
    List<String> prepare = table.texts("prepare");
    if (!prepare.isEmpty()) {
      table.forbid("does not go with prepare, which leaves something behind", "own_cluster");
    }
    Map<String, List<String>> needs = needs(table.table("needs"));
    if (kind == Ingredient.Kind.SPELLING) {
      needs.putIfAbsent("load.style", List.of("relative"));
    }
    table.text("manual", "");
    return new IngredientDefinition(
        new Ingredient(
            name,
            kind,
            table.texts("pick"),
            sql,
            table.has("on")
                && table.choice("on", List.of("primary", "follower")).equals("follower"),
            false),
        Release.in(table.text("least_release", "0") + ".0")
            .orElseThrow(() -> table.expected("least_release", "a release such as \"17\"")),
        needs,
        table.texts("requires"),
        table.flag("always", false),
        table.count("sessions", companion ? 2 : 1, 1, 16),
        table.text("group", ""),
        table.count("weight", 1, 0, 100),
        table.time("rest", Duration.ofMillis(companion ? 5 : 1000), Duration.ofMillis(1)),
        table.flag("own_cluster", kind == Ingredient.Kind.SETTING),
        Optional.of(new Ingredient(name, Ingredient.Kind.SHAPE, prepare))
            .filter(any -> !prepare.isEmpty()),
        table.texts("never_with"),
        ((ObjectNode) parent.value(name)).deepCopy());
  }

  public String name() {
    return ingredient.name();
  }

  public Ingredient.Kind kind() {
    return ingredient.kind();
  }

  /** Whether it has the SQL that comes with Ledgerwatch, also if a seed's plan has a copy. */
  public boolean isBundledFor(String storeKind) {
    IngredientDefinition bundled = IngredientReader.bundled(storeKind).get(name());
    return bundled != null && bundled.ingredient.equals(ingredient);
  }

  /** Whether it is a setting whose values the plan gives by itself. */
  public boolean isSetIn(PlanFile file) {
    PlanTable root = file.root();
    return kind() == Ingredient.Kind.SETTING
        && needs.entrySet().stream()
            .allMatch(
                need ->
                    root.given(need.getKey())
                        .filter(
                            is ->
                                need.getValue().stream()
                                    .anyMatch(value -> IngredientReader.same(is, value)))
                        .isPresent());
  }

  private static Map<String, List<String>> needs(PlanTable table) {
    Map<String, List<String>> needs = new TreeMap<>();
    for (String key : table.keys()) {
      JsonNode given = table.value(key);
      List<JsonNode> values = given.isArray() ? given.valueStream().toList() : List.of(given);
      if (!MAY_NEED.matcher(key).matches()) {
        throw table.error(
            key,
            "expected a key of bank, load, store.options or store.settings in quotes, as in \"load.skew\"");
      }
      if (values.isEmpty() || !values.stream().allMatch(JsonNode::isValueNode)) {
        throw table.expected(key, "a value, or a list of values");
      }
      needs.put(key, values.stream().map(JsonNode::asString).toList());
    }
    return needs;
  }
}
