package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Three Galera nodes with settings that a run must cope with, and an asynchronous replica of the
 * last, which ignores the run's database.
 */
final class SharedGalera implements AutoCloseable {
  static final int NODES = 3;
  static final int REPLICA = NODES;

  /** The login that also has the manual's grant for dropping the database. */
  static final String CLEANER = "cleaner";

  private static final String SET_UP =
      """
      FLUSH PRIVILEGES;
      CREATE DATABASE shop;
      CREATE TABLE shop.orders (id bigint PRIMARY KEY AUTO_INCREMENT) ENGINE = InnoDB;
      CREATE USER tester@'127.0.0.1' IDENTIFIED BY '%1$s', cleaner@'127.0.0.1' IDENTIFIED BY '%1$s';
      GRANT SELECT, INSERT, UPDATE, CREATE, DROP ON `ledgerwatch%%`.* TO tester@'127.0.0.1', cleaner@'127.0.0.1';
      GRANT REPLICATION SLAVE, BINLOG MONITOR ON *.* TO tester@'127.0.0.1', cleaner@'127.0.0.1';
      GRANT EXECUTE, EVENT ON `ledgerwatch%%`.* TO cleaner@'127.0.0.1';
      CREATE USER owner@'127.0.0.1' IDENTIFIED BY '%1$s';
      GRANT ALL ON ledgerwatch.* TO owner@'127.0.0.1';
      GRANT REPLICATION SLAVE, BINLOG MONITOR ON *.* TO owner@'127.0.0.1';
      CREATE USER replica@'127.0.0.1' IDENTIFIED BY '%1$s';
      GRANT REPLICATION SLAVE ON *.* TO replica@'127.0.0.1';
      """;

  /** Less the variables that Galera sets by itself as commits and members come and go. */
  private static final String STOCK =
      """
      SELECT schema_name, schema_comment FROM information_schema.schemata;
      SELECT table_schema, table_name FROM information_schema.tables;
      SELECT * FROM mysql.global_priv;
      SELECT * FROM mysql.db;
      SELECT * FROM information_schema.global_variables
        WHERE variable_name NOT RLIKE 'auto_increment|gtid_.*(pos|state)|wsrep_(start_position|provider_options)';
      SELECT command FROM information_schema.processlist WHERE user IN ('tester', 'cleaner');
      SHOW STATUS LIKE 'wsrep_local_state_comment';
      SHOW STATUS LIKE 'wsrep_cluster_size';
      SHOW STATUS LIKE 'slave_running'""";

  final String password = UUID.randomUUID().toString();
  private final ServerFolder folder;
  private final Ports free = new Ports();
  private final int[] clients = IntStream.generate(free).limit(NODES + 1).toArray();
  private final int[] groups = IntStream.generate(free).limit(NODES).toArray();
  private final int[] increments = IntStream.generate(free).limit(NODES).toArray();
  private final int[] transfers = IntStream.generate(free).limit(NODES).toArray();
  private final Map<Integer, Program> servers = new HashMap<>();

  SharedGalera(Path dir) throws Exception {
    folder = new ServerFolder(dir);
  }

  /** The others start from a copy of the first node's files, which spares them a full transfer. */
  void start() throws Exception {
    folder.write("set-up.sql", SET_UP.formatted(password));
    run(
        "mariadb-install-db",
        "--no-defaults",
        "--datadir=" + folder.path("0"),
        "--skip-test-db",
        "--skip-name-resolve",
        "--auth-root-socket-user=" + ServerFolder.OWNER,
        "--extra-file=" + folder.path("set-up.sql"),
        "--lower-case-table-names=1",
        "--innodb-log-file-size=8M");
    run("cp", "-a", "0", "" + REPLICA);
    start(0, "--wsrep-new-cluster");
    sql(0, "INSERT INTO shop.orders VALUES (); DELETE FROM shop.orders");
    stop(0);
    run("sh", "-c", "cp -a 0 1 && cp -a 0 2");
    start(0, "--wsrep-new-cluster");
    sql(0, "INSERT INTO shop.orders VALUES (); DELETE FROM shop.orders");
    for (int server = 1; server <= REPLICA; server++) {
      start(server);
    }
    String[] place = sql(NODES - 1, "SHOW MASTER STATUS").split("\t", -1);
    sql(
        REPLICA,
        ("CHANGE MASTER TO master_host = '127.0.0.1', master_port = %d, master_user = 'replica',"
                + " master_password = '%s', master_log_file = '%s', master_log_pos = %s;"
                + " START SLAVE")
            .formatted(clients[NODES - 1], password, place[0], place[1]));
  }

  List<String> endpoints() {
    return IntStream.range(0, NODES).mapToObj(this::endpoint).toList();
  }

  String endpoint(int server) {
    return "127.0.0.1:" + clients[server];
  }

  String order() throws Exception {
    return sql(NODES - 1, "INSERT INTO shop.orders VALUES ()");
  }

  void awaitOrders(int count) {
    for (int server = 0; server <= REPLICA; server++) {
      awaitAnswer(server, "SELECT count(*) FROM shop.orders", Integer.toString(count));
    }
  }

  /** Every database, table, privilege, setting and session of the tester, on each server. */
  List<String> stock() throws Exception {
    List<String> stock = new ArrayList<>();
    for (int server = 0; server <= REPLICA; server++) {
      String name = "server " + server + ": ";
      sql(server, STOCK).lines().forEach(line -> stock.add(name + line));
    }
    return stock;
  }

  String sql(int server, String statements) throws Exception {
    return run(
            "mariadb",
            "--no-defaults",
            "--socket=" + folder.path(server + ".sock"),
            "--user=" + ServerFolder.OWNER,
            "--skip-column-names",
            "--execute=SET SESSION sql_select_limit = 1000000; " + statements)
        .strip();
  }

  void awaitState(int node, String variable, String value) {
    awaitAnswer(node, "SHOW STATUS LIKE '" + variable + "'", variable + "\t" + value);
  }

  void stop(int server) {
    servers.remove(server).close();
  }

  void start(int server, String... more) throws Exception {
    String common =
        """
        [mariadbd]
        datadir = %s
        socket = %1$s.sock
        port = %d
        bind_address = 127.0.0.1
        skip_name_resolve
        innodb_log_file_size = 8M
        lower_case_table_names = 1
        """
            .formatted(folder.path("" + server), clients[server]);
    String own =
        server == REPLICA ? "server_id = 2\nreplicate_ignore_db = ledgerwatch\n" : galera(server);
    folder.write(server + ".cnf", common + own);
    List<String> command =
        new ArrayList<>(List.of("mariadbd", "--defaults-file=" + folder.path(server + ".cnf")));
    command.addAll(List.of(more));
    servers.put(server, folder.start(command));
    if (server == REPLICA) {
      awaitAnswer(server, "SELECT 1", "1");
    } else {
      awaitState(server, "wsrep_local_state_comment", "Synced");
      sql(server, "SET GLOBAL sql_select_limit = 3");
    }
  }

  @Override
  public void close() throws IOException {
    servers.values().forEach(Program::kill);
    free.close();
  }

  private String galera(int node) {
    return """
        server_id = 1
        log_bin = binlog
        log_slave_updates
        log_bin_trust_function_creators
        binlog_format = ROW
        binlog_do_db = shop
        binlog_do_db = ledgerwatch
        binlog_do_db = ledgerwatch_filtered
        replicate_wild_ignore_table = %%filtered.rec%%
        completion_type = CHAIN
        wsrep_on
        wsrep_OSU_method = RSU
        wsrep_dirty_reads = ON
        wsrep_gtid_mode = ON
        wsrep_gtid_domain_id = 7
        wsrep_provider = /usr/lib/galera/libgalera_smm.so
        wsrep_cluster_address = gcomm://127.0.0.1:%d,127.0.0.1:%d
        wsrep_node_name = node-%d
        wsrep_node_address = 127.0.0.1:%d
        wsrep_sst_receive_address = 127.0.0.1:%d
        wsrep_provider_options = "gmcast.listen_addr=tcp://127.0.0.1:%4$d;ist.recv_addr=127.0.0.1:%d;gcache.size=32M"
        """
        .formatted(
            groups[(node + 1) % NODES],
            groups[(node + 2) % NODES],
            node,
            groups[node],
            transfers[node],
            increments[node]);
  }

  private void awaitAnswer(int server, String question, String answer) {
    await()
        .atMost(Duration.ofSeconds(45))
        .untilAsserted(
            () ->
                assertThat(sql(server, question))
                    .as("%s on server %d", question, server)
                    .isEqualTo(answer));
  }

  String run(String... command) throws Exception {
    return folder.start(List.of(command)).expect(0);
  }
}
