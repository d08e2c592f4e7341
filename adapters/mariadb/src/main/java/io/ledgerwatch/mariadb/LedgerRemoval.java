package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.Catalog.Item;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Drops what the last run's setup made, unless something of another's depends on it. */
record LedgerRemoval(Database database) {

  /** What a member has that is not the setup's. Refuses if any of that depends on what is. */
  Set<Item> others(Connection connection) throws SQLException {
    MariaInventory inventory = new MariaInventory(database);
    Set<Item> own =
        Contents.isMarked(connection, database, MariaInventory.TABLE)
            ? inventory.own(connection)
            : Set.of();
    Catalog catalog = new Catalog(database);
    for (Catalog.Use use : catalog.uses(connection)) {
      boolean here = use.schema().equals(database.name());
      for (Item item : here && own.contains(use.user()) ? Set.<Item>of() : own) {
        if (catalog.needs(use, item)) {
          throw stays(item, (here ? "" : use.schema() + ".") + use.user().name());
        }
      }
    }
    return inventory.present(connection).stream()
        .map(Catalog.Entry::item)
        .filter(item -> !own.contains(item))
        .collect(Collectors.toSet());
  }

  /** Drops all that is listed, and the list. A name that is another's on any member stays. */
  void drop(Connection connection, Set<Item> others, List<MariaServer> members)
      throws SQLException {
    Set<Item> own = new HashSet<>(new MariaInventory(database).listed(connection));
    own.removeAll(others);
    dropAll(connection, own, "EVENT", "VIEW");
    dropTables(connection, names(own, "TABLE"));
    dropAll(connection, own, "FUNCTION", "PROCEDURE");
    for (String host : names(own, MariaInventory.LOGIN)) {
      new SetupLogin(database, List.of()).drop(connection, host);
    }
    for (String host : names(own, MariaInventory.UNLOGGED_LOGIN)) {
      new SetupLogin(database, members).drop(connection, host);
    }
    new MariaSchema(database).alterTables(connection, "DROP TABLE " + MariaInventory.TABLE);
  }

  private void dropAll(Connection connection, Set<Item> own, String... kinds) throws SQLException {
    for (String kind : kinds) {
      for (String name : names(own, kind)) {
        new MariaSchema(database)
            .alterTables(connection, "DROP " + kind + " IF EXISTS " + database.identifier(name));
      }
    }
  }

  /**
   * The server checks foreign keys, since it also knows those of tables that the login cannot see.
   * So tables that refer to one another in a circle must first lose their own.
   */
  private void dropTables(Connection connection, List<String> tables) throws SQLException {
    List<String> left = dropUnreferenced(connection, tables);
    String keys =
        "SELECT constraint_name FROM information_schema.referential_constraints"
            + " WHERE constraint_schema = ? AND table_name = ?";
    for (String table : left) {
      for (String key :
          Sql.list(connection, row -> row.getString(1), keys, database.name(), table)) {
        new MariaSchema(database)
            .alterTables(
                connection,
                "ALTER TABLE %s DROP FOREIGN KEY %s"
                    .formatted(database.identifier(table), database.identifier(key)));
      }
    }
    left = dropUnreferenced(connection, left);
    if (!left.isEmpty()) {
      throw stays(new Item("TABLE", left.get(0)), "a table of another database");
    }
  }

  /** Gives the tables that are left once no more can be dropped. */
  private List<String> dropUnreferenced(Connection connection, List<String> tables)
      throws SQLException {
    List<String> left = new ArrayList<>();
    for (String table : tables) {
      String drop = "DROP TABLE IF EXISTS " + database.identifier(table);
      if (!new MariaSchema(database).unlessReferenced(connection, drop)) {
        left.add(table);
      }
    }
    return left.size() == tables.size() ? left : dropUnreferenced(connection, left);
  }

  private static List<String> names(Set<Item> items, String kind) {
    return items.stream()
        .filter(item -> item.kind().equals(kind))
        .map(Item::name)
        .sorted()
        .toList();
  }

  private static IllegalArgumentException stays(Item item, String user) {
    return new IllegalArgumentException(
        "%s %s, which the setup of the last run made, stays: %s refers to it"
            .formatted(item.kind().toLowerCase(Locale.ROOT), item.name(), user)
            .replaceAll("\\p{Cntrl}", "?"));
  }
}
