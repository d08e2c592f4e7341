package io.ledgerwatch.api;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The start of what a {@link CheckQuery} gave, as text; null stands for no value. Whatever exceeds
 * the limits here is cut off.
 *
 * @param more whether there were further rows
 */
public record CheckRows(List<String> columns, List<List<@Nullable String>> rows, boolean more) {
  public static final int MAX_ROWS = 20;
  public static final int MAX_COLUMNS = 20;
  public static final int MAX_CHARACTERS = 200;

  public CheckRows {
    more |= rows.size() > MAX_ROWS;
    columns = columns.stream().limit(MAX_COLUMNS).map(CheckRows::cut).toList();
    rows = rows.stream().limit(MAX_ROWS).map(CheckRows::cutEach).toList();
  }

  private static List<@Nullable String> cutEach(List<@Nullable String> row) {
    List<@Nullable String> kept = new ArrayList<>();
    for (String value : row.subList(0, Math.min(row.size(), MAX_COLUMNS))) {
      kept.add(value == null ? null : cut(value));
    }
    return kept;
  }

  private static String cut(String text) {
    return text.codePointCount(0, text.length()) <= MAX_CHARACTERS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_CHARACTERS - 3)) + "...";
  }
}
