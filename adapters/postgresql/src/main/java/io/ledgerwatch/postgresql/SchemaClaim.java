package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.StoreAdapter.Needs;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.jdbc.JournalVariant;
import io.ledgerwatch.jdbc.Recipients;
import io.ledgerwatch.postgresql.client.FoundTable;
import io.ledgerwatch.postgresql.client.Inventory;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresSchema;
import io.ledgerwatch.postgresql.client.PostgresSchema.Mark;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.PostgresSetup;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.Rehearsal;
import io.ledgerwatch.postgresql.client.Room;
import io.ledgerwatch.postgresql.client.RunRows;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.client.TriggerJournal;
import io.ledgerwatch.postgresql.history.FileListing;
import io.ledgerwatch.postgresql.history.PhysicalReplication;
import io.ledgerwatch.postgresql.history.Slot;
import io.ledgerwatch.postgresql.history.SlotGuard;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import io.ledgerwatch.sql.WriteEndpoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Takes, frees and removes a run's schema, with its publication and its slots. */
final class SchemaClaim implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Making a slot waits for every open transaction that has written, in any database. */
  static final Duration SLOT_MAKING = Duration.ofMinutes(2);

  private static final String FAILURE = "cannot use PostgreSQL";

  /** Every table, view and sequence in a schema, with its columns. */
  private static final String RELATIONS =
      "SELECT format('%s(%s)', relname, "
          + FoundTable.COLUMNS
          + ") FROM pg_class c WHERE relnamespace = to_regnamespace(?) AND relkind NOT IN ('i', 'I')";

  /** No two servers start in the same microsecond. */
  private static final String PLACE =
      "SELECT format('the database %I on port %s, up since %s', current_database(), current_setting('port'), pg_postmaster_start_time() AT TIME ZONE 'UTC')";

  private static final String PROCEDURE =
      "SELECT 1 FROM pg_proc WHERE pronamespace = to_regnamespace(?) AND proname = 'write_rows'";

  /** Changing that on a table of the user's would change what its subscribers are sent. */
  private static final String WITHOUT_OLD_VALUES =
      "SELECT oid::regclass::text FROM pg_class WHERE relnamespace = to_regnamespace(?)"
          + " AND relkind IN ('r', 'p') AND relreplident <> 'f'";

  private static final List<String> OURS =
      Stream.of(SqlTable.values())
          .map(table -> table.label() + "(" + FoundTable.columns(table) + ")")
          .toList();

  private final StoreSettings settings;
  private final PostgresOptions options;
  private final Members members;
  private final SchemaNames layout;
  private final PostgresSchema schema;
  private final Slot slot;

  SchemaClaim(StoreSettings settings) {
    this.settings = settings;
    options = PostgresOptions.of(settings.options());
    members = new Members(settings);
    layout = members.servers().get(0).layout();
    schema = new PostgresSchema(layout.plain());
    slot = Slot.of(layout);
  }

  /** Returns warnings for the user. */
  List<String> take(Needs needs) {
    layout.columns().requireMaker();
    Optional<PostgresSetup> setup = PostgresSetup.of(layout);
    ServerInfo facts = onPrimary(ServerInfo::on);
    facts.requireFit(members.primary());
    members.servers().forEach(server -> requireFit(server, needs));
    options.all().writeEndpoint().ifPresent(this::requireLeadsHere);
    onPrimary(connection -> takeSchema(connection, needs));
    try {
      if (setup.isPresent()) {
        onPrimary(
            connection -> {
              new Rehearsal(setup.get(), needs, settings.style()).on(connection);
              return true;
            });
      }
      if (!options.keepsJournal()) {
        Retry.within(PATIENCE, "cannot make a replication slot", this::makeSlot);
      }
    } catch (IllegalArgumentException e) {
      end((connection, mark) -> schema.drop(connection));
      throw e;
    }
    List<String> warnings =
        new ArrayList<>(facts.warnings(options, settings.style(), members.servers().size()));
    if (!settings.owned() && !options.keepsJournal()) {
      try {
        PhysicalReplication.warning(members.primary()).ifPresent(warnings::add);
      } catch (StoreException away) {
        // The run waits for it.
      }
    }
    if (!settings.owned()
        && !options.keepsJournal()
        && "-1".equals(facts.settings().get("max_slot_wal_keep_size"))) {
      warnings.add(
          ("max_slot_wal_keep_size is not set. If this run is killed, the server drops its slot %s"
                  + " by itself, unless the server stops at the same time: then run `ledgerwatch clean`")
              .formatted(slot.name()));
    }
    return warnings;
  }

  /** Leaves the tables, so that a finding can be looked up. */
  void release() {
    end(
        (connection, mark) -> {
          new TriggerJournal(layout).stop(connection);
          schema.mark(connection, new Mark(false, mark.accounts()));
        });
  }

  void remove() {
    onPrimary(
        connection -> {
          if (isMarked(connection)) {
            requireQuiet(connection);
          }
          schema.begin(connection);
          if (!isMarked(connection)) {
            schema.dropRemains(connection);
          }
          Sql.execute(connection, "COMMIT");
          return true;
        });
    Set<String> held = new TreeSet<>();
    end(
        (connection, mark) -> {
          requireOwn(connection);
          held.addAll(schema.drop(connection));
        });
    requireNoneHeld(held);
  }

  /** Sentences for the user on what {@link #remove} has left. */
  List<String> remains() {
    return onPrimary(connection -> relations(connection).stream().filter(OURS::contains).count())
            > 0
        ? List.of(
            "The three tables stay in %s: they are yours, or something of yours is in them or uses them."
                .formatted(description()))
        : onPrimary(schema::remains);
  }

  @Override
  public void close() {
    members.close();
  }

  private void requireLeadsHere(Endpoint endpoint) {
    Connections.Work<String> place = connection -> Sql.text(connection, PLACE).orElseThrow();
    try (Connections pooler = members.servers().get(0).through(endpoint)) {
      WriteEndpoint.require(pooler, place, () -> List.of(onPrimary(place)));
    }
  }

  /** A standby that does not answer now is waited for by the run. */
  private void requireFit(PostgresServer server, Needs needs) {
    boolean primary = server.equals(members.primary());
    Room free;
    try {
      free = primary ? onPrimary(Room::on) : server.call(PostgresServer.USUAL, this::onStandby);
    } catch (StoreException away) {
      return;
    }
    Optional<String> lack =
        free.lacks(primary ? Room.neededOnPrimary(options, needs) : Room.neededOnCopy(needs));
    if (lack.isPresent()) {
      throw new IllegalArgumentException("on " + server.endpoint() + ", a run " + lack.get());
    }
  }

  /** From release 16, a standby can have logical slots of its own. */
  private Room onStandby(Connection connection) throws SQLException {
    if (!options.keepsJournal() && !Position.on(connection).showsWal()) {
      throw new IllegalArgumentException(
          "an Aurora reader does not say how much of the WAL it has; list only the writer"
              + JournalVariant.ADVICE);
    }
    requireMeant(connection, false);
    return Room.on(connection);
  }

  private boolean takeSchema(Connection connection, Needs needs) throws SQLException {
    schema.begin(connection);
    boolean hasSetup = layout.columns().setup().isPresent();
    // A throwaway cluster has run its setup as it formed, before it made its slots.
    if (!hasSetup || !settings.owned()) {
      requireUnheld(connection);
      new TriggerJournal(layout).drop(connection);
      if (hasSetup || new Inventory(layout).exists(connection)) {
        dropLastLedger(connection, hasSetup);
      }
      makeTables(connection);
    }
    if (options.keepsJournal()) {
      new TriggerJournal(layout).drop(connection);
      TriggerJournal.of(layout, options).create(connection);
    }
    schema.mark(connection, new Mark(true, needs.accounts()));
    Sql.execute(connection, "COMMIT");
    return true;
  }

  /**
   * That is a transaction of its own: a setup's locks must show only what the setup has touched.
   */
  private void dropLastLedger(Connection connection, boolean needsEmpty) throws SQLException {
    requireUnheld(connection);
    if (isMarked(connection)) {
      Publication.of(layout).drop(connection);
      requireNoneHeld(schema.drop(connection));
      Sql.execute(connection, "COMMIT");
      schema.begin(connection);
      requireUnheld(connection);
    }
    List<String> left = relations(connection);
    if (needsEmpty && !left.isEmpty()) {
      throw foreign(left.get(0).replaceAll("\\p{Cntrl}", "?"));
    }
  }

  private void makeTables(Connection connection) throws SQLException {
    List<String> relations = relations(connection);
    requireFree(connection, relations);
    RunRows rows = schema.lockRows(connection);
    Optional<String> row = rows.foreign(connection);
    if (row.isPresent()) {
      throw foreign(row.get());
    }
    boolean tablesAreNew = relations.isEmpty();
    requireMeant(connection, tablesAreNew);
    if (!settings.owned()) {
      Publication.of(layout).drop(connection);
    }
    new PostgresSchema(layout).create(connection, options);
    // An event trigger may have added the new tables to a publication.
    requireMeant(connection, tablesAreNew);
    if (rows.any(connection)) {
      requireNoneHeld(rows.delete(connection));
    }
  }

  private void requireMeant(Connection connection, boolean tablesAreNew) throws SQLException {
    String quoted = SchemaNames.quote(layout.schema());
    Recipients.requireMeant(connection, quoted, layout.runName(), options.all(), tablesAreNew);
  }

  private void requireNoneHeld(Collection<String> tables) {
    if (!tables.isEmpty()) {
      throw new IllegalArgumentException(
          "the last run's rows stay in %s of %s, as rows of yours refer to them; drop that foreign key"
              .formatted(String.join(" and ", tables), description()));
    }
  }

  private void requireFree(Connection connection, List<String> relations) throws SQLException {
    String name = SchemaNames.quote(layout.schema());
    boolean marked = isMarked(connection);
    for (String relation : relations) {
      // Tables that someone made for a subscription count as ours only if all three are there.
      if (!OURS.contains(relation) || !(marked || relations.containsAll(OURS))) {
        throw foreign(relation.replaceAll("\\p{Cntrl}", "?"));
      }
    }
    requireUnheld(connection);
    for (FoundTable found : FoundTable.all(connection, layout)) {
      if (found.partitioned() || found.inherited()) {
        throw new IllegalArgumentException(
            "a run needs plain tables, and %s %s; choose another store.prefix"
                .formatted(
                    found.name(),
                    found.partitioned() ? "is partitioned" : "has a table that inherits from it"));
      }
    }
    if (!marked
        && !schema.madeTables(connection)
        && Sql.text(connection, PROCEDURE, name).isPresent()) {
      throw foreign("the routine write_rows");
    }
    Optional<String> table = Sql.text(connection, WITHOUT_OLD_VALUES, name);
    if (table.isPresent()) {
      throw new IllegalArgumentException(
          "a run needs each row's old value, and alters no table of yours: ALTER TABLE %s REPLICA IDENTITY FULL"
              .formatted(table.get()));
    }
  }

  private void requireUnheld(Connection connection) throws SQLException {
    if (schema.mark(connection).filter(Mark::inUse).isPresent()) {
      throw new IllegalArgumentException(
          "another run holds "
              + description()
              + "; choose another store.prefix or, if that run was killed, remove its rows with"
              + " `ledgerwatch clean PLAN`");
    }
    requireOwn(connection);
  }

  /** Only their owner, or the schema's, can do anything with the last run's tables. */
  private void requireOwn(Connection connection) throws SQLException {
    String other =
        "SELECT relowner::regrole::text FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace"
            + " WHERE nspname = ? AND relname = ?"
            + " AND NOT pg_has_role(relowner, 'USAGE') AND NOT pg_has_role(nspowner, 'USAGE')";
    Optional<String> owner = Sql.text(connection, other, layout.schema(), SqlTable.MARKER.label());
    if (owner.isPresent() && isMarked(connection)) {
      throw new IllegalArgumentException(
          "the last run's tables in %s belong to %s; run `ledgerwatch clean PLAN` as that login, or choose another store.prefix"
              .formatted(description(), owner.get()));
    }
  }

  private List<String> relations(Connection connection) throws SQLException {
    return Sql.list(
        connection, row -> row.getString(1), RELATIONS, SchemaNames.quote(layout.schema()));
  }

  /** A throwaway cluster has its slot already, with a copy on each standby. */
  private void makeSlot() {
    PostgresServer primary = members.primary();
    primary.run(PostgresServer.SLOW, on -> FileListing.update(on, layout));
    if (!settings.owned()) {
      primary.run(PostgresServer.SLOW, slot::drop);
      primary.call(SLOT_MAKING, slot::ensure);
      SlotGuard.ensure(primary);
    }
  }

  private interface Ending {
    void on(Connection connection, Mark mark) throws SQLException;
  }

  /** The slots go even if no member takes writes, since they are what fills a disk. */
  private void end(Ending ifMarked) {
    try {
      onPrimary(
          connection -> {
            schema.begin(connection);
            Publication.of(layout).drop(connection);
            Optional<Mark> mark = schema.mark(connection);
            if (mark.isPresent()) {
              ifMarked.on(connection, mark.get());
            }
            Sql.execute(connection, "COMMIT");
            return true;
          });
    } finally {
      dropSlots();
    }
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
    return schema.mark(connection).isPresent();
  }

  private void requireQuiet(Connection connection) throws SQLException {
    if (schema.getsHeartbeats(connection)) {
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
