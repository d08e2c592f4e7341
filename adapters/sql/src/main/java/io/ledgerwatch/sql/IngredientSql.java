package io.ledgerwatch.sql;

import io.ledgerwatch.api.Ingredient;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Fills the blanks in the statements of an ingredient, for any SQL store.
 *
 * @param names what stands for the blanks that name the run's objects, such as {@code account}
 */
public record IngredientSql(Map<String, String> names) {
  /** A transfer of one unit between the first two accounts, for trying a spelling out. */
  public static final SortedMap<Long, Long> SAMPLE_LEGS = new TreeMap<>(Map.of(0L, -1L, 1L, 1L));

  private static final Pattern BLANK = Pattern.compile("\\{([a-z_]+)}");
  private static final Pattern OF_ONE_LEG = Pattern.compile("\\{(id|change)}");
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
    return job.sql().stream().map(text -> fill(job, text, names)).toList();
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
    return spelling.sql().stream()
        .flatMap(
            text ->
                OF_ONE_LEG.matcher(text).find()
                    ? legs.entrySet().stream().map(leg -> fill(spelling, text, with(whole, leg)))
                    : Stream.of(fill(spelling, text, whole)))
        .toList();
  }

  private static String commas(Collection<Long> numbers) {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(", "));
  }

  /** The brackets keep a minus before a negative change from starting a comment. */
  private static Map<String, String> with(Map<String, String> whole, Map.Entry<Long, Long> leg) {
    Map<String, String> words = new HashMap<>(whole);
    words.put("id", leg.getKey().toString());
    words.put("change", "(" + leg.getValue() + ")");
    return words;
  }

  /** All blanks are filled in one pass, as a name may look like one. */
  private static String fill(Ingredient ingredient, String text, Map<String, String> words) {
    return BLANK
        .matcher(text)
        .replaceAll(
            blank -> {
              String word = words.get(blank.group(1));
              if (word == null) {
                throw new IllegalArgumentException(
                    "the ingredient \"%s\" has the unknown blank %s; there are: %s"
                        .formatted(
                            ingredient.name(),
                            blank.group(),
                            String.join(", ", new TreeSet<>(words.keySet()))));
              }
              return Matcher.quoteReplacement(word);
            });
  }
}
