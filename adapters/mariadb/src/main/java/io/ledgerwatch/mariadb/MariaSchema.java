package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.StartNote;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The run's tables, and the rules for taking and clearing them. Only what {@link Contents} knows to
 * be Ledgerwatch's is dropped. The empty table {@code in_use} stands from the claim to the release;
 * a cluster orders its DDL, so of two claims at once only one can create it.
 */
record MariaSchema(Database database) {
  private static final int EXISTS = 1050;

  /** A foreign key bars MariaDB's DROP, MySQL's DROP, or a TRUNCATE. */
  private static final Set<Integer> REFERENCED = Set.of(1451, 3730, 1701);

  /** Long enough for several heartbeats of a live run. */
  private static final Duration QUIET = Duration.ofMillis(1500);

  /** Leaves the database held. The three tables are gone, or else empty. */
  void claim(Connection connection, Contents contents) throws SQLException {
    if (!contents.others().isEmpty()) {
      throw foreign(contents.others().values().iterator().next());
    }
    HiddenTriggers hidden = new HiddenTriggers(database);
    for (SqlTable table : SqlTable.values()) {
      if (isOnlyEmptied(connection, contents, table.label())
          && hidden.leadOutOf(connection, table)) {
        throw foreign("a trigger in the table " + table.label());
      }
    }
    createDatabase(connection);
    try {
      createTable(connection, "TABLE", Contents.IN_USE, "", OptionalLong.empty());
    } catch (SQLException e) {
      if (e.getErrorCode() != EXISTS) {
        throw e;
      }
      throw held();
    }
    if (!clearTables(connection, contents)) {
      release(connection);
      throw foreign("a foreign key that refers to a table of the last run");
    }
  }

  /**
   * Drops what the last run's setup made, if it had one.
   *
   * @param others gives {@link LedgerRemoval#others} of all members
   */
  void dropLedger(
      Connection connection,
      boolean evenIfHeld,
      Supplier<Set<Catalog.Item>> others,
      List<MariaServer> members)
      throws SQLException {
    if (Contents.isMarked(connection, database, MariaInventory.TABLE)) {
      if (!evenIfHeld && Contents.isMarked(connection, database, Contents.IN_USE)) {
        throw held();
      }
      if (evenIfHeld && Contents.isMarked(connection, database, SqlTable.MARKER.label())) {
        requireQuiet(connection);
      }
      requireTriggersShown(connection);
      new LedgerRemoval(database).drop(connection, others.get(), members);
    }
  }

  /** Makes the list for a setup, in a database that has just been claimed. */
  void expectSetup(Connection connection) throws SQLException {
    requireTriggersShown(connection);
    List<Catalog.Entry> present = new MariaInventory(database).present(connection);
    if (!present.isEmpty()) {
      throw foreign(present.get(0).item().name().replaceAll("\\p{Cntrl}", "?"));
    }
    createTable(
        connection, "TABLE", MariaInventory.TABLE, MariaInventory.COLUMNS, OptionalLong.empty());
  }

  void release(Connection connection) throws SQLException {
    if (Contents.isMarked(connection, database, Contents.IN_USE)) {
      alterTables(connection, "DROP TABLE IF EXISTS " + database.quoted() + "." + Contents.IN_USE);
    }
  }

  void remove(Connection connection, Contents contents) throws SQLException {
    if (contents.marked().contains(SqlTable.MARKER.label())) {
      requireQuiet(connection);
    }
    var unused = clearTables(connection, contents);
    release(connection);
    // Others have had time to add something since the contents were read.
    Contents now = Contents.of(connection, database);
    Contents left = contents.and(now);
    boolean dropped = Set.of(Contents.OWN_DATABASE).containsAll(now.marked());
    if (dropped && left.others().isEmpty() && left.hasNoPrograms() && madeDatabase(connection)) {
      Sql.execute(connection, "DROP DATABASE " + database.quoted());
    } else if (!left.others().isEmpty() && left.mayDrop(Contents.OWN_DATABASE)) {
      alterTables(
          connection, "DROP TABLE IF EXISTS " + database.quoted() + "." + Contents.OWN_DATABASE);
    }
  }

  /** Says what {@link #remove} has left of Ledgerwatch's, and why. */
  List<String> remains(Connection connection) throws SQLException {
    Contents left = Contents.of(connection, database);
    List<String> stays = new ArrayList<>();
    for (String table : left.marked()) {
      if (isOnlyEmptied(connection, left, table)) {
        stays.add(
            "But the table %s stays, as it may have a trigger. A login needs TRIGGER on %s to see that it has none."
                .formatted(table, database.quoted()));
      } else if (!Set.of(Contents.OWN_DATABASE, Contents.BANK_SIZE).contains(table)) {
        stays.add(
            "But the table %s stays, for %s."
                .formatted(table, left.others().getOrDefault(table, "a foreign key onto it")));
      }
    }
    if (stays.isEmpty() && left.others().isEmpty() && madeDatabase(connection)) {
      stays.add(
          "The database %s stays, as it may hold routines or events. A login needs EXECUTE and EVENT on it to see that it has none."
              .formatted(database.quoted()));
    }
    return stays;
  }

  void create(Connection connection, OptionalLong accounts, Map<StartNote, String> notes)
      throws SQLException {
    createDatabase(connection);
    boolean hasSetup = database.columns().setup().isPresent();
    if (accounts.isPresent()
        && !hasSetup
        && Contents.isMarked(connection, database, SqlTable.ACCOUNT.label())) {
      createTable(connection, "TABLE IF NOT EXISTS", Contents.BANK_SIZE, "", accounts);
    }
    for (SqlTable table : SqlTable.values()) {
      if (table != SqlTable.ACCOUNT || !hasSetup) {
        create(connection, table, accounts, notes);
      }
    }
  }

  private void create(
      Connection connection, SqlTable table, OptionalLong accounts, Map<StartNote, String> notes)
      throws SQLException {
    boolean account = table == SqlTable.ACCOUNT;
    String columns = ", " + table.column() + (account ? " bigint" : " varbinary(255)");
    if (table == SqlTable.MARKER) {
      columns = StartNote.COMMITS.clause(notes) + columns + StartNote.COLUMNS.clause(notes);
    }
    createTable(
        connection,
        "TABLE IF NOT EXISTS",
        table.label(),
        columns,
        account ? accounts : OptionalLong.empty());
  }

  private void requireTriggersShown(Connection connection) throws SQLException {
    if (new HiddenTriggers(database).arePossible(connection)) {
      throw new IllegalArgumentException(
          "to make or remove a setup's tables, the login needs GRANT ALL ON "
              + database.quoted()
              + ".*");
    }
  }

  private IllegalArgumentException held() {
    return new IllegalArgumentException(
        "another run holds the database "
            + database.quoted()
            + "; choose another store.prefix or, if that run was killed, remove its tables with"
            + " `ledgerwatch clean PLAN`");
  }

  private IllegalArgumentException foreign(String what) {
    return new IllegalArgumentException(
        "the database %s holds data that Ledgerwatch did not write, such as %s; choose another store.prefix"
            .formatted(database.quoted(), what));
  }

  private boolean madeDatabase(Connection connection) throws SQLException {
    if (database.product() == Product.MYSQL) {
      return Contents.isMarked(connection, database, Contents.OWN_DATABASE);
    }
    String comment = "SELECT schema_comment FROM information_schema.schemata WHERE schema_name = ?";
    return Sql.text(connection, comment, database.name()).equals(Optional.of(Contents.MARK));
  }

  private void createDatabase(Connection connection) throws SQLException {
    String create = "CREATE DATABASE IF NOT EXISTS " + database.quoted();
    String present = "SELECT 1 FROM information_schema.schemata WHERE schema_name = ?";
    if (database.product() == Product.MARIADB) {
      Sql.execute(connection, create + " COMMENT '" + Contents.MARK + "'");
    } else if (Sql.text(connection, present, database.name()).isEmpty()) {
      Sql.execute(connection, create);
      createTable(
          connection, "TABLE IF NOT EXISTS", Contents.OWN_DATABASE, "", OptionalLong.empty());
    }
  }

  private void createTable(
      Connection connection, String how, String name, String moreColumns, OptionalLong accounts)
      throws SQLException {
    String comment = Contents.comment(database, name, accounts);
    alterTables(
        connection,
        "CREATE %s %s.%s (id bigint PRIMARY KEY%s) ENGINE = InnoDB COMMENT '%s'"
            .formatted(
                how,
                database.quoted(),
                name,
                moreColumns,
                comment.replace("\\", "\\\\").replace("'", "''")));
  }

  /** Whether it is a table of the last run's that may have a trigger, and so is not dropped. */
  private boolean isOnlyEmptied(Connection connection, Contents contents, String table)
      throws SQLException {
    return database.table(table).isPresent()
        && contents.mayDrop(table)
        && new HiddenTriggers(database).arePossible(connection);
  }

  /** False if the server kept one as it was, because someone's table refers to it. */
  private boolean clearTables(Connection connection, Contents contents) throws SQLException {
    Set<String> referenced = new HashSet<>();
    for (SqlTable table : SqlTable.values()) {
      String how = "DROP TABLE IF EXISTS ";
      if (isOnlyEmptied(connection, contents, table.label())) {
        // A replica that lacks the table would stop at TRUNCATE.
        create(connection, table, OptionalLong.empty(), Map.of());
        how = "TRUNCATE TABLE ";
      }
      if (contents.mayDrop(table.label())
          && !unlessReferenced(connection, how + database.name(table))) {
        referenced.add(table.label());
      }
    }
    String accounts = SqlTable.ACCOUNT.label();
    if (contents.mayDrop(Contents.BANK_SIZE)
        && !referenced.contains(accounts)
        && !contents.others().containsKey(accounts)) {
      alterTables(connection, "DROP TABLE IF EXISTS " + Contents.BANK_SIZE);
    }
    return referenced.isEmpty();
  }

  /** Drops or empties a table. False if the server refuses, because another table refers to it. */
  boolean unlessReferenced(Connection connection, String ddl) throws SQLException {
    try {
      alterTables(connection, ddl);
      return true;
    } catch (SQLException e) {
      if (!REFERENCED.contains(e.getErrorCode())) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Filters judge DDL by the current database. With none, a replica that skips the database would
   * still try to make its tables, and stop.
   */
  void alterTables(Connection connection, String ddl) throws SQLException {
    Sql.execute(connection, "USE " + database.quoted());
    Sql.execute(connection, ddl);
  }

  private void requireQuiet(Connection connection) throws SQLException {
    String markers =
        "SELECT body FROM " + database.name(SqlTable.MARKER) + " ORDER BY id LIMIT 1000";
    List<String> before = Sql.list(connection, row -> row.getString(1), markers);
    Sql.execute(connection, "DO SLEEP(" + QUIET.toMillis() / 1000.0 + ")");
    if (!before.equals(Sql.list(connection, row -> row.getString(1), markers))) {
      throw new IllegalArgumentException(
          "another run is using the database "
              + database.quoted()
              + "; stop it, or choose another store.prefix");
    }
  }
}
