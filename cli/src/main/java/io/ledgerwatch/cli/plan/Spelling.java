package io.ledgerwatch.cli.plan;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.Collectors;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Helps with a name that is not known. */
public final class Spelling {
  private static final int MAX_LISTED = 24;

  private Spelling() {}

  /** A constant as a plan writes it, such as {@code power-loss}. */
  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Words that give the nearest valid name, and then the others. */
  public static String hint(String given, Collection<String> valid) {
    String lower = given.toLowerCase(Locale.ROOT);
    String nearest =
        valid.stream()
            .min(
                Comparator.comparing(
                    name -> LevenshteinDistance.getDefaultInstance().apply(lower, name)))
            .orElseThrow();
    String listed = valid.stream().limit(MAX_LISTED).collect(Collectors.joining(", "));
    return "did you mean \"%s\"? (valid: %s%s)"
        .formatted(nearest, listed, valid.size() > MAX_LISTED ? ", ..." : "");
  }
}
