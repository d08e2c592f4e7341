package io.ledgerwatch.mariadb;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.kit.Prefix;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the run's database holds, and whose it is. A table is Ledgerwatch's only if its comment says
 * so under that very name, since {@code CREATE TABLE ... LIKE} and {@code RENAME} keep a comment,
 * and if nobody has added a row, a column or a trigger to it.
 *
 * @param marked the tables that Ledgerwatch made
 * @param others for each table that must stay, what it has of someone else's
 * @param hasNoPrograms whether the database is known to have no routine and no event
 */
record Contents(Set<String> marked, Map<String, String> others, boolean hasNoPrograms) {
  /** The comment of the database, and of each table of an earlier release. */
  static final String MARK = "made by Ledgerwatch";

  static final String IN_USE = "in_use";

  /** MySQL's databases have no comment, so this empty table says that Ledgerwatch made one. */
  static final String OWN_DATABASE = "made_by_ledgerwatch";

  /** The comment of this empty table has the bank's size, if an earlier run made the accounts'. */
  static final String BANK_SIZE = "bank_size";

  private static final Pattern SIZE = Pattern.compile("(?: for ([0-9]{1,18}) accounts)?");
  private static final int NO_SUCH_ROUTINE = 1305;
  private static final Set<Integer> DENIED = Set.of(1044, 1370);

  /** The comment of a table. Without the bank's size, its accounts must be numbered with no gap. */
  static String comment(Database database, String table, OptionalLong accounts) {
    return MARK
        + " as "
        + database.name()
        + "."
        + table
        + (accounts.isPresent() ? " for " + accounts.getAsLong() + " accounts" : "");
  }

  /** What one node shows. */
  static Contents of(Connection connection, Database database) throws SQLException {
    Set<String> marked = new TreeSet<>();
    Map<String, String> others = new TreeMap<>();
    Map<String, String> comments = comments(connection, database);
    Optional<Matcher> size = mark(database, BANK_SIZE, comments.getOrDefault(BANK_SIZE, ""));
    for (Map.Entry<String, String> table : comments.entrySet()) {
      String name = table.getKey();
      Optional<Matcher> mark = mark(database, name, table.getValue());
      if (mark.isEmpty()) {
        others.put(name, "the table " + name.replaceAll("\\p{Cntrl}", "?"));
      } else {
        marked.add(name);
        addition(connection, database, name, size.orElse(mark.get()).group(1))
            .ifPresent(what -> others.put(name, what + " in the table " + name));
      }
    }
    return new Contents(marked, others, hasNoPrograms(connection, database));
  }

  /** Whether Ledgerwatch made this table, whatever is in it now. */
  static boolean isMarked(Connection connection, Database database, String table)
      throws SQLException {
    return mark(database, table, comments(connection, database).getOrDefault(table, ""))
        .isPresent();
  }

  /** A node may have tables and rows that the others lack, and DDL reaches them all. */
  Contents and(Contents node) {
    Set<String> allMarked = new TreeSet<>(marked);
    allMarked.addAll(node.marked);
    Map<String, String> allOthers = new TreeMap<>(node.others);
    allOthers.putAll(others);
    return new Contents(allMarked, allOthers, hasNoPrograms && node.hasNoPrograms);
  }

  boolean mayDrop(String table) {
    return marked.contains(table) && !others.containsKey(table);
  }

  private static Map<String, String> comments(Connection connection, Database database)
      throws SQLException {
    return Sql.list(
            connection,
            row -> Map.entry(row.getString(1), String.valueOf(row.getString(2))),
            "SELECT table_name, table_comment FROM information_schema.tables WHERE table_schema = ?",
            database.name())
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static Optional<Matcher> mark(Database database, String table, String comment) {
    String start = comment.equals(MARK) ? MARK : comment(database, table, OptionalLong.empty());
    boolean known =
        table.equals(IN_USE)
            || table.equals(OWN_DATABASE)
            || table.equals(BANK_SIZE)
            || table.equals(MariaInventory.TABLE)
            || database.table(table).isPresent();
    return known && comment.startsWith(start)
        ? Optional.of(SIZE.matcher(comment.substring(start.length()))).filter(Matcher::matches)
        : Optional.empty();
  }

  private static Optional<String> addition(
      Connection connection, Database database, String name, @Nullable String accounts)
      throws SQLException {
    Optional<SqlTable> table = database.table(name);
    String columns =
        "SELECT column_name FROM information_schema.columns WHERE table_schema = ?"
            + " AND table_name = ? AND column_name NOT IN ('id', ?)";
    String column = table.map(SqlTable::column).orElse("id");
    if (Sql.text(connection, columns, database.name(), name, column).isPresent()) {
      return Optional.of("a column");
    }
    String triggers =
        "SELECT 1 FROM information_schema.triggers WHERE event_object_schema = ?"
            + " AND event_object_table = ?";
    if (Sql.text(connection, triggers, database.name(), name).isPresent()) {
      return Optional.of("a trigger");
    }
    String quoted = database.quoted() + "." + name;
    String foreign;
    if (table.isEmpty()) {
      foreign = "TRUE";
    } else if (table.get() == SqlTable.ACCOUNT) {
      foreign =
          "id < 0 OR id >= "
              + Objects.requireNonNullElse(accounts, "(SELECT count(*) FROM " + quoted + ")");
    } else {
      foreign =
          "id < 0 OR id >= "
              + Keys.FIRST_STRAY
              + " OR (CONVERT(body USING latin1) RLIKE '^"
              + Prefix.RECEIPT
              + "$') IS NOT TRUE";
    }
    return Sql.text(connection, "SELECT id FROM " + quoted + " WHERE " + foreign + " LIMIT 1")
        .map(id -> "the row with the id " + id);
  }

  /**
   * A login with no privilege on routines or events is shown none, and may still drop them with
   * their database. Only a statement that needs the privilege tells the two cases apart.
   */
  private static boolean hasNoPrograms(Connection connection, Database database)
      throws SQLException {
    String routines = "SELECT 1 FROM information_schema.routines WHERE routine_schema = ?";
    String events = "SELECT 1 FROM information_schema.events WHERE event_schema = ?";
    try {
      if (Sql.text(connection, routines + " UNION " + events, database.name(), database.name())
          .isEmpty()) {
        Sql.execute(connection, "SHOW EVENTS FROM " + database.quoted());
        Sql.execute(connection, "CALL " + database.quoted() + ".`" + UUID.randomUUID() + "`()");
      }
      return false;
    } catch (SQLException e) {
      int code = e.getErrorCode();
      if (code == NO_SUCH_ROUTINE || DENIED.contains(code) || Database.namesNoTable(e)) {
        return code == NO_SUCH_ROUTINE;
      }
      throw e;
    }
  }
}
