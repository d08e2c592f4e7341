package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.postgresql.client.PostgresSchema;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.history.FileListing;
import io.ledgerwatch.postgresql.history.Slot;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/**
 * The logical subscriber. It gets its first rows from here and not by {@code copy_data}, which
 * reads through a slot's snapshot: on some releases that damages the primary's tables.
 */
record Subscriber(ManagedServer node, int gatePort) {
  static final String NAME = "subscriber";
  static final Slot SLOT = new Slot(NAME);

  /** Orders an empty database, unless it has a current one. */
  void create() {
    node.create(Map.of("synchronous_standby_names", ""));
  }

  /** Subscribes if it is new. The run's role may log in only once it has all its rows. */
  void tend(ManagedServer primary) {
    if (node.admitsRun()) {
      return;
    }
    PostgresServer own = node.asSuperuser();
    own.run(
        PostgresServer.SLOW,
        to -> {
          if (Sql.text(to, "SELECT 1 FROM pg_subscription").isEmpty()) {
            subscribe(primary.asRun(), to);
          }
          FileListing.update(to, own.layout());
          Slot.of(own.layout()).ensure(to);
        });
    node.admitRun();
  }

  private void subscribe(PostgresServer primary, Connection to) throws SQLException {
    SchemaNames layout = primary.layout();
    if (!primary.call(PostgresServer.USUAL, Publication.of(layout)::givesChanges)) {
      throw new IllegalArgumentException(
          "PostgreSQL cannot publish the old rows of a table with a virtual generated column; make"
              + " the column STORED, or set store.options.subscriber = \"none\"");
    }
    PostgresSchema schema = new PostgresSchema(layout);
    schema.begin(to);
    schema.createTables(to);
    // It follows a setup's accounts in a plain table, with any further columns as text.
    for (String column :
        primary.call(PostgresServer.USUAL, from -> columns(from, layout.name(SqlTable.ACCOUNT)))) {
      Sql.execute(
          to,
          "ALTER TABLE %s ADD IF NOT EXISTS %s text"
              .formatted(layout.name(SqlTable.ACCOUNT), column));
    }
    Publication.of(layout).publish(to, layout, true);
    if (!Publication.of(layout).givesChanges(to)) {
      // A reader of the raw WAL lists the tables' files in the publication's comment.
      Sql.execute(
          to,
          "ALTER PUBLICATION %s OWNER TO %s"
              .formatted(layout.runName(), PostgresServer.DEFAULT_USER));
    }
    // The subscription runs as its tables' owner or above, so the run's role must not own them.
    Sql.execute(
        to,
        "GRANT USAGE ON SCHEMA %s TO %s; GRANT SELECT, INSERT, UPDATE, DELETE ON %s TO %2$s"
            .formatted(
                SchemaNames.quote(layout.schema()), PostgresServer.DEFAULT_USER, layout.tables()));
    String start = primary.call(PostgresServer.SLOW, from -> copyRows(primary, from, to));
    String conninfo =
        "host=127.0.0.1 port=%d user=%s dbname=%s sslmode=disable gssencmode=disable"
            .formatted(
                gatePort, PostgresServer.DEFAULT_USER, SchemaNames.inConninfo(layout.database()));
    Sql.execute(
        to,
        ("CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION %s WITH (create_slot = false,"
                + " copy_data = false, enabled = false, streaming = false, binary = %s)")
            .formatted(
                NAME,
                SchemaNames.literal(conninfo),
                layout.runName(),
                layout.columns().setup().isEmpty()));
    Sql.text(
        to,
        "SELECT pg_replication_origin_advance('pg_' || oid, ?::pg_lsn) FROM pg_subscription",
        start);
    Sql.execute(to, "ALTER SUBSCRIPTION " + NAME + " ENABLE; COMMIT");
  }

  /** Those that are published, quoted. */
  private static List<String> columns(Connection connection, String table) throws SQLException {
    return Sql.list(
        connection,
        row -> row.getString(1),
        "SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = to_regclass(?)"
            + " AND attnum > 0 AND NOT attisdropped AND attgenerated::text IN ('', ?) ORDER BY attnum",
        table,
        Publication.mindsGeneratedColumns(connection) ? "s" : "");
  }

  /** Returns the LSN from which the commits are not in the copied rows. */
  private static String copyRows(PostgresServer primary, Connection from, Connection to)
      throws SQLException {
    SchemaNames layout = primary.layout();
    // Writers wait for the moment that it takes to tie a snapshot to an LSN. The commit waits for a
    // standby, so no failover can undo what the snapshot holds.
    Connections.Work<String> whileLocked =
        locker -> {
          Sql.execute(locker, "BEGIN; LOCK " + layout.tables() + " IN SHARE MODE");
          Sql.execute(from, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
          String lsn = Sql.text(locker, "SELECT pg_current_wal_insert_lsn()::text").orElseThrow();
          Sql.execute(locker, "SELECT pg_logical_emit_message(true, 'ledgerwatch', ''); COMMIT");
          return lsn;
        };
    String start = primary.call(PostgresServer.USUAL, whileLocked);
    for (SqlTable table : SqlTable.values()) {
      String name = layout.name(table);
      String columns = String.join(", ", columns(from, name));
      CopyOut rows =
          from.unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (SELECT %s FROM %s) TO STDOUT".formatted(columns, name));
      CopyIn sink =
          to.unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY %s (%s) FROM STDIN".formatted(name, columns));
      for (byte[] row = rows.readFromCopy(); row != null; row = rows.readFromCopy()) {
        sink.writeToCopy(row, 0, row.length);
      }
      sink.endCopy();
    }
    Sql.execute(from, "COMMIT");
    return start;
  }
}
