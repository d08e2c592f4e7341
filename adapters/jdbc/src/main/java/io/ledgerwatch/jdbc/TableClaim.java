package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * Makes, holds and removes a run's tables. They count as Ledgerwatch's only beside the table {@code
 * ledgerwatch_owner}, which is made first and dropped last. Its row 0 stands from a claim to its
 * release, so of two runs only one can hold the tables. It has a row 1 if a run made the schema,
 * and a row 2 for a {@link MachineClock}.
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
  void take(Set<String> faults) {
    if (exists(JournalTables.OWNER)) {
      requireQuiet();
    } else {
      createOwner();
    }
    String holder = UUID.randomUUID().toString();
    hold(holder);
    try {
      dropData();
      if (tables.dialect().isSet("ids_by_clock")) {
        writer.write(JdbcServer.SLOW, new MachineClock(tables)::claim);
      }
      faults.addAll(new DialectTrial(writer, tables, cluster.journal()).run());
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
      execute("DELETE FROM " + owner + " WHERE id = 0");
    }
  }

  void remove() {
    if (exists(JournalTables.OWNER)) {
      requireQuiet();
      dropAll();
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
    try {
      execute(tables.create(JournalTables.OWNER));
      if (schemaFailure.isEmpty()) {
        execute("INSERT INTO " + owner + " (id, body) VALUES (1, 'a run made the schema')");
      }
    } catch (StoreException e) {
      throw new IllegalArgumentException(
          "cannot make the table %s, which comes from %s: %s%s"
              .formatted(
                  owner, JournalTables.keysOf(JournalTables.OWNER), e.getMessage(), schemaFailure),
          e);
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
    return server.call(
        JdbcServer.USUAL,
        connection -> Sql.text(connection, "SELECT body FROM " + owner + " WHERE id = 0"));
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
    execute("DROP TABLE " + owner);
    if (madeSchema.isPresent()) {
      attempt("drop_schema"); // It stays if it holds anything else.
    }
  }

  private void dropData() {
    JournalTables.DATA.stream()
        .filter(this::exists)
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

  private void execute(String statement) {
    try {
      writer.write(JdbcServer.SLOW, connection -> Sql.execute(connection, statement));
    } catch (StoreException e) {
      throw new StoreException(e.kind(), statement.strip() + " failed on " + e.getMessage(), e);
    }
  }
}
