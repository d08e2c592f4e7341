package io.ledgerwatch.sql;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.kit.Blanks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Fills the blanks in the statements of an ingredient, for any SQL store.
 *
 * @param names what stands for the blanks that name the run's objects, such as {@code account}
 */
public record IngredientSql(Map<String, String> names) {
  /** A transfer of one unit between the first two accounts, for trying a spelling out. */
  public static final SortedMap<Long, Long> SAMPLE_LEGS = new TreeMap<>(Map.of(0L, -1L, 1L, 1L));

  private static final Pattern ENDS_TRANSACTION =
      Pattern.compile(
          "(?i)^\\s*END\\b|(^|;)\\s*(COMMIT|ABORT|PREPARE\\s+TRANSACTION|ROLLBACK(?!\\s+TO))\\b");

  /** Refuses an unknown blank, and a spelling that would part the legs from their receipt. */
  public void validate(Ingredient ingredient) {
    if (ingredient.kind() != Ingredient.Kind.SPELLING) {
      job(ingredient);
    } else if (transfer(ingredient, SAMPLE_LEGS).stream()
        .anyMatch(ENDS_TRANSACTION.asPredicate())) {
      throw new IllegalArgumentException(
          "the spelling \"%s\" ends its transaction, which must still get the transfer's receipt"
              .formatted(ingredient.name()));
    }
  }

  /** The statements of a shape or an upkeep job. */
  public List<String> job(Ingredient job) {
    return Blanks.fill(job, names);
  }

  /**
   * The statements of one transfer. One that speaks of a single leg is repeated for each, in the
   * order of the accounts, so that two transfers lock their rows in the same order.
   *
   * @param legs the change to each account
   */
  public List<String> transfer(Ingredient spelling, SortedMap<Long, Long> legs) {
    Map<String, String> whole = new HashMap<>(names);
    whole.put("ids", commas(legs.keySet()));
    whole.put("changes", commas(legs.values()));
    whole.put(
        "legs",
        legs.entrySet().stream()
            .map(leg -> "(" + leg.getKey() + ", " + leg.getValue() + ")")
            .collect(Collectors.joining(", ")));
    List<Map<String, String>> each = new ArrayList<>();
    // The brackets keep a minus before a negative change from starting a comment.
    legs.forEach(
        (id, change) ->
            each.add(Map.of("id", "" + id, "change", "(" + change + ")", "leg", "" + each.size())));
    return Blanks.fill(spelling, whole, each);
  }

  private static String commas(Collection<Long> numbers) {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(", "));
  }
}
