package io.ledgerwatch.cli.stores;

import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A primary, a standby and a subscriber with PostgreSQL's defaults. The subscriber has all tables
 * of the database {@code shop}, and one table of {@code postgres}.
 */
final class SharedPostgres {
  static final int SUBSCRIBER = 2;

  private static final List<String> DATABASES = List.of("shop", "postgres");
  private static final String ORDERS = "CREATE TABLE orders (id serial PRIMARY KEY)";

  /** The lines that differ between any two dumps. */
  private static final String RANDOM_KEY = "\\\\(un)?restrict .*";

  /** What no dump has. */
  private static final String STOCK =
      """
      SELECT format('slot %s %s %s', slot_name, plugin, database) FROM pg_replication_slots
      UNION ALL SELECT format('setting %s %s', name, setting) FROM pg_file_settings
      UNION ALL SELECT 'session ' || application_name FROM pg_stat_activity WHERE usename = 'tester'
      UNION ALL SELECT 'advisory lock' FROM pg_locks WHERE locktype = 'advisory'
      UNION ALL SELECT 'prepared ' || gid FROM pg_prepared_xacts ORDER BY 1""";

  final String password = UUID.randomUUID().toString();
  private final ServerFolder folder;
  private final Path bin;
  private final Ports free = new Ports();
  private final List<Integer> ports = IntStream.generate(free).limit(3).boxed().toList();
  private volatile int primary;

  SharedPostgres(Path dir) throws Exception {
    this(dir, systemBin(dir));
  }

  SharedPostgres(Path dir, Path bin) throws Exception {
    this.bin = bin;
    folder = new ServerFolder(dir);
    folder.write("password", password);
    folder.write(".pgpass", "127.0.0.1:*:*:postgres:" + password);
  }

  private static Path systemBin(Path dir) throws Exception {
    String server = System.getProperty("postgres");
    return server == null
        ? Path.of(Program.start(dir, "pg_config", "--bindir").expect(0).strip())
        : Path.of(server).getParent();
  }

  void start() throws Exception {
    for (int server : List.of(0, SUBSCRIBER)) {
      tool("initdb", "-NUpostgres", "-Ascram-sha-256", "--pwfile=password", data(server));
      start(server);
      sql(server, "CREATE ROLE tester LOGIN REPLICATION PASSWORD '" + password + "'");
      sql(server, "CREATE DATABASE shop");
      sql(server, "CREATE ROLE ledgerwatch_ledger; GRANT ledgerwatch_ledger TO tester");
      sql(server, "GRANT CREATE ON DATABASE postgres, shop TO tester, ledgerwatch_ledger");
      for (String database : DATABASES) {
        sql(server, database, ORDERS);
      }
    }
    tool("pg_basebackup", "-Ncfast", "-d", link(0, "postgres"), "-D", data(1));
    startStandby(1);
    sql(0, "shop", "CREATE PUBLICATION everything FOR ALL TABLES");
    sql(0, "CREATE PUBLICATION orders FOR TABLE orders");
    subscribe("shop", "shop", "everything");
    subscribe("postgres", "postgres", "orders");
  }

  void subscribe(String database, String name, String publication) throws Exception {
    sql(
        SUBSCRIBER,
        database,
        "CREATE SUBSCRIPTION %s CONNECTION '%s' PUBLICATION %s WITH (copy_data = false)"
            .formatted(name, link(0, database), publication));
  }

  int primary() {
    return primary;
  }

  String endpoint(int server) {
    return "127.0.0.1:" + ports.get(server);
  }

  String order() throws Exception {
    String insert = "INSERT INTO orders DEFAULT VALUES";
    return sql(primary, "shop", insert) + sql(primary, insert);
  }

  void awaitOrders(int count) {
    for (int server = 0; server < ports.size(); server++) {
      for (String database : DATABASES) {
        awaitTrue(server, database, "SELECT count(*) = " + count + " FROM orders");
      }
    }
  }

  /**
   * As an operator does it, while the tenant waits: the old primary restarts as a standby with its
   * data, and the tenant's slots move.
   */
  void switchOver() throws Exception {
    int old = primary;
    tool("pg_ctl", "stop", "-mfast", "-D", data(old));
    primary = 1 - old;
    sql(primary, "SELECT pg_promote()");
    startStandby(old);
    for (String database : DATABASES) {
      sql(old, database, "SELECT pg_drop_replication_slot('" + database + "')");
      sql(
          primary,
          database,
          "SELECT pg_create_logical_replication_slot('" + database + "', 'pgoutput')");
      sql(
          SUBSCRIBER,
          database,
          "ALTER SUBSCRIPTION " + database + " CONNECTION '" + link(primary, database) + "'");
    }
  }

  /** The primary crashes, and returns as a standby that cannot follow the promoted one. */
  void failOver() throws Exception {
    int old = primary;
    tool("pg_ctl", "stop", "-mimmediate", "-D", data(old));
    primary = 1 - old;
    tool("pg_ctl", "promote", "-D", data(primary));
    startStandby(old);
  }

  /** As Patroni does it. */
  void copyToStandby(String slot) throws Exception {
    int standby = 1 - primary;
    tool("pg_ctl", "stop", "-mfast", "-D", data(standby));
    String from = data(primary) + "/pg_replslot/" + slot;
    folder.start(List.of("cp", "-r", from, data(standby) + "/pg_replslot")).expect(0);
    start(standby);
  }

  /** Every object, privilege, comment, slot, setting and session of the tester, on each server. */
  List<String> stock() throws Exception {
    List<String> stock = new ArrayList<>();
    for (int server = 0; server < ports.size(); server++) {
      String name = "server " + server + ": ";
      String dump =
          tool("pg_dumpall", "--schema-only", "--no-password", "-d", link(server, "postgres"));
      (dump + sql(server, STOCK))
          .lines()
          .filter(line -> !line.isEmpty() && !line.matches(RANDOM_KEY))
          .forEach(line -> stock.add(name + line));
    }
    return stock;
  }

  /** The primary's objects, privileges and rows, but for a run's schema and publication. */
  List<String> dumpWithout(String schema) throws Exception {
    return tool(
            "pg_dump",
            "--create",
            "--no-publications",
            "-N",
            schema,
            "-d",
            link(primary, "postgres"))
        .lines()
        .filter(line -> !line.matches(RANDOM_KEY))
        .toList();
  }

  String log(int server) throws IOException {
    return Files.readString(Path.of(data(server) + ".log"));
  }

  String sql(int server, String statements) throws Exception {
    return sql(server, "postgres", statements);
  }

  String sql(int server, String database, String statements) throws Exception {
    return psql(link(server, database), statements).expect(0).strip();
  }

  /** Holds a WAL sender of the primary. */
  Program walSender() throws IOException {
    String link = link(primary, "postgres") + " replication=database";
    return psql(link + " options=-cclient_connection_check_interval=100", "SELECT pg_sleep(200)");
  }

  void awaitTrue(int server, String database, String question) {
    await(question + " on server " + server)
        .atMost(Duration.ofMinutes(1))
        .until(() -> sql(server, database, question).equals("t"));
  }

  void stop() throws Exception {
    for (int server = 0; server < ports.size(); server++) {
      if (Files.exists(Path.of(data(server), "postmaster.pid"))) {
        tool("pg_ctl", "stop", "-mimmediate", "-D", data(server));
      }
    }
    free.close();
  }

  private void startStandby(int server) throws Exception {
    folder.write(server + "/standby.signal", "");
    start(server);
  }

  /** Without autovacuum, a transaction id that was used shows that someone wrote. */
  private void start(int server) throws Exception {
    folder.write(
        server + "/postgresql.auto.conf",
        """
        listen_addresses = '127.0.0.1'
        port = %d
        unix_socket_directories = ''
        wal_level = logical
        primary_conninfo = '%s'
        wal_retrieve_retry_interval = 200ms
        autovacuum = off
        lc_messages = C
        log_line_prefix = '%%m %%b %%u: '
        log_recovery_conflict_waits = on
        """
            .formatted(
                ports.get(server), server == SUBSCRIBER ? "" : link(1 - server, "postgres")));
    tool("pg_ctl", "start", "-D", data(server), "-l", data(server) + ".log");
  }

  private Program psql(String link, String statements) throws IOException {
    return program("psql", "-XAtq", "-vON_ERROR_STOP=1", "-d", link, "-c", statements);
  }

  private String tool(String name, String... arguments) throws Exception {
    return program(name, arguments).expect(0);
  }

  private Program program(String name, String... arguments) throws IOException {
    return folder.start(
        Stream.concat(Stream.of(bin.resolve(name).toString()), Stream.of(arguments)).toList());
  }

  private String link(int server, String database) {
    return "host=127.0.0.1 port=%d dbname=%s user=postgres password=%s"
        .formatted(ports.get(server), database, password);
  }

  private String data(int server) {
    return folder.path("" + server);
  }
}
