package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * Makes, holds and removes a run's tables. They count as Ledgerwatch's only beside the table {@code
 * ledgerwatch_owner}, which is made first and dropped last. Its row 0 stands from a claim to its
 * release, so of two runs only one can hold the tables. It has a row 1 if a run made the schema, a
 * row 2 for a {@link MachineClock}, and a row 3 with the size of the last bank.
 */
final class TableClaim {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Long enough for several heartbeats of a live run. */
  private static final Duration QUIET = Duration.ofMillis(1500);

  private final JdbcCluster cluster;
  private final JournalTables tables;
  private final JdbcServer writer;
  private final String owner;

  TableClaim(JdbcCluster cluster) {
    this.cluster = cluster;
    tables = cluster.tables();
    owner = tables.name(JournalTables.OWNER);
    writer = Retry.until(PATIENCE, "cannot use the database", cluster::writer);
  }

  /**
   * It adds the faults of the dialect to those known, and holds the tables only if there is none.
   */
  void take(long accounts, boolean countsOnLocks, Set<String> faults) {
    if (exists(JournalTables.OWNER)) {
      requireQuiet();
      requireMeant();
      Optional<String> row = foreignRows().values().stream().findFirst();
      if (row.isPresent()) {
        throw new IllegalArgumentException(
            "the tables of %s hold data that Ledgerwatch did not write, such as %s; choose another store.prefix"
                .formatted(tables.prefix(), row.get()));
      }
    } else {
      createOwner();
    }
    String holder = UUID.randomUUID().toString();
    hold(holder);
    try {
      dropData();
      noteSize(accounts);
      if (tables.dialect().isSet("ids_by_clock")) {
        writer.write(JdbcServer.SLOW, new MachineClock(tables)::claim);
      }
      faults.addAll(new DialectTrial(writer, tables, cluster.journal(), countsOnLocks).run());
      if (faults.isEmpty()) {
        open(holder + " ready");
        return;
      }
    } catch (RuntimeException e) {
      faults.add(String.valueOf(e.getMessage()));
    }
    try {
      dropAll();
    } catch (RuntimeException e) {
      release();
      throw e;
    }
  }

  private void open(String holder) {
    writer.write(
        JdbcServer.SLOW,
        connection ->
            Sql.update(connection, "UPDATE " + owner + " SET body = ? WHERE id = 0", holder));
    cluster.servers().forEach(server -> awaitOn(server, holder));
  }

  void release() {
    if (exists(JournalTables.OWNER)) {
      write("DELETE FROM " + owner + " WHERE id = 0");
    }
  }

  /** A table that has anyone else's rows stays, and loses only the run's. */
  void remove() {
    if (!exists(JournalTables.OWNER)) {
      return;
    }
    requireQuiet();
    Set<SqlTable> shared = foreignRows().keySet();
    if (shared.isEmpty()) {
      dropAll();
      return;
    }
    OwnRows own = ownRows();
    shared.forEach(table -> writer.write(JdbcServer.SLOW, on -> own.delete(on, table)));
    dropDataExcept(shared.stream().map(SqlTable::label).toList());
    noteSize(0);
    release();
  }

  /** Says what {@link #remove} has left, and why. */
  List<String> remains() {
    return exists(JournalTables.OWNER)
        ? foreignRows().values().stream()
            .map(row -> "But %s is not a run's, so that table and %s stay.".formatted(row, owner))
            .toList()
        : List.of();
  }

  static Optional<String> holder(Connection connection, JournalTables tables) throws SQLException {
    return Sql.text(
        connection, "SELECT body FROM " + tables.name(JournalTables.OWNER) + " WHERE id = 0");
  }

  /** One row of each table that has any. */
  private Map<SqlTable, String> foreignRows() {
    OwnRows own = ownRows();
    Map<SqlTable, String> rows = new EnumMap<>(SqlTable.class);
    for (SqlTable table : SqlTable.values()) {
      if (exists(table.label())) {
        writer
            .call(JdbcServer.SLOW, on -> own.foreign(on, table))
            .ifPresent(row -> rows.put(table, row));
      }
    }
    return rows;
  }

  /** Earlier releases noted no size. */
  private OwnRows ownRows() {
    String query = "SELECT body FROM " + owner + " WHERE id = 3";
    return new OwnRows(
        tables,
        writer
            .call(JdbcServer.SLOW, on -> Sql.text(on, query))
            .map(Long::valueOf)
            .orElse(Keys.FIRST_STRAY));
  }

  private void noteSize(long accounts) {
    writer.write(
        JdbcServer.SLOW,
        on -> {
          Sql.update(on, "DELETE FROM " + owner + " WHERE id = 3");
          Sql.update(
              on, "INSERT INTO " + owner + " (id, body) VALUES (3, ?)", Long.toString(accounts));
        });
  }

  /** It comes before any row is written. A standby may have slots of its own. */
  private void requireMeant() {
    if (tables.dialect().isSet("publications")) {
      JdbcServer.Step check = on -> Recipients.requireMeant(on, owner, cluster.access().options());
      writer.run(JdbcServer.USUAL, check);
      Pool.askEach(cluster.servers(), server -> server.call(JdbcServer.USUAL, check.asWork()));
    }
  }

  private void createOwner() {
    for (String table : JournalTables.DATA) {
      if (exists(table)) {
        throw new IllegalArgumentException(
            "the table %s is there already, and no run with a journal made it; choose another store.prefix, or clean up with the plan that made it"
                .formatted(tables.name(table)));
      }
    }
    // The schema may be there already, or the login may have been given one that it cannot make.
    String schemaFailure = attempt("create_schema");
    boolean madeSchema = schemaFailure.isEmpty() && !tables.spelled("create_schema").isEmpty();
    try {
      execute(tables.create(JournalTables.OWNER));
    } catch (StoreException e) {
      throw new IllegalArgumentException(
          "cannot make the table %s, which comes from %s: %s%s"
              .formatted(
                  owner, JournalTables.keysOf(JournalTables.OWNER), e.getMessage(), schemaFailure),
          e);
    }
    try {
      requireMeant();
      if (madeSchema) {
        write("INSERT INTO " + owner + " (id, body) VALUES (1, 'a run made the schema')");
      }
    } catch (StoreException | IllegalArgumentException e) {
      dropOwner(madeSchema);
      throw e;
    }
  }

  private void hold(String holder) {
    try {
      writer.write(
          JdbcServer.SLOW,
          connection ->
              Sql.update(connection, "INSERT INTO " + owner + " (id, body) VALUES (0, ?)", holder));
    } catch (StoreException e) {
      if (holderOn(writer).isEmpty()) {
        throw e;
      }
      throw new IllegalArgumentException(
          "another run holds the tables of %s; choose another store.prefix or, if that run was killed, remove them with `ledgerwatch clean PLAN`"
              .formatted(tables.prefix()),
          e);
    }
  }

  /** A replica that still showed the last run's tables would be taken for a damaged one. */
  private void awaitOn(JdbcServer server, String holder) {
    Retry.within(
        JdbcServer.SLOW,
        "the run's new tables did not reach "
            + server.endpoint()
            + ", which must be a replica of "
            + writer.endpoint(),
        () -> {
          if (!holderOn(server).equals(Optional.of(holder))) {
            throw new StoreException(StoreException.Kind.NOT_YET, "it shows older tables");
          }
        });
  }

  private Optional<String> holderOn(JdbcServer server) {
    return server.call(JdbcServer.USUAL, connection -> holder(connection, tables));
  }

  private void requireQuiet() {
    if (!exists(SqlTable.MARKER.label())) {
      return;
    }
    Connections.Work<Optional<String>> heartbeat =
        connection ->
            Sql.text(
                connection, "SELECT body FROM " + tables.name(SqlTable.MARKER) + " WHERE id = 0");
    Optional<String> before = writer.call(JdbcServer.USUAL, heartbeat);
    try {
      Thread.sleep(QUIET.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
    if (!before.equals(writer.call(JdbcServer.USUAL, heartbeat))) {
      throw new IllegalArgumentException(
          "another run is using the tables of "
              + tables.prefix()
              + "; stop it, or choose another store.prefix");
    }
  }

  private void dropAll() {
    dropData();
    Optional<String> madeSchema =
        writer.call(
            JdbcServer.SLOW,
            connection -> Sql.text(connection, "SELECT body FROM " + owner + " WHERE id = 1"));
    dropOwner(madeSchema.isPresent());
  }

  private void dropOwner(boolean madeSchema) {
    execute("DROP TABLE " + owner);
    if (madeSchema) {
      attempt("drop_schema"); // It stays if it holds anything else.
    }
  }

  private void dropData() {
    dropDataExcept(List.of());
  }

  private void dropDataExcept(List<String> staying) {
    JournalTables.DATA.stream()
        .filter(table -> !staying.contains(table) && exists(table))
        .forEach(table -> execute("DROP TABLE " + tables.name(table)));
  }

  private boolean exists(String table) {
    try {
      writer.run(
          JdbcServer.SLOW,
          connection ->
              Sql.execute(connection, "SELECT 1 FROM " + tables.name(table) + " WHERE 1 = 0"));
      return true;
    } catch (StoreException e) {
      if (e.kind() == StoreException.Kind.NO_TABLES) {
        return false;
      }
      throw new IllegalArgumentException(
          "cannot look for the table %s: %s. If that only says that there is no such table, add its SQLSTATE, %s, to the dialect's key missing_table"
              .formatted(tables.name(table), e.getMessage(), Connections.state(e)),
          e);
    }
  }

  /** Runs the statement of a dialect's key, if it has one. It returns a sentence if that fails. */
  private String attempt(String key) {
    try {
      Optional.of(tables.spelled(key))
          .filter(statement -> !statement.isEmpty())
          .ifPresent(this::execute);
      return "";
    } catch (StoreException e) {
      return ". Before that, " + e.getMessage();
    }
  }

  private void write(String statement) {
    writer.write(JdbcServer.SLOW, connection -> Sql.execute(connection, statement));
  }

  private void execute(String statement) {
    try {
      writer.define(statement);
    } catch (StoreException e) {
      throw new StoreException(e.kind(), statement.strip() + " failed on " + e.getMessage(), e);
    }
  }
}
