package io.ledgerwatch.cli.stores;

import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.ServiceLoader;

/**
 * A PostgreSQL or MariaDB primary with an asynchronous replica, and a login that may only make the
 * run's tables. The test itself acts as an administrator.
 */
final class OrdinaryLogin {
  static final int PRIMARY = 0;
  static final int REPLICA = 1;
  private static final String USER = "ordinary";

  final StoreAdapter adapter =
      new AdapterLoader(List.of(Program.ROOT.resolve("cli/target/lib/adapters/sql.jar")))
          .adapter("sql");
  final String dialect;

  private final Path dir;
  private final boolean postgres;
  private SharedPostgres postgresServers;
  private SharedMysql mariaServers;
  private String password;
  private List<String> endpoints;

  OrdinaryLogin(Path dir, String dialect) {
    this.dir = dir;
    this.dialect = dialect;
    postgres = dialect.equals("postgresql");
  }

  void start() throws Exception {
    if (postgres) {
      Program.assumeInstalled("psql", "pg_config");
      postgresServers = new SharedPostgres(dir);
      postgresServers.start();
      password = postgresServers.password;
      endpoints = List.of(postgresServers.endpoint(PRIMARY), postgresServers.endpoint(REPLICA));
      sql(PRIMARY, "CREATE ROLE %s LOGIN PASSWORD '%s'".formatted(USER, password));
      sql(PRIMARY, "GRANT CREATE ON DATABASE postgres TO " + USER);
    } else {
      mariaServers = new SharedMysql(dir, dialect);
      mariaServers.start();
      password = mariaServers.password;
      endpoints = mariaServers.endpoints();
      sql(PRIMARY, "CREATE USER %s@'127.0.0.1' IDENTIFIED BY '%s'".formatted(USER, password));
      sql(
          PRIMARY,
          "GRANT SELECT, INSERT, UPDATE, DELETE, CREATE, DROP ON ledgerwatch.* TO "
              + USER
              + "@'127.0.0.1'");
    }
    Files.writeString(dir.resolve("user"), USER);
    Files.writeString(dir.resolve("password"), password);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> adapter.members(settings(Style.CONDITIONAL, dialect)).size() == 2);
  }

  void stop() throws Exception {
    if (postgresServers != null) {
      postgresServers.stop();
    }
    if (mariaServers != null) {
      mariaServers.close();
    }
  }

  /** Its plan is of the kind {@code sql} unless another is given, and names no dialect yet. */
  Visitor visitor(Path own, String kind) throws IOException {
    Visitor visitor = new Visitor(own, kind, endpoints, password);
    Files.writeString(own.resolve("user"), USER);
    visitor.cleanAs(USER);
    return visitor;
  }

  StoreSettings settings(Style style, String dialectOrFile) {
    Map<String, String> options =
        Map.of(
            "dialect",
            dialectOrFile,
            "user_file",
            dir + "/user",
            "password_file",
            dir + "/password");
    return new StoreSettings(endpoints, "ledgerwatch/", false, options, Map.of(), style);
  }

  String endpoint(int server) {
    return endpoints.get(server);
  }

  void stopReplicating() throws SQLException {
    if (postgres) {
      sql(REPLICA, "ALTER SYSTEM SET primary_conninfo = ''");
      sql(REPLICA, "SELECT pg_reload_conf()");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> sql(REPLICA, "SELECT pid FROM pg_stat_wal_receiver").isEmpty());
    } else {
      sql(REPLICA, "STOP REPLICA");
    }
  }

  /** The old primary then answers as a reader, so it can be asked what was lost. */
  void failOver() throws Exception {
    if (postgres) {
      postgresServers.failOver();
    } else {
      sql(PRIMARY, "SET GLOBAL read_only = ON");
      sql(REPLICA, "SET GLOBAL read_only = OFF");
    }
  }

  /** From now on, an update of this account reports success and changes nothing. */
  void dropWritesTo(long account) throws SQLException {
    if (postgres) {
      sql(
          PRIMARY,
          "CREATE OR REPLACE FUNCTION public.keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'");
    }
    String action =
        postgres
            ? "WHEN (NEW.id = %d) EXECUTE FUNCTION public.keep()"
            : "SET NEW.balance = IF(NEW.id = %d, OLD.balance, NEW.balance)";
    sql(
        PRIMARY,
        "CREATE TRIGGER %skeep BEFORE UPDATE ON ledgerwatch.account FOR EACH ROW %s"
            .formatted(postgres ? "" : "ledgerwatch.", action.formatted(account)));
  }

  long waitersForLocks() throws SQLException {
    return number(
        PRIMARY,
        postgres
            ? "SELECT count(*) FROM pg_locks WHERE NOT granted"
            : "SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'INNODB_ROW_LOCK_CURRENT_WAITS'");
  }

  long number(int server, String query) throws SQLException {
    return Long.parseLong(sql(server, query).get(0));
  }

  /** The first column of each row. */
  List<String> sql(int server, String statement) throws SQLException {
    try (Connection connection = connect(server)) {
      return sql(connection, statement);
    }
  }

  static List<String> sql(Connection connection, String text) throws SQLException {
    List<String> column = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      if (statement.execute(text)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          column.add(rows.getString(1));
        }
      }
    }
    return column;
  }

  Connection connect(int server) throws SQLException {
    String url =
        (postgres ? "jdbc:postgresql://%s/postgres" : "jdbc:mariadb://%s/")
            .formatted(endpoints.get(server));
    Properties login = new Properties();
    login.putAll(Map.of("user", postgres ? "postgres" : Visitor.USER, "password", password));
    for (Driver driver : ServiceLoader.load(Driver.class, adapter.getClass().getClassLoader())) {
      if (driver.acceptsURL(url)) {
        return driver.connect(url, login);
      }
    }
    throw new IllegalStateException("the adapter has no driver for " + url);
  }
}
