package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/** Makes and drops what a run has in a database. Every step may be done twice. */
public record PostgresSchema(SchemaNames layout) {
  /** Comments on the marker table, which say that the tables are Ledgerwatch's. */
  public static final String IN_USE = "Ledgerwatch: a run is using this schema";

  public static final String FREE = "Ledgerwatch: the last run is over";
  private static final String MADE_HERE = "Made by Ledgerwatch";

  /** Starts a transaction that no other change to this schema overlaps. */
  public void begin(Connection connection) throws SQLException {
    Sql.execute(connection, "BEGIN");
    Sql.text(connection, "SELECT pg_advisory_xact_lock(hashtext(?), 0)", layout.runName());
  }

  /** Makes whatever is missing of the tables, the procedure and the publication. */
  public void create(Connection connection) throws SQLException {
    createTables(connection);
    Sql.execute(connection, Write.createProcedure(layout));
    publish(connection);
  }

  public void createTables(Connection connection) throws SQLException {
    String schema = SchemaNames.quote(layout.schema());
    if (Sql.text(connection, "SELECT to_regnamespace(?)::text", schema).isEmpty()) {
      Sql.execute(connection, "CREATE SCHEMA " + schema);
      Sql.execute(
          connection, "COMMENT ON SCHEMA " + schema + " IS " + SchemaNames.literal(MADE_HERE));
    }
    for (SqlTable table : SqlTable.values()) {
      // Free room in a page lets an update leave the index alone. The full identity puts each
      // row's old value in the WAL.
      Sql.execute(
          connection,
          "CREATE TABLE IF NOT EXISTS %s (id bigint PRIMARY KEY, %s %s) WITH (fillfactor = 60)"
              .formatted(
                  layout.name(table),
                  table.column(),
                  table == SqlTable.ACCOUNT ? "bigint" : "text"));
      Sql.execute(connection, "ALTER TABLE " + layout.name(table) + " REPLICA IDENTITY FULL");
    }
  }

  public void publish(Connection connection) throws SQLException {
    boolean exists =
        Sql.text(connection, "SELECT 1 FROM pg_publication WHERE pubname = ?", layout.runName())
            .isPresent();
    Sql.execute(
        connection,
        (exists ? "ALTER PUBLICATION %s SET TABLE %s" : "CREATE PUBLICATION %s FOR TABLE %s")
            .formatted(layout.runName(), layout.tables()));
  }

  public void unpublish(Connection connection) throws SQLException {
    Sql.execute(connection, "DROP PUBLICATION IF EXISTS " + layout.runName());
  }

  /** The comment on the marker table. */
  public Optional<String> mark(Connection connection) throws SQLException {
    return Sql.text(
        connection,
        "SELECT obj_description(oid, 'pg_class') FROM pg_class"
            + " WHERE relnamespace = to_regnamespace(?) AND relname = 'marker'",
        SchemaNames.quote(layout.schema()));
  }

  public void mark(Connection connection, String mark) throws SQLException {
    Sql.execute(
        connection,
        "COMMENT ON TABLE " + layout.name(SqlTable.MARKER) + " IS " + SchemaNames.literal(mark));
  }

  /** Leaves the schema itself if someone else made it, or has put anything in it. */
  public void drop(Connection connection) throws SQLException {
    String schema = SchemaNames.quote(layout.schema());
    Sql.execute(connection, "DROP PROCEDURE IF EXISTS " + layout.procedure());
    Sql.execute(connection, "DROP TABLE IF EXISTS " + layout.tables());
    String ours =
        """
        SELECT 1 FROM to_regnamespace(?) AS n WHERE obj_description(n, 'pg_namespace') = ?
          AND NOT EXISTS (SELECT FROM pg_depend
            WHERE refclassid = 'pg_namespace'::regclass AND refobjid = n AND deptype = 'n')""";
    if (Sql.text(connection, ours, schema, MADE_HERE).isPresent()) {
      Sql.execute(connection, "DROP SCHEMA " + schema);
    }
  }
}
