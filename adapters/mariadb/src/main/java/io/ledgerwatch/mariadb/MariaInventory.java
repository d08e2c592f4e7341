package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** What a setup has made in the run's database. The list is a table there. */
record MariaInventory(Database database) {
  static final String TABLE = "made_by_setup";

  private static final String PRESENT =
      """
      SELECT if(table_type = 'VIEW', 'VIEW', 'TABLE'), table_name FROM information_schema.tables
        WHERE table_schema = ? AND table_name NOT IN ('%s', '%s', '%s')
      UNION SELECT routine_type, routine_name FROM information_schema.routines WHERE routine_schema = ?
      UNION SELECT 'EVENT', event_name FROM information_schema.events WHERE event_schema = ?"""
          .formatted(Contents.IN_USE, Contents.OWN_DATABASE, TABLE);

  private static final Set<String> KINDS =
      Set.of("VIEW", "TABLE", "FUNCTION", "PROCEDURE", "EVENT");

  record Item(String kind, String name) {}

  /** All that the database holds now. */
  List<Item> present(Connection connection) throws SQLException {
    return items(connection, PRESENT, database.name(), database.name(), database.name());
  }

  /** Lists all that as the setup's. */
  void take(Connection connection) throws SQLException {
    int number = 0;
    for (Item item : present(connection)) {
      Sql.update(
          connection,
          "INSERT INTO " + name(TABLE) + " VALUES (?, ?, ?)",
          number++,
          item.kind,
          item.name);
    }
  }

  /** Drops all that is listed, and the list. Refuses if another table refers to any of it. */
  void drop(Connection connection) throws SQLException {
    List<Item> listed = items(connection, "SELECT kind, name FROM " + name(TABLE));
    String keys =
        "SELECT referenced_table_name, if(constraint_schema = unique_constraint_schema, table_name,"
            + " concat(constraint_schema, '.', table_name)) FROM information_schema.referential_constraints"
            + " WHERE unique_constraint_schema = ?";
    for (List<String> key :
        Sql.list(
            connection,
            row -> List.of(row.getString(1), row.getString(2)),
            keys,
            database.name())) {
      if (listed.contains(new Item("TABLE", key.get(0)))
          && !listed.contains(new Item("TABLE", key.get(1)))) {
        throw new IllegalArgumentException(
            "table %s, which the setup of the last run made, stays: %s refers to it"
                .formatted(key.get(0), key.get(1))
                .replaceAll("\\p{Cntrl}", "?"));
      }
    }
    MariaSchema schema = new MariaSchema(database);
    Sql.execute(connection, "SET SESSION foreign_key_checks = OFF");
    for (Item item : listed) {
      if (KINDS.contains(item.kind)) {
        schema.alterTables(connection, "DROP " + item.kind + " IF EXISTS " + name(item.name));
      }
    }
    Sql.execute(connection, "SET SESSION foreign_key_checks = ON");
    schema.alterTables(connection, "DROP TABLE " + name(TABLE));
  }

  private String name(String object) {
    return database.quoted() + "." + database.identifier(object);
  }

  private static List<Item> items(Connection connection, String query, Object... parameters)
      throws SQLException {
    return Sql.list(
        connection, row -> new Item(row.getString(1), row.getString(2)), query, parameters);
  }
}
