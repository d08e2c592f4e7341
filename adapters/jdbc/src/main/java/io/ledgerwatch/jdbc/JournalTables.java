package io.ledgerwatch.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.sql.Dialect;
import io.ledgerwatch.sql.LedgerNames;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlChecks;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The names and definitions of a run's tables in one dialect. */
class JournalTables implements Dialect {
  static final String JOURNAL = "journal";
  static final String CUT = "cut";

  /** It shows that Ledgerwatch made the other tables, and which run holds them. */
  static final String OWNER = "ledgerwatch_owner";

  /** The tables that each claim makes anew. */
  static final List<String> DATA = List.of("account", "receipt", "marker", JOURNAL, CUT);

  private final DialectFile dialect;
  private final String prefix;

  JournalTables(DialectFile dialect, String prefix) {
    this.dialect = dialect;
    this.prefix = prefix.replaceFirst("/\\z", "");
    if (!this.prefix.matches("[a-z][a-z0-9_]{0,39}")) {
      throw new IllegalArgumentException(
          "store.prefix becomes part of the tables' names, so it must start with a small letter, and have at most 40 small letters, digits and underscores");
    }
  }

  DialectFile dialect() {
    return dialect;
  }

  String prefix() {
    return prefix;
  }

  String name(String table) {
    return spelled("table").replace("{table}", table);
  }

  @Override
  public String name(SqlTable table) {
    return name(table.label());
  }

  /** A key of the dialect, with the run's prefix in it. */
  String spelled(String key) {
    return dialect.text(key).replace("{prefix}", prefix);
  }

  String lockAccount() {
    return spelled("lock_account").replace("{account}", name(SqlTable.ACCOUNT));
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
    return "CREATE TABLE %s (%s, PRIMARY KEY (id)) %s"
        .formatted(name(table), columns, dialect.text("table_options"));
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

  /** All names are Ledgerwatch's own, and need no quotes. */
  @Override
  public String identifier(String name) {
    return name;
  }

  @Override
  public void beginSnapshot(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    for (String statement : dialect.statements("begin_snapshot")) {
      Sql.execute(connection, statement);
    }
    // Most databases take the snapshot at the first read of a table.
    Sql.text(connection, "SELECT body FROM " + name(SqlTable.MARKER) + " WHERE id = 0");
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
