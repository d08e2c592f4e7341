package io.ledgerwatch.mariadb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * The login that runs a setup in place of one that may change more than the run's database. It may
 * change nothing else, so the server itself confines the setup. It is also the definer of the
 * setup's triggers, routines, views and events, which therefore have only its privileges, whoever
 * calls them. It stays as long as they do, and is locked from before the setup's first statement.
 *
 * <p>A setup of plain tables needs it only while it runs, and only on the source. It is then kept
 * out of the binlog, so that no replica has to apply a statement on logins.
 *
 * @param unloggedOn the members on which it is made or dropped outside the binlog; none if
 *     replication brings it to them
 */
record SetupLogin(Database database, List<MariaServer> unloggedOn) {
  /** With no privilege to make what would have it as a definer, which no replica would know. */
  private static final String ON_TABLES =
      "SELECT, INSERT, UPDATE, DELETE, CREATE, DROP, ALTER, INDEX, REFERENCES, LOCK TABLES,"
          + " ALTER ROUTINE, CREATE TEMPORARY TABLES /*M! , DELETE HISTORY */";

  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final int READ_ONLY = 1290;
  private static final String UNLOGGED = "SET SESSION sql_log_bin = OFF";
  private static final String TAKES_NO_CHANGE =
      "SHOW VARIABLES WHERE variable_name = 'super_read_only' AND value = 'ON'";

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

  static String serverId(Connection connection) throws SQLException {
    return Sql.text(connection, "SELECT @@server_id").orElseThrow();
  }

  /**
   * The server ids of a MySQL server's replicas. It does not know their rights, and each stops for
   * good at a {@code GRANT} that it may not apply.
   */
  static List<String> replicaIds(Connection connection) throws SQLException {
    return Sql.list(connection, row -> row.getString(1), "SHOW REPLICAS");
  }

  /** Refuses if this member would not get it from the binlog. */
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
    new MariaInventory(database)
        .addLogin(
            connection,
            unloggedOn.isEmpty() ? MariaInventory.LOGIN : MariaInventory.UNLOGGED_LOGIN,
            host);
    drop(connection, host);
    change(connection, "CREATE USER " + account + " IDENTIFIED BY '" + password + "'");
    change(
        connection,
        "GRANT %s ON %s.* TO %s"
            .formatted(unloggedOn.isEmpty() ? "ALL" : ON_TABLES, onlyTheRuns(connection), account));
    if (new Grants(database).mayShareReading(connection)) {
      change(connection, "GRANT SELECT ON *.* TO " + account);
    }
    return new Options.Login(user(), password);
  }

  /** The sessions that it has go on. */
  void lock(Connection connection) throws SQLException {
    change(connection, "ALTER USER IF EXISTS " + account(host(connection)) + " ACCOUNT LOCK");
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
    change(connection, "DROP USER IF EXISTS " + account(host));
  }

  /** Once the setup has run, drops one that is no object's definer. */
  void dismiss(Connection connection) throws SQLException {
    if (!unloggedOn.isEmpty()) {
      dropUnlisted(connection);
      new MariaInventory(database).forgetUnloggedLogin(connection);
    }
  }

  /** Drops the one that was made for this session's host, whether or not its database is there. */
  void dropUnlisted(Connection connection) throws SQLException {
    send(connection, "DROP USER IF EXISTS " + account(host(connection)));
  }

  /**
   * Those that a member has, for any host, if it shows them to this session. The list cannot say: a
   * setup may drop that, and it goes though a member takes no change.
   */
  List<String> accountsOn(Connection member) throws SQLException {
    return Sql.list(
        member,
        row -> row.getString(1),
        "SELECT DISTINCT grantee FROM information_schema.user_privileges WHERE grantee LIKE ?",
        "'" + user() + "'@%");
  }

  /**
   * Drops all of {@link #accountsOn}, as far as this session may. A view with no definer would fail
   * the user's dumps, so one that is still a definer stays.
   */
  void dropFrom(Connection member, boolean logged) throws SQLException {
    List<String> accounts = accountsOn(member);
    if (accounts.isEmpty()
        || new Catalog(database)
            .entries(member).stream().anyMatch(entry -> entry.definer().startsWith(user()))) {
      return;
    }
    for (String account : accounts) {
      try {
        if (logged) {
          Sql.execute(member, "DROP USER IF EXISTS " + account);
        } else {
          sendUnlogged(member, "DROP USER IF EXISTS " + account);
        }
      } catch (SQLException e) {
        if (e.getErrorCode() != READ_ONLY && !MariaSetup.DENIED.contains(e.getErrorCode())) {
          throw e;
        }
      }
    }
  }

  /** Filters judge it by the current database. */
  private void change(Connection source, String statement) throws SQLException {
    Sql.execute(source, "USE " + database.quoted());
    send(source, statement);
  }

  private void send(Connection source, String statement) throws SQLException {
    if (unloggedOn.isEmpty()) {
      Sql.execute(source, statement);
    }
    for (MariaServer member : unloggedOn) {
      member.once(
          LIMIT,
          on -> {
            sendUnlogged(on, statement);
            return true;
          });
    }
  }

  /** A member that has come to take no change at all keeps its locked login. */
  private static void sendUnlogged(Connection member, String statement) throws SQLException {
    if (Sql.text(member, TAKES_NO_CHANGE).isEmpty()) {
      Sql.execute(member, UNLOGGED);
      Sql.execute(member, statement);
    }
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
