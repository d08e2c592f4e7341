package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.postgresql.client.Layout;
import io.ledgerwatch.postgresql.client.Schema;
import io.ledgerwatch.postgresql.client.Server;
import io.ledgerwatch.postgresql.history.Slot;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/**
 * The logical subscriber. It gets its first rows from here and not by {@code copy_data}, which
 * reads through a slot's snapshot: on some releases that damages the primary's tables.
 */
record Subscriber(Node node, int gatePort) {
  static final String NAME = "subscriber";
  static final Slot SLOT = new Slot(NAME);

  /** Orders an empty database, unless it has a current one. */
  void create() {
    node.create(Map.of("synchronous_standby_names", ""));
  }

  /** Subscribes if it is new. The run's role may log in only once it has all its rows. */
  void tend(Node primary) {
    Server own = node.asSuperuser();
    String ready = "SELECT 1 FROM pg_roles WHERE rolname = ? AND rolcanlogin";
    if (own.call(Server.QUICK, on -> Sql.text(on, ready, Server.DEFAULT_USER)).isPresent()) {
      return;
    }
    own.run(
        Server.SLOW,
        to -> {
          if (Sql.text(to, "SELECT 1 FROM pg_subscription").isEmpty()) {
            subscribe(primary.asRun(), to);
          }
          Slot.of(own.layout()).ensure(to);
          Sql.execute(to, "ALTER ROLE " + Server.DEFAULT_USER + " LOGIN");
        });
  }

  private void subscribe(Server primary, Connection to) throws SQLException {
    Layout layout = primary.layout();
    Schema schema = new Schema(layout);
    schema.begin(to);
    schema.createTables(to);
    schema.publish(to);
    // The subscription runs as its tables' owner or above, so the run's role must not own them.
    Sql.execute(
        to,
        "GRANT USAGE ON SCHEMA %s TO %s; GRANT SELECT, INSERT, UPDATE, DELETE ON %s TO %2$s"
            .formatted(Layout.quote(layout.schema()), Server.DEFAULT_USER, layout.tables()));
    String start = primary.call(Server.SLOW, from -> copyRows(primary, from, to));
    String conninfo =
        "host=127.0.0.1 port=%d user=%s dbname=%s sslmode=disable gssencmode=disable"
            .formatted(gatePort, Server.DEFAULT_USER, Layout.inConninfo(layout.database()));
    Sql.execute(
        to,
        ("CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION %s WITH (create_slot = false,"
                + " copy_data = false, enabled = false, streaming = false, binary = true)")
            .formatted(NAME, Layout.literal(conninfo), layout.runName()));
    Sql.text(
        to,
        "SELECT pg_replication_origin_advance('pg_' || oid, ?::pg_lsn) FROM pg_subscription",
        start);
    Sql.execute(to, "ALTER SUBSCRIPTION " + NAME + " ENABLE; COMMIT");
  }

  /** Returns the LSN from which the commits are not in the copied rows. */
  private static String copyRows(Server primary, Connection from, Connection to)
      throws SQLException {
    Layout layout = primary.layout();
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
    String start = primary.call(Server.USUAL, whileLocked);
    for (Table table : Table.values()) {
      String copy = "COPY " + layout.name(table);
      CopyOut rows = from.unwrap(PGConnection.class).getCopyAPI().copyOut(copy + " TO STDOUT");
      CopyIn sink = to.unwrap(PGConnection.class).getCopyAPI().copyIn(copy + " FROM STDIN");
      for (byte[] row = rows.readFromCopy(); row != null; row = rows.readFromCopy()) {
        sink.writeToCopy(row, 0, row.length);
      }
      sink.endCopy();
    }
    Sql.execute(from, "COMMIT");
    return start;
  }
}
