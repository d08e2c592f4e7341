package io.ledgerwatch.mariadb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import io.ledgerwatch.sql.Script;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The login that runs a setup in place of one that may change more than the run's database. It may
 * change nothing else, so the server itself confines the setup. It is locked from before the
 * setup's first statement, and is dropped after the last.
 *
 * <p>It is made only on the source, and outside the binlog. A replica stops for good at a statement
 * on logins that it may not apply, and no server knows all of its replicas.
 *
 * @param unloggedOn the members on which it is made or dropped; none to drop one that release 0.5.0
 *     made through the binlog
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

  /**
   * Refuses unless the session's login can make one that no replica has to know. {@code beyond} is
   * the privilege because of which one is needed.
   */
  void requirePossible(Connection source, MariaSetup setup, String beyond) throws SQLException {
    Optional<Script.Command> withDefiner = setup.firstWithDefiner();
    Grants grants = new Grants(database);
    String obstacle;
    if (withDefiner.isPresent()) {
      obstacle = "every replica would need it as the definer of a view, routine, trigger or event";
    } else if (unloggedOn.get(0).options().replication() == ReplicationMode.GALERA) {
      obstacle = "Galera would send it to every node";
    } else if (!grants.mayMakeALogin(source) || !grants.maySkipTheBinlog(source)) {
      obstacle =
          "that takes GRANT CREATE USER ON *.*, GRANT OPTION on the run's database, and the right"
              + " to set sql_log_bin";
    } else {
      return;
    }
    String refusal =
        ("the login has %s, so a setup could change more than the run's database. The run makes no"
                + " other login for it, as %s. Make one yourself, and run with that: %s")
            .formatted(beyond, obstacle, statementsForAConfinedLogin());
    throw withDefiner
        .map(command -> setup.script().refusal(command.offset(), refusal))
        .orElseGet(() -> setup.script().refusal(refusal));
  }

  private String statementsForAConfinedLogin() {
    return ("CREATE USER ledgerwatch IDENTIFIED BY '...'; GRANT ALL ON %s.* TO ledgerwatch;"
            + " GRANT REPLICATION SLAVE, REPLICATION CLIENT%s TO ledgerwatch")
        .formatted(
            database.quoted(),
            database
                .product()
                .either(
                    ", SLAVE MONITOR ON *.*",
                    " ON *.* TO ledgerwatch; GRANT SELECT ON performance_schema.*"));
  }

  /** Makes it for this session's host. It is listed first, so that a killed run's is found. */
  Options.Login create(Connection connection) throws SQLException {
    String host = host(connection);
    String account = account(host);
    // Its start satisfies the servers' rules for passwords.
    String password = "AAAaaa111---" + UUID.randomUUID();
    new MariaInventory(database).addLogin(connection, host);
    drop(connection, host);
    change(connection, "CREATE USER " + account + " IDENTIFIED BY '" + password + "'");
    change(
        connection,
        "GRANT %s ON %s.* TO %s".formatted(ON_TABLES, onlyTheRuns(connection), account));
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

  void drop(Connection connection, String host) throws SQLException {
    change(connection, "DROP USER IF EXISTS " + account(host));
  }

  /** Drops it once the setup has run. */
  void dismiss(Connection connection) throws SQLException {
    dropUnlisted(connection);
    new MariaInventory(database).forgetUnloggedLogin(connection);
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
