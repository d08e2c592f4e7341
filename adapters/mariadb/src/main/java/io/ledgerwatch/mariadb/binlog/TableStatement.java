package io.ledgerwatch.mariadb.binlog;

import static io.ledgerwatch.mariadb.binlog.ColumnOrder.key;

import io.ledgerwatch.mariadb.binlog.TableChange.Altered;
import io.ledgerwatch.mariadb.binlog.TableChange.Created;
import io.ledgerwatch.mariadb.binlog.TableChange.Placed;
import io.ledgerwatch.mariadb.binlog.TableChange.Replaced;
import io.ledgerwatch.mariadb.binlog.TableChange.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads statements that make, alter or rename tables, as {@code SHOW BINLOG EVENTS} gives them. */
final class TableStatement {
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

  private static final Pattern PARTITIONING =
      Pattern.compile("(?i)PARTITION BY|REMOVE PARTITIONING");

  private TableStatement() {}

  /** What they do, in order. */
  static List<TableChange> changes(List<String> statements) {
    return statements.stream().flatMap(statement -> changes(words(statement)).stream()).toList();
  }

  private static List<TableChange> changes(Deque<String> words) {
    String current = take(words, "use") ? name(words) : "";
    take(words, ";");
    List<String> opening = new ArrayList<>();
    while (!words.isEmpty() && !take(words, "TABLE") && !take(words, "TABLES")) {
      opening.add(words.remove().toUpperCase(Locale.ROOT));
    }
    boolean conditional = takeCondition(words);
    Table table = tableName(words, current);
    String verb = String.join(" ", opening);
    if (verb.matches("ALTER( ONLINE)?( IGNORE)?")) {
      return altered(table, clauses(withoutPartitioning(words)), current);
    }
    if (!conditional && verb.matches("CREATE( OR REPLACE)?")) {
      return created(table, words, current);
    }
    if (!conditional && verb.equals("RENAME")) {
      return renamed(table, words, current);
    }
    // Any other statement may have replaced each table that it names.
    List<TableChange> unknown = new ArrayList<>(List.of(new Replaced(table, null)));
    while (!verb.startsWith("CREATE") && !words.isEmpty()) {
      String word = words.remove();
      if (Stream.of("RENAME", "TO").anyMatch(word::equalsIgnoreCase)) {
        unknown.add(new Replaced(newName(words, current), null));
      }
    }
    return unknown;
  }

  private static List<TableChange> created(Table table, Deque<String> words, String current) {
    boolean bracket = take(words, "(");
    if (take(words, "LIKE")) {
      return List.of(replaced(table, tableName(words, current)));
    }
    if (!bracket || words.stream().anyMatch("SELECT"::equalsIgnoreCase)) {
      return List.of(new Replaced(table, null));
    }
    List<Placed> columns =
        clauses(words).stream()
            .filter(definition -> !isAboutNoColumn(definition))
            .map(definition -> new Placed(key(name(definition)), false, null, any -> true))
            .toList();
    return List.of(new Created(table), new Altered(table, Set.of(), Map.of(), columns, false));
  }

  private static List<TableChange> renamed(Table first, Deque<String> words, String current) {
    List<TableChange> changes = new ArrayList<>();
    for (Deque<String> pair : clauses(words)) {
      Table old = changes.isEmpty() ? first : tableName(pair, current);
      takeWait(pair);
      changes.add(replaced(newName(pair, current), old));
    }
    return changes;
  }

  private static List<TableChange> altered(
      Table table, List<Deque<String>> clauses, String current) {
    Set<String> dropped = new HashSet<>();
    Map<String, String> redefined = new HashMap<>();
    List<Placed> placed = new ArrayList<>();
    boolean versioning =
        clauses.stream().anyMatch(one -> "VERSIONING".equalsIgnoreCase(one.peekLast()));
    List<TableChange> changes = new ArrayList<>();
    for (Deque<String> clause : clauses) {
      String verb = name(clause).toUpperCase(Locale.ROOT);
      if (isAboutNoColumn(clause)) {
        continue;
      }
      if (!take(clause, "COLUMN") && verb.equals("RENAME")) {
        changes.add(replaced(newName(clause, current), table));
        continue;
      }
      boolean conditional = takeCondition(clause);
      switch (verb) {
        case "ADD" -> {
          for (Deque<String> added : take(clause, "(") ? clauses(clause) : List.of(clause)) {
            if (!isAboutNoColumn(added)) {
              String key = key(name(added));
              placed.add(placed(key, added, had -> !conditional || !had.contains(key)));
            }
          }
        }
        case "DROP" -> dropped.add(key(name(clause)));
        case "MODIFY", "CHANGE", "RENAME" -> {
          String old = key(name(clause));
          take(clause, "TO");
          String key = verb.equals("MODIFY") ? old : key(name(clause));
          redefined.put(old, key);
          Placed column = placed(key, clause, had -> !conditional || had.contains(old));
          if (column.first() || column.after() != null) {
            placed.add(column);
          }
        }
        default -> {}
      }
    }
    changes.add(0, new Altered(table, dropped, redefined, placed, versioning));
    return changes;
  }

  /** Only the statements that name the run's database are read, so other tables are unknown. */
  private static Replaced replaced(Table table, Table by) {
    return new Replaced(table, by.database().equals(table.database()) ? by : null);
  }

  /** A change of partitions follows the last clause with no comma, and moves no column. */
  private static Deque<String> withoutPartitioning(Deque<String> words) {
    Deque<String> before = new ArrayDeque<>();
    for (String word : words) {
      if (PARTITIONING.matcher(before.peekLast() + " " + word).matches()) {
        before.removeLast();
        break;
      }
      before.add(word);
    }
    return before;
  }

  private static boolean isAboutNoColumn(Deque<String> clause) {
    return NO_COLUMN.matcher(String.join(" ", clause)).lookingAt();
  }

  private static Placed placed(
      String key, Deque<String> definition, Predicate<List<String>> applies) {
    String last = Objects.requireNonNullElse(definition.pollLast(), "");
    return "AFTER".equalsIgnoreCase(definition.peekLast())
        ? new Placed(key, false, key(LoggedStatement.unquoted(last)), applies)
        : new Placed(key, last.equalsIgnoreCase("FIRST"), null, applies);
  }

  private static Table newName(Deque<String> words, String currentDatabase) {
    Stream.of("TO", "AS").forEach(filler -> take(words, filler));
    return tableName(words, currentDatabase);
  }

  private static void takeWait(Deque<String> words) {
    if (!take(words, "NOWAIT") && take(words, "WAIT")) {
      words.poll();
    }
  }

  /** Splits at the commas that are in no brackets, as far as the bracket that ends the list. */
  private static List<Deque<String>> clauses(Deque<String> words) {
    takeWait(words);
    List<Deque<String>> clauses = new ArrayList<>(List.of(new ArrayDeque<>()));
    int depth = 0;
    for (String word : words) {
      depth += word.equals("(") ? 1 : word.equals(")") ? -1 : 0;
      if (depth < 0) {
        break;
      }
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

  private static Table tableName(Deque<String> words, String currentDatabase) {
    String first = name(words);
    return take(words, ".") ? new Table(first, name(words)) : new Table(currentDatabase, first);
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
