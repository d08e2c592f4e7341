package io.ledgerwatch.mariadb;

import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The objects of the run's database, and what depends on them, as one member shows them. */
record Catalog(Database database) {
  private static final List<String> OBJECTS =
      List.of(
          "SELECT 'TABLE', table_name, table_comment, unix_timestamp(create_time), '' FROM information_schema.tables"
              + " WHERE table_schema = ? AND table_type <> 'VIEW'",
          "SELECT routine_type, routine_name, sha2(routine_definition, 256), unix_timestamp(created), definer FROM information_schema.routines"
              + " WHERE routine_schema = ?",
          "SELECT 'VIEW', table_name, sha2(view_definition, 256), 0, definer FROM information_schema.views"
              + " WHERE table_schema = ?",
          "SELECT 'EVENT', event_name, sha2(event_definition, 256), unix_timestamp(created), definer FROM information_schema.events"
              + " WHERE event_schema = ?",
          "SELECT 'TRIGGER', trigger_name, sha2(action_statement, 256), unix_timestamp(created), definer FROM information_schema.triggers"
              + " WHERE event_object_schema = ?");

  /** Both servers keep a view's text with each name quoted, and each table with its database. */
  private static final List<String> USES =
      List.of(
          "SELECT 'TABLE', constraint_schema, table_name, referenced_table_name"
              + " FROM information_schema.referential_constraints WHERE unique_constraint_schema = ?",
          "SELECT 'TRIGGER', trigger_schema, trigger_name, event_object_table"
              + " FROM information_schema.triggers WHERE event_object_schema = ?",
          "SELECT 'VIEW', table_schema, table_name, view_definition FROM information_schema.views"
              + " WHERE instr(concat(table_schema, replace(view_definition, '``', '`')), ?)");

  /** An object, with its kind as SQL spells it. */
  record Item(String kind, String name) {
    boolean isTable() {
      return kind.equals("TABLE");
    }
  }

  /**
   * An object as it is now.
   *
   * @param text the comment of a table, and a hash of any other's definition; empty if that is
   *     hidden
   * @param createdSecond 0 if the server does not say
   */
  record Entry(Item item, String text, long createdSecond, String definer) {}

  /**
   * An object of any database that may depend on one of this.
   *
   * @param target the name of that table, or a view's whole text
   */
  record Use(String schema, Item user, String target) {}

  List<Entry> entries(Connection connection) throws SQLException {
    return all(
        connection,
        OBJECTS.stream().map(MariaServer.IN_UTC::concat).toList(),
        row ->
            new Entry(
                new Item(row.getString(1), row.getString(2)),
                Objects.toString(row.getString(3), ""),
                (long) row.getDouble(4),
                row.getString(5)));
  }

  List<Use> uses(Connection connection) throws SQLException {
    return all(
        connection,
        USES,
        row ->
            new Use(
                row.getString(2), new Item(row.getString(1), row.getString(3)), row.getString(4)));
  }

  boolean needs(Use use, Item item) {
    if (!use.user.kind.equals("VIEW")) {
      return item.isTable() && item.name.equals(use.target);
    }
    String name = database.identifier(item.name);
    return use.target.contains(database.quoted() + "." + name)
        || (use.schema.equals(database.name()) && use.target.contains(name + "("));
  }

  private <T> List<T> all(Connection connection, List<String> queries, Sql.RowReader<T> reader)
      throws SQLException {
    List<T> all = new ArrayList<>();
    for (String query : queries) {
      all.addAll(Sql.list(connection, reader, query, database.name()));
    }
    return all;
  }
}
