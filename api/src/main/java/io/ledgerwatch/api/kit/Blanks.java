package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Ingredient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Fills the blanks, such as {@code {account}}, in the statements of an ingredient. */
public final class Blanks {
  private static final Pattern BLANK = Pattern.compile("\\{([a-z_]+)}");

  private Blanks() {}

  /** Refuses a blank that is not among the words. */
  public static List<String> fill(Ingredient ingredient, Map<String, String> words) {
    return fill(ingredient, words, List.of());
  }

  /**
   * The same for a spelling. A statement that has a blank of a single leg is repeated for each leg.
   *
   * @param legs the words of each, in order
   */
  public static List<String> fill(
      Ingredient spelling, Map<String, String> whole, List<Map<String, String>> legs) {
    return spelling.sql().stream()
        .flatMap(
            text ->
                isOfOneLeg(text, legs)
                    ? legs.stream().map(leg -> fill(spelling, text, with(whole, leg)))
                    : Stream.of(fill(spelling, text, whole)))
        .toList();
  }

  private static boolean isOfOneLeg(String text, List<Map<String, String>> legs) {
    return !legs.isEmpty()
        && BLANK.matcher(text).results().anyMatch(one -> legs.get(0).containsKey(one.group(1)));
  }

  private static Map<String, String> with(Map<String, String> whole, Map<String, String> leg) {
    Map<String, String> words = new HashMap<>(whole);
    words.putAll(leg);
    return words;
  }

  /** All blanks are filled in one pass, as a name may look like one. */
  public static String fill(Ingredient ingredient, String text, Map<String, String> words) {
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
