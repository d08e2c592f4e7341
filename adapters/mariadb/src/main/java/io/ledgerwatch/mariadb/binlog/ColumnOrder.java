package io.ledgerwatch.mariadb.binlog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order of a table's columns, as its {@code ALTER TABLE} statements change it.
 *
 * @param keys one for each column. They stand for names, which a note has no room for
 */
record ColumnOrder(List<String> keys) {
  private static final Pattern WORD =
      Pattern.compile(
          "(?s)(?<comment>/\\*M?!\\d*+|\\*/|/\\*.*?\\*/|(?:#|--\\s)[^\\n]*+)"
              + "|'(?:[^'\\\\]|\\\\.)*+'|\"\"|"
              + LoggedStatement.NAME
              + "|\\S");

  /** What follows ADD, DROP or RENAME in a clause that is about no column. */
  private static final Pattern NO_COLUMN =
      Pattern.compile(
          "(?i)(INDEX|KEY|UNIQUE|PRIMARY|FOREIGN|FULLTEXT|SPATIAL|CONSTRAINT|CHECK|PARTITION"
              + "|SYSTEM VERSIONING|PERIOD (FOR|IF))\\b");

  /** A column that goes to the front, behind another, or with neither to the end. */
  private record Placed(String key, boolean first, @Nullable String after) {}

  static String key(String name) {
    return Integer.toUnsignedString(name.toLowerCase(Locale.ROOT).hashCode(), Character.MAX_RADIX);
  }

  /** -1 if it has no such column. */
  int placeOf(String name) {
    return keys.indexOf(key(name));
  }

  /**
   * The order after a statement, as {@code SHOW BINLOG EVENTS} gives it. Nothing if that may have
   * put another table in this one's place.
   */
  Optional<ColumnOrder> after(String statement, String database, String table) {
    Deque<String> words = words(statement);
    String current = take(words, "use") ? name(words) : "";
    take(words, ";");
    boolean alters = take(words, "ALTER");
    boolean creates = take(words, "CREATE");
    while (!words.isEmpty() && !take(words, "TABLE") && !take(words, "TABLES")) {
      words.remove();
    }
    takeCondition(words);
    List<String> ours = List.of(database, table);
    boolean isOurs = tableName(words, current).equals(ours);
    if (alters && isOurs) {
      return altered(clauses(words));
    }
    while (!creates && !isOurs && !words.isEmpty()) {
      String word = words.remove();
      if (Stream.of("RENAME", "TO").anyMatch(word::equalsIgnoreCase)) {
        Stream.of("TO", "AS").forEach(filler -> take(words, filler));
        isOurs = tableName(words, current).equals(ours);
      }
    }
    return isOurs ? Optional.empty() : Optional.of(this);
  }

  /** As the servers do: first all drops and new names at once, and then each placement in turn. */
  private Optional<ColumnOrder> altered(List<Deque<String>> clauses) {
    List<String> order = new ArrayList<>(keys);
    Map<String, String> renamed = new HashMap<>();
    List<Placed> placed = new ArrayList<>();
    for (Deque<String> clause : clauses) {
      String verb = name(clause).toUpperCase(Locale.ROOT);
      if (NO_COLUMN.matcher(String.join(" ", clause)).lookingAt()) {
        continue;
      }
      boolean saysColumn = take(clause, "COLUMN");
      boolean conditional = takeCondition(clause);
      switch (verb) {
        case "ADD" -> {
          for (Deque<String> added : take(clause, "(") ? clauses(clause) : List.of(clause)) {
            String key = key(name(added));
            if (!conditional || !keys.contains(key)) {
              placed.add(placed(key, added));
            }
          }
        }
        case "DROP" -> order.remove(key(name(clause)));
        case "MODIFY", "CHANGE", "RENAME" -> {
          if (verb.equals("RENAME") && !saysColumn) {
            return Optional.empty();
          }
          String old = key(name(clause));
          take(clause, "TO");
          Placed column = placed(verb.equals("MODIFY") ? old : key(name(clause)), clause);
          renamed.put(old, column.key);
          if ((column.first || column.after != null) && (!conditional || keys.contains(old))) {
            placed.add(column);
          }
        }
        default -> {}
      }
    }
    order.replaceAll(key -> renamed.getOrDefault(key, key));
    for (Placed column : placed) {
      order.remove(column.key);
      int last = column.after == null ? order.size() : order.indexOf(column.after) + 1;
      order.add(column.first ? 0 : last, column.key);
    }
    return Optional.of(new ColumnOrder(order));
  }

  private static Placed placed(String key, Deque<String> definition) {
    String last = Objects.requireNonNullElse(definition.pollLast(), "");
    return "AFTER".equalsIgnoreCase(definition.peekLast())
        ? new Placed(key, false, key(LoggedStatement.unquoted(last)))
        : new Placed(key, last.equalsIgnoreCase("FIRST"), null);
  }

  /** Splits at the commas that are in no brackets. */
  private static List<Deque<String>> clauses(Deque<String> words) {
    if (!take(words, "NOWAIT") && take(words, "WAIT")) {
      words.poll();
    }
    List<Deque<String>> clauses = new ArrayList<>(List.of(new ArrayDeque<>()));
    int depth = 0;
    for (String word : words) {
      depth += word.equals("(") ? 1 : word.equals(")") ? -1 : 0;
      if (depth == 0 && word.equals(",")) {
        clauses.add(new ArrayDeque<>());
      } else {
        clauses.get(clauses.size() - 1).add(word);
      }
    }
    return clauses;
  }

  private static Deque<String> words(String statement) {
    Deque<String> words = new ArrayDeque<>();
    for (Matcher word = WORD.matcher(statement); word.find(); ) {
      if (word.group("comment") == null) {
        words.add(word.group());
      }
    }
    return words;
  }

  private static List<String> tableName(Deque<String> words, String currentDatabase) {
    String first = name(words);
    return take(words, ".") ? List.of(first, name(words)) : List.of(currentDatabase, first);
  }

  private static String name(Deque<String> words) {
    return LoggedStatement.unquoted(Objects.requireNonNullElse(words.poll(), ""));
  }

  /** Takes {@code IF EXISTS} or {@code IF NOT EXISTS}. */
  private static boolean takeCondition(Deque<String> words) {
    take(words, "IF");
    take(words, "NOT");
    return take(words, "EXISTS");
  }

  private static boolean take(Deque<String> words, String keyword) {
    return keyword.equalsIgnoreCase(words.peek()) && words.poll() != null;
  }
}
