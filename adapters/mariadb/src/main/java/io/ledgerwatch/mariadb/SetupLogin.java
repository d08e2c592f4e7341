package io.ledgerwatch.mariadb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * The login that runs a setup in place of one that may change more than the run's database. It may
 * change nothing else, so the server itself confines the setup. It is also the definer of the
 * setup's triggers, routines, views and events, which therefore have only its privileges, whoever
 * calls them. It stays as long as they do, and is locked from before the setup's first statement.
 */
record SetupLogin(Database database) {

  /** Refuses unless the session's login can make one. {@code beyond} is why one is needed. */
  void requireMaker(Connection connection, String beyond) throws SQLException {
    if (!new Grants(database).mayMakeALogin(connection)) {
      throw new IllegalArgumentException(
          ("store.options.setup: the login has %s, so a setup could change more than the run's"
                  + " database; use a login without that, or let this one make such a login, with"
                  + " GRANT CREATE USER ON *.* and GRANT ALL ON %s.* WITH GRANT OPTION")
              .formatted(beyond, database.quoted()));
    }
  }

  /** Refuses if replication would not bring the login to this member. */
  void requireReplicated(Connection connection, MariaServer member) throws SQLException {
    Optional<String> setting = Filters.excludingLogins(connection, database.product());
    if (setting.isPresent()) {
      throw new IllegalArgumentException(
          ("store.options.setup: the run would make a login for the setup, which %s may not"
                  + " replicate, by its %s; use a login that every member has, and whose only right"
                  + " to change anything is GRANT ALL ON %s.*")
              .formatted(member.endpoint(), setting.get(), database.quoted()));
    }
  }

  /** Makes it for this session's host. It is listed first, so that a killed run's is found. */
  Options.Login create(Connection connection) throws SQLException {
    String host = host(connection);
    String account = account(host);
    // Its start satisfies the servers' rules for passwords.
    String password = "AAAaaa111---" + UUID.randomUUID();
    new MariaInventory(database).addLogin(connection, host);
    drop(connection, host);
    Sql.execute(connection, "CREATE USER " + account + " IDENTIFIED BY '" + password + "'");
    Sql.execute(connection, "GRANT ALL ON " + onlyTheRuns(connection) + ".* TO " + account);
    if (new Grants(database).mayShareReading(connection)) {
      Sql.execute(connection, "GRANT SELECT ON *.* TO " + account);
    }
    return new Options.Login(user(), password);
  }

  /** The sessions that it has go on. */
  void lock(Connection connection) throws SQLException {
    new MariaSchema(database)
        .alterTables(
            connection, "ALTER USER IF EXISTS " + account(host(connection)) + " ACCOUNT LOCK");
  }

  /** A server may give privileges to every login. */
  void requireConfined(Connection itsOwn) throws SQLException {
    Optional<String> beyond = new Grants(database).beyondTheRun(itsOwn);
    if (beyond.isPresent()) {
      throw new IllegalArgumentException(
          "store.options.setup: every login has %s, so a setup could change more than the run's database; revoke that from %s"
              .formatted(beyond.get(), database.product().either("PUBLIC", "the mandatory_roles")));
    }
  }

  /**
   * A routine with {@code SQL SECURITY INVOKER} would have the privileges of the run's login. It is
   * made again without that, since Galera does not replicate {@code ALTER FUNCTION}.
   */
  void confineRoutines(Connection itsOwn) throws SQLException {
    String usualMode = Sql.text(itsOwn, "SELECT @@sql_mode").orElseThrow();
    Sql.execute(itsOwn, "USE " + database.quoted());
    for (String routine : invokers(itsOwn)) {
      Map.Entry<String, String> modeAndText =
          Sql.list(
                  itsOwn,
                  row -> Map.entry(row.getString(2), row.getString(3)),
                  "SHOW CREATE " + routine)
              .get(0);
      Sql.execute(itsOwn, "DROP " + routine);
      Sql.update(itsOwn, "SET SESSION sql_mode = ?", modeAndText.getKey());
      Sql.execute(
          itsOwn, modeAndText.getValue().replaceFirst("\n {4}SQL SECURITY INVOKER\n", "\n"));
    }
    Sql.update(itsOwn, "SET SESSION sql_mode = ?", usualMode);
    new MariaInventory(database).take(itsOwn);
    List<String> left = invokers(itsOwn);
    if (!left.isEmpty()) {
      throw new IllegalArgumentException(
          "store.options.setup: " + left.get(0) + " needs SQL SECURITY DEFINER");
    }
  }

  private List<String> invokers(Connection connection) throws SQLException {
    return Sql.list(
        connection,
        row -> row.getString(1) + " " + database.identifier(row.getString(2)),
        "SELECT routine_type, routine_name FROM information_schema.routines"
            + " WHERE routine_schema = ? AND security_type = 'INVOKER'",
        database.name());
  }

  void drop(Connection connection, String host) throws SQLException {
    new MariaSchema(database).alterTables(connection, "DROP USER IF EXISTS " + account(host));
  }

  /** Drops the one that was made for this session's host, whether or not its database is there. */
  void dropUnlisted(Connection connection) throws SQLException {
    Sql.execute(connection, "DROP USER IF EXISTS " + account(host(connection)));
  }

  /** Each database has its own, in the 32 characters that MySQL allows. */
  private String user() {
    return "ledgerwatch_%016x"
        .formatted(
            UUID.nameUUIDFromBytes(database.name().getBytes(UTF_8)).getMostSignificantBits());
  }

  private String account(String host) {
    return user() + "@" + database.identifier(host);
  }

  /** GRANT takes a pattern, unless MySQL has {@code partial_revokes}. */
  private String onlyTheRuns(Connection connection) throws SQLException {
    boolean literal = "ON".equals(MariaServer.variables(connection).get("partial_revokes"));
    return literal ? database.quoted() : database.quoted().replaceAll("[_%\\\\]", "\\\\$0");
  }

  private static String host(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT substring_index(user(), '@', -1)").orElseThrow();
  }
}
