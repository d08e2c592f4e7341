package io.ledgerwatch.cli.stores;

import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A shop's source and replica, of MySQL or MariaDB, on which the visitor is a superuser. */
final class SharedMysql implements AutoCloseable {
  private static final int SOURCE = 0;
  private static final int REPLICA = 1;

  private static final String MYSQL =
      """
      "$0" "$@" --initialize-insecure
      exec "$0" "$@" --mysqlx=OFF --gtid-mode=ON --enforce-gtid-consistency=ON $serve""";
  private static final String MARIADB =
      """
      mariadb-install-db "$@" --skip-test-db --auth-root-authentication-method=normal
      PATH=$PATH:/usr/sbin exec "$0" "$@" --log-slave-updates --binlog-format=ROW $serve""";
  private static final String OPTIONS =
      """
      serve="--port=$1 --server-id=$1 --socket=s --bind-address=127.0.0.1 --skip-name-resolve"
      serve="$serve --log-bin=binlog --log-bin-trust-function-creators"
      set -e -- --no-defaults --user="$(id -un)" --datadir="$PWD/data" --tmpdir="$PWD"
      """;

  private static final String SHOP =
      """
      CREATE USER %1$s IDENTIFIED BY '%2$s';
      GRANT ALL ON *.* TO %1$s WITH GRANT OPTION;
      CREATE USER confined IDENTIFIED BY '%2$s';
      GRANT ALL ON ledgerwatch.* TO confined;
      GRANT REPLICATION SLAVE, REPLICATION CLIENT /*M! , SLAVE MONITOR */ ON *.* TO confined;
      CREATE DATABASE shop;
      USE shop;
      CREATE TABLE outbox (id serial PRIMARY KEY, amount bigint);
      INSERT INTO outbox (amount) VALUES (5);
      CREATE VIEW report AS SELECT sum(amount) FROM outbox;
      CREATE PROCEDURE announce(n bigint) INSERT INTO outbox (amount) VALUES (n)""";

  /** Less the variables that follow the commits. */
  private static final String SERVER =
      """
      SHOW DATABASES;
      SELECT * FROM mysql.user;
      SELECT * FROM mysql.db;
      SELECT * FROM mysql.tables_priv;
      SELECT * FROM mysql.procs_priv;
      SHOW GLOBAL VARIABLES WHERE variable_name NOT RLIKE 'gtid_.*(pos|state|executed|owned)'""";

  final String password = UUID.randomUUID().toString().replace("-", "");
  private final Path dir;
  private final boolean mysql;
  private final Ports free = new Ports();
  private final int[] ports = IntStream.generate(free).limit(2).toArray();
  private final List<Program> servers = new ArrayList<>();

  SharedMysql(Path dir, String kind) {
    this.dir = dir;
    mysql = kind.equals("mysql");
  }

  void start() throws Exception {
    Program.assumeInstalled(mysql ? "mysql_migrate_keyring" : "mariadb-install-db");
    for (int port : ports) {
      Path own = Files.createDirectory(dir.resolve("" + port));
      String script = OPTIONS + (mysql ? MYSQL : MARIADB);
      servers.add(Program.start(own, "sh", "-c", script, tool("mysqld", "mariadbd"), "" + port));
    }
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> (sql(SOURCE, "DO 1") + sql(REPLICA, "DO 1")).isEmpty());
    sql(SOURCE, SHOP.formatted(Visitor.USER, password));
    String follow =
        mysql
            ? "CHANGE REPLICATION SOURCE TO GET_SOURCE_PUBLIC_KEY = 1, SOURCE_AUTO_POSITION = 1,"
            : "CHANGE MASTER TO MASTER_USE_GTID = slave_pos,";
    sql(
        REPLICA,
        "SET GLOBAL read_only = ON; %s %s_HOST = '127.0.0.1', %2$s_PORT = %d, %2$s_USER = '%s', %2$s_PASSWORD = '%s'; START REPLICA"
            .formatted(follow, mysql ? "SOURCE" : "MASTER", ports[SOURCE], Visitor.USER, password));
  }

  List<String> endpoints() {
    return IntStream.of(ports).mapToObj(port -> "127.0.0.1:" + port).toList();
  }

  /**
   * The shop's database, and the list of databases, logins, privileges and settings, of each
   * server. It fails unless the replica catches up, and has no commit of its own.
   */
  List<String> dump() throws Exception {
    String commits = mysql ? "SELECT @@gtid_executed" : "SELECT @@gtid_binlog_state";
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> sql(SOURCE, commits).equals(sql(REPLICA, commits)));
    List<String> lines = new ArrayList<>();
    for (int server : List.of(SOURCE, REPLICA)) {
      String shop =
          client(
              server,
              tool("mysqldump", "mariadb-dump"),
              "--compact",
              "--routines",
              "--events",
              mysql ? "--set-gtid-purged=OFF" : "--triggers",
              "shop");
      // A password's random salt may hold a carriage return, which the client does not escape.
      Stream.of((shop + sql(server, SERVER)).split("\n", -1))
          .forEach(line -> lines.add(server + ": " + line));
    }
    return lines;
  }

  @Override
  public void close() throws IOException {
    servers.forEach(Program::kill);
    free.close();
  }

  private String sql(int server, String statements) throws Exception {
    return client(
        server, tool("mysql", "mariadb"), "--skip-column-names", "--execute=" + statements);
  }

  private String client(int server, String program, String... words) throws Exception {
    List<String> command =
        new ArrayList<>(List.of(program, "--no-defaults", "--user=root", "--socket=data/s"));
    command.addAll(List.of(words));
    return new Program(dir.resolve("" + ports[server]), Map.of(), command).expect(0);
  }

  private String tool(String ofMysql, String ofMariadb) {
    return mysql ? OwnMysqlIT.tool(ofMysql).toString() : ofMariadb;
  }
}
