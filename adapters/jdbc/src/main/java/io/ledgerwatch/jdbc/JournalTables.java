package io.ledgerwatch.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.sql.Dialect;
import io.ledgerwatch.sql.IngredientSql;
import io.ledgerwatch.sql.LedgerNames;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlChecks;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The names and definitions of a run's tables in one dialect. */
public final class JournalTables implements Dialect {
  public static final String JOURNAL = "journal";
  public static final String CUT = "cut";

  /** It shows that Ledgerwatch made the other tables, and which run holds them. */
  static final String OWNER = "ledgerwatch_owner";

  /** The tables that each claim makes anew. */
  static final List<String> DATA = List.of("account", "receipt", "marker", JOURNAL, CUT);

  private static final int LONGEST_LIST = 1_000;
  private static final Pattern BLANK =
      Pattern.compile("\\{(prefix|" + OWNER + "|" + String.join("|", DATA) + ")}");

  private final DialectFile dialect;
  private final String prefix;

  private final UnaryOperator<String> names;

  /** {@code names} gives a table's name in a statement. */
  public JournalTables(DialectFile dialect, String prefix, UnaryOperator<String> names) {
    this.dialect = dialect;
    this.prefix = prefix;
    this.names = names;
  }

  /** With the names that the dialect gives. */
  static JournalTables under(String storePrefix, DialectFile dialect) {
    String prefix = storePrefix.replaceFirst("/\\z", "");
    if (!prefix.matches("[a-z][a-z0-9_]{0,39}")) {
      throw new IllegalArgumentException(
          "store.prefix becomes part of the tables' names, so it must start with a small letter, and have at most 40 small letters, digits and underscores");
    }
    String pattern = dialect.text("table").replace("{prefix}", prefix);
    return new JournalTables(dialect, prefix, table -> pattern.replace("{table}", table));
  }

  JournalTables in(DialectFile other) {
    return new JournalTables(other, prefix, names);
  }

  DialectFile dialect() {
    return dialect;
  }

  String prefix() {
    return prefix;
  }

  String name(String table) {
    return names.apply(table);
  }

  @Override
  public String name(SqlTable table) {
    return name(table.label());
  }

  /** What stands for the blanks of an ingredient. */
  public IngredientSql blanks() {
    return new IngredientSql(
        Map.of(
            "schema",
            prefix,
            "account",
            name(SqlTable.ACCOUNT),
            "receipt",
            name(SqlTable.RECEIPT),
            "marker",
            name(SqlTable.MARKER)));
  }

  Cuts cuts() {
    return new Cuts(name(CUT));
  }

  /** A key of the dialect, with the run's prefix and tables in it. */
  String spelled(String key) {
    return fill(dialect.text(key));
  }

  List<String> statements(String key) {
    return dialect.statements(key).stream().map(this::fill).toList();
  }

  private String fill(String text) {
    return BLANK
        .matcher(text)
        .replaceAll(
            blank ->
                Matcher.quoteReplacement(
                    blank.group(1).equals("prefix") ? prefix : name(blank.group(1))));
  }

  /** Locks an account, and gives its latest balance if it has a row. */
  Optional<Long> lockAccount(Connection connection, long id) throws SQLException {
    List<String> lockAccount = statements("lock_account");
    int last = lockAccount.size() - 1;
    for (String statement : lockAccount.subList(0, last)) {
      Sql.update(connection, statement, id);
    }
    return Sql.list(connection, row -> row.getLong(1), lockAccount.get(last), id).stream()
        .findFirst();
  }

  String create(String table) {
    String number = dialect.text("number_type") + " NOT NULL";
    String longText = dialect.text("long_text_type") + " NOT NULL";
    String columns =
        switch (table) {
          case "account" -> "id %s, balance %1$s".formatted(number);
          case JOURNAL -> "id %s, body %s".formatted(dialect.text("journal_id"), longText);
          case CUT -> "id %s, previous_id %1$s, body %s".formatted(number, longText);
          default -> "id %s, body %s NOT NULL".formatted(number, dialect.text("text_type"));
        };
    return "CREATE TABLE %s (%s, %s) %s"
        .formatted(name(table), columns, dialect.text("primary_key"), spelled("table_options"));
  }

  /** For the refusal of {@link #create}'s statement: the keys that may be at fault. */
  static String keysOf(String table) {
    String types =
        switch (table) {
          case "account" -> "number_type";
          case JOURNAL -> "journal_id, long_text_type";
          case CUT -> "number_type, long_text_type";
          default -> "number_type, text_type";
        };
    return "the dialect's keys " + types + ", primary_key and table_options";
  }

  /** A value as a statement's parameter. */
  static Object parameter(SqlTable table, byte[] value) {
    String text = new String(value, UTF_8);
    return table == SqlTable.ACCOUNT ? Long.valueOf(text) : text;
  }

  @Override
  public LedgerNames columns() {
    return LedgerNames.PLAIN;
  }

  @Override
  public String limit(int rows) {
    return dialect.text("limit").replace("{rows}", Integer.toString(rows));
  }

  /** Some databases take no more than 1,000 values in one list. */
  @Override
  public PreparedStatement byIds(Connection connection, String select, long[] ids)
      throws SQLException {
    StringJoiner lists = new StringJoiner(") OR id IN (", select + " IN (", ")");
    for (int from = 0; from < ids.length; from += LONGEST_LIST) {
      lists.add(
          Arrays.stream(ids, from, Math.min(ids.length, from + LONGEST_LIST))
              .mapToObj(Long::toString)
              .collect(Collectors.joining(",")));
    }
    return connection.prepareStatement(lists.toString());
  }

  /** All names are Ledgerwatch's own, and need no quotes. */
  @Override
  public String identifier(String name) {
    return name;
  }

  @Override
  public void beginSnapshot(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    connection.rollback(); // An earlier question may have begun a transaction.
    List<String> statements = statements("begin_snapshot");
    if (statements.isEmpty()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    }
    for (String statement : statements) {
      Sql.execute(connection, statement);
    }
    // Most databases take the snapshot at the first read of a table.
    Sql.text(connection, "SELECT body FROM " + name(SqlTable.MARKER) + " WHERE id = 0");
  }

  /** A driver may lose track of a transaction that a statement ends. */
  @Override
  public void endSnapshot(Connection connection) throws SQLException {
    connection.rollback();
  }

  @Override
  public SqlChecks checks() {
    throw new IllegalStateException("the adapter has told the launcher that it takes no checks");
  }

  /** A copy that lacks a table lacks its history too, so it counts as one that does not answer. */
  @Override
  public boolean lacksTable(Connection connection, SQLException failure) {
    return false;
  }
}
