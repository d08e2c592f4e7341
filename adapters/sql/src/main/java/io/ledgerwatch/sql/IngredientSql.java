package io.ledgerwatch.sql;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.kit.Blanks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

  private static final Pattern COLUMN = Pattern.compile("(?i)\\bAS\\s+([a-z_]+)");
  private static final Pattern ENDS_TRANSACTION =
      Pattern.compile(
          "(?i)^\\s*END\\b|(^|;)\\s*(COMMIT|ABORT|PREPARE\\s+TRANSACTION|ROLLBACK(?!\\s+TO))\\b");

  /** Refuses an unknown blank, and a spelling that would part the legs from their receipt. */
  public void validate(Ingredient ingredient) {
    if (ingredient.kind() != Ingredient.Kind.SPELLING) {
      Map<String, String> words = new HashMap<>(names);
      for (String pick : ingredient.pick()) {
        Blanks.fill(ingredient, pick, words);
        COLUMN.matcher(pick).results().forEach(column -> words.put(column.group(1), ""));
      }
      ingredient.sql().forEach(text -> Blanks.fill(ingredient, text, words));
    } else if (transfer(ingredient, SAMPLE_LEGS).stream()
        .anyMatch(ENDS_TRANSACTION.asPredicate())) {
      throw new IllegalArgumentException(
          "the spelling \"%s\" ends its transaction, which must still get the transfer's receipt"
              .formatted(ingredient.name()));
    }
  }

  /**
   * Runs the picks of an ingredient that is no spelling, and then its statements.
   *
   * @return false if a pick gave no row, so that nothing else was run
   */
  public boolean run(Connection connection, Ingredient job) throws SQLException {
    return run(connection, job, row -> {});
  }

  /** The same, for a server that may tell of a failure in the rows that a statement gives. */
  public boolean run(Connection connection, Ingredient job, Sql.RowSink rows) throws SQLException {
    Optional<List<String>> statements = statements(connection, job, names, 0);
    for (String statement : statements.orElse(List.of())) {
      try {
        Sql.script(connection, Ingredient.text(statement), rows);
      } catch (SQLException e) {
        if (!Ingredient.mayFail(statement)) {
          throw e;
        }
      }
    }
    return statements.isPresent();
  }

  /** The blanks for each row of the first pick, in random order. With no pick, there is one set. */
  List<Map<String, String>> subjects(Connection connection, Ingredient ingredient)
      throws SQLException {
    return ingredient.pick().isEmpty() ? List.of(names) : picked(connection, ingredient, names, 0);
  }

  /** Runs the picks from this one on, and fills the statements. Empty if a pick gives no row. */
  static Optional<List<String>> statements(
      Connection connection, Ingredient ingredient, Map<String, String> words, int pick)
      throws SQLException {
    if (pick >= ingredient.pick().size()) {
      return Optional.of(
          ingredient.sql().stream().map(text -> Blanks.fill(ingredient, text, words)).toList());
    }
    List<Map<String, String>> rows = picked(connection, ingredient, words, pick);
    return rows.isEmpty()
        ? Optional.empty()
        : statements(connection, ingredient, rows.get(0), pick + 1);
  }

  private static List<Map<String, String>> picked(
      Connection connection, Ingredient ingredient, Map<String, String> words, int pick)
      throws SQLException {
    List<Map<String, String>> rows = new ArrayList<>();
    Sql.script(
        connection,
        Blanks.fill(ingredient, ingredient.pick().get(pick), words),
        row -> {
          Map<String, String> more = new HashMap<>(words);
          for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
            more.put(
                row.getMetaData().getColumnLabel(column),
                Objects.requireNonNullElse(row.getString(column), "NULL"));
          }
          rows.add(more);
        });
    Collections.shuffle(rows);
    return rows;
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
