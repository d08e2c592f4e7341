package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresSchema;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.history.Slot;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Takes, frees and removes a run's schema, with its publication and its slots. */
final class SchemaClaim implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final String FAILURE = "cannot use PostgreSQL";

  /** Long enough for several heartbeats of a live run. */
  private static final String QUIET = "SELECT pg_sleep(1.5)";

  /** Every table, view and sequence in a schema, with its columns. */
  private static final String RELATIONS =
      """
      SELECT format('%s(%s)', relname, (
        SELECT string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped))
      FROM pg_class WHERE relnamespace = to_regnamespace(?) AND relkind NOT IN ('i', 'I')""";

  private static final List<String> OURS =
      List.of(
          "account(id bigint, balance bigint)",
          "receipt(id bigint, body text)",
          "marker(id bigint, body text)");

  private final StoreSettings settings;
  private final Members members;
  private final SchemaNames layout;
  private final PostgresSchema schema;
  private final Slot slot;

  SchemaClaim(StoreSettings settings) {
    this.settings = settings;
    members = new Members(settings);
    layout = members.servers().get(0).layout();
    schema = new PostgresSchema(layout);
    slot = Slot.of(layout);
  }

  /** Returns warnings for the user. */
  List<String> take() {
    ServerInfo facts = onPrimary(ServerInfo::on);
    facts.requireRelease(members.primary());
    facts
        .undecodable()
        .ifPresent(
            need -> {
              throw new IllegalArgumentException("to read PostgreSQL's history, a run " + need);
            });
    onPrimary(this::takeSchema);
    try {
      // Making a slot waits for every open transaction that has written, in any database.
      Retry.within(Duration.ofSeconds(30), "cannot make a replication slot", this::makeSlot);
    } catch (IllegalArgumentException e) {
      release();
      throw e;
    }
    List<String> warnings =
        new ArrayList<>(
            facts.warnings(
                PostgresOptions.of(settings.options()),
                settings.style(),
                members.servers().size()));
    if (!settings.owned() && "-1".equals(facts.settings().get("max_slot_wal_keep_size"))) {
      warnings.add(
          ("max_slot_wal_keep_size is not set. If this run is killed, the server drops its slot %s"
                  + " by itself, unless the server restarts first: then run `ledgerwatch clean`")
              .formatted(slot.name()));
    }
    return warnings;
  }

  /** Leaves the tables, so that a finding can be looked up. */
  void release() {
    onPrimary(
        connection -> {
          schema.begin(connection);
          if (isMarked(connection)) {
            schema.mark(connection, PostgresSchema.FREE);
          }
          return finish(connection);
        });
    dropSlots();
  }

  void remove() {
    onPrimary(
        connection -> {
          boolean marked = isMarked(connection);
          if (marked) {
            requireQuiet(connection);
          }
          schema.begin(connection);
          if (marked) {
            schema.drop(connection);
          }
          return finish(connection);
        });
    dropSlots();
  }

  @Override
  public void close() {
    members.close();
  }

  private boolean takeSchema(Connection connection) throws SQLException {
    schema.begin(connection);
    List<String> relations =
        Sql.list(
            connection, row -> row.getString(1), RELATIONS, SchemaNames.quote(layout.schema()));
    boolean marked = isMarked(connection);
    for (String relation : relations) {
      // Tables that someone made for a subscription count as ours only if all three are there.
      if (!OURS.contains(relation) || !(marked || relations.containsAll(OURS))) {
        throw foreign(relation.replaceAll("\\p{Cntrl}", "?"));
      }
    }
    if (schema.mark(connection).equals(Optional.of(PostgresSchema.IN_USE))) {
      throw new IllegalArgumentException(
          "another run holds "
              + description()
              + "; choose another store.prefix or, if that run was killed, remove its rows with"
              + " `ledgerwatch clean PLAN`");
    }
    schema.create(connection);
    for (SqlTable table : SqlTable.values()) {
      if (Sql.text(connection, "SELECT id FROM " + layout.name(table) + " LIMIT 1").isPresent()) {
        if (!marked) {
          throw foreign("the rows of " + table.label());
        }
        Sql.execute(connection, "TRUNCATE " + layout.tables());
      }
    }
    schema.mark(connection, PostgresSchema.IN_USE);
    Sql.execute(connection, "COMMIT");
    return true;
  }

  /** A throwaway cluster has its slot already, with a copy on each standby. */
  private void makeSlot() {
    PostgresServer primary = members.primary();
    if (!settings.owned()) {
      primary.run(
          PostgresServer.SLOW,
          connection -> {
            slot.drop(connection);
            slot.ensure(connection);
          });
      slot.guard(primary);
    }
  }

  private boolean finish(Connection connection) throws SQLException {
    schema.unpublish(connection);
    Sql.execute(connection, "COMMIT");
    return true;
  }

  /** Any member that was the primary during the run may have a slot. */
  private void dropSlots() {
    List<String> failures = new ArrayList<>();
    for (PostgresServer server : members.servers()) {
      try {
        server.run(Duration.ofSeconds(10), slot::drop);
      } catch (StoreException e) {
        failures.add(String.valueOf(e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw new IllegalArgumentException(
          "the replication slot %s may be left, and would keep WAL: %s"
              .formatted(slot.name(), String.join("; ", failures)));
    }
  }

  private boolean isMarked(Connection connection) throws SQLException {
    return schema
        .mark(connection)
        .filter(List.of(PostgresSchema.IN_USE, PostgresSchema.FREE)::contains)
        .isPresent();
  }

  private void requireQuiet(Connection connection) throws SQLException {
    String markers = "SELECT string_agg(body, '' ORDER BY id) FROM " + layout.name(SqlTable.MARKER);
    Optional<String> before = Sql.text(connection, markers);
    Sql.execute(connection, QUIET);
    if (!before.equals(Sql.text(connection, markers))) {
      throw new IllegalArgumentException(
          "another run is using " + description() + "; stop it, or choose another store.prefix");
    }
  }

  private <T> T onPrimary(Connections.Work<T> work) {
    List<T> result = new ArrayList<>();
    Retry.within(
        PATIENCE, FAILURE, () -> result.add(members.primary().call(PostgresServer.SLOW, work)));
    return result.get(0);
  }

  private IllegalArgumentException foreign(String what) {
    return new IllegalArgumentException(
        "%s holds data that Ledgerwatch did not write, such as %s; choose another store.prefix"
            .formatted(description(), what));
  }

  private String description() {
    return "the PostgreSQL schema " + SchemaNames.quote(layout.schema());
  }
}
