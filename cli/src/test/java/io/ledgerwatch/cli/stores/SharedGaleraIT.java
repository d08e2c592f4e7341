package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.stores.SharedGalera.NODES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A Galera cluster with another tenant and that tenant's replica. After every test the stock of
 * each server is as before, and the tenant's replication has not stopped.
 */
class SharedGaleraIT {
  @TempDir static Path servers;
  private static SharedGalera cluster;
  private static Tenant tenant;

  @TempDir Path dir;
  private Visitor visitor;
  private List<String> stock;

  @BeforeAll
  static void start() throws Exception {
    Program.assumeInstalled("mariadb-install-db", "wsrep_sst_rsync");
    cluster = new SharedGalera(servers);
    cluster.start();
    cluster.order();
    cluster.awaitOrders(1);
    tenant = new Tenant(cluster::order);
  }

  @AfterAll
  static void stop() throws Exception {
    if (tenant != null) {
      tenant.close();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void takeStock() throws Exception {
    visitor = new Visitor(dir, "mariadb", cluster.endpoints(), cluster.password);
    visitor.cleanAs(SharedGalera.CLEANER);
    stock = cluster.stock();
  }

  /** Nothing restarts a replica that an error has stopped, or a node that was evicted. */
  @AfterEach
  void nobodyWasHarmed() throws Throwable {
    tenant.pausedFor(() -> cluster.awaitOrders(1 + tenant.written()));
    awaitStock();
  }

  @Test
  void doctorASwitchoverAnInterruptAKillAndCleanLeaveNothing() throws Exception {
    visitor.doctor(0);
    awaitStock();
    try (Program run = visitor.loadedRun()) {
      cluster.stop(0);
      cluster.start(0);
      visitor.finish();
      run.expect(0);
    }
    visitor.interruptKillAndClean();
  }

  @Test
  void anOwnLedgerRunsThroughABalancerAndLeavesNothing() throws Exception {
    String sound = Files.readString(Program.ROOT.resolve("examples/ledger/mariadb.sql"));
    Path setup = dir.resolve("bank.sql");
    visitor.cleanAs("owner");
    try (Ports ports = new Ports()) {
      String balancer = "127.0.0.1:" + ports.getAsInt();
      Files.writeString(
          dir.resolve("haproxy.cfg"),
          "global\n maxconn 200\nlisten bank\n bind %s\n server a %s\n server b %s\n"
              .formatted(balancer, cluster.endpoint(0), cluster.endpoint(1)));
      String[] plan = {
        "store.options.user_file=" + dir.resolve("cleaner"),
        "store.options.setup=" + setup,
        "store.options.account_table=wallet",
        "store.options.account_id=number",
        "store.options.account_balance=funds",
        "store.write_endpoint=" + balancer,
        "load={style='custom',workers=8,rate=100,repeat=0.1}"
      };
      try (Program unused = Program.start(dir, "/usr/sbin/haproxy", "-f", "haproxy.cfg")) {
        Files.writeString(setup, "CREATE TABLE first (n int);\nCREATE TABLE second (\n n nosuch);");
        assertThat(visitor.doctor(2, plan)).contains("bank.sql, line 2: Unknown data type");
        Files.writeString(setup, sound.replace("amount bigint)", "amount bigint, more bigint)"));
        assertThat(visitor.doctor(2, plan)).contains("Incorrect number of arguments");
        awaitStock();

        Files.writeString(
            setup, sound.replace("BEGIN", "BEGIN IF amount = 4 THEN RETURN FALSE; END IF;"));
        visitor.run(plan).expect(0);
        visitor.doctor(0, plan);
      }
    }
  }

  @Test
  void aPlanThatWouldNotBeReplicatedOrHasNoRoomIsRefused() throws Throwable {
    assertRefused("store.prefix=ledgerwatch_other", "out of replication, by its binlog_do_db");
    assertRefused("store.prefix=ledgerwatch_filtered", "by its replicate_wild_ignore_table");
    assertRefused("store.prefix=Ledgerwatch", "write store.prefix in lower case");
    assertRefused("store.options.in_flight=140", "raise max_connections");
  }

  @Test
  void aRunKeepsWithinTheConnectionsThatItAsksFor() throws Exception {
    String[] busy = {"duration=6s", "load.rate=1000", "load.workers=32", "harness.worker_nodes=2"};
    cluster.sql(1, "SET GLOBAL max_connections = 20");
    int needed = Visitor.connectionsNeeded(visitor.doctor(2, busy));
    cluster.sql(1, "SET GLOBAL max_connections = 151");

    int peak = 0;
    try (Program run = visitor.run(busy)) {
      for (int turn = 0; run.alive(); turn++) {
        String sessions =
            "SELECT count(*) FROM information_schema.processlist WHERE user = 'tester'";
        peak = Math.max(peak, Integer.parseInt(cluster.sql(turn % NODES, sessions)));
      }
      run.expect(0);
    } finally {
      visitor.clean();
    }
    assertThat(peak).isBetween(10, needed - Visitor.SPARE);
  }

  @Test
  void aNodeThatIsCutOffAnswersNoFreshRead() throws Throwable {
    Map<String, String> login =
        Map.of("user_file", dir + "/user", "password_file", dir + "/password");
    StoreSettings second =
        new StoreSettings(cluster.endpoints().subList(1, 2), "ledgerwatch", false, login);
    try (Store store =
        new AdapterLoader(List.of(Program.ROOT.resolve("cli/target/lib/adapters/mariadb.jar")))
            .adapter("mariadb")
            .open(second)) {
      assertThat(store.readLatest(new long[] {1}).join().values().isAbsent(0)).isTrue();
      cluster.sql(1, "SET GLOBAL wsrep_provider_options = 'gmcast.isolate=1'");
      cluster.awaitState(1, "wsrep_ready", "OFF");
      assertThatThrownBy(() -> store.readLatest(new long[] {1}).join())
          .hasMessageContaining("WSREP has not yet prepared node");
    } finally {
      cluster.sql(1, "SET GLOBAL wsrep_provider_options = 'gmcast.isolate=0'");
      cluster.awaitState(1, "wsrep_local_state_comment", "Synced");
    }
  }

  private void assertRefused(String setting, String words) throws Throwable {
    tenant.pausedFor(
        () -> {
          String position = "SHOW STATUS LIKE 'wsrep_last_committed'";
          String before = cluster.sql(NODES - 1, position);
          assertThat(visitor.refusals(setting))
              .allSatisfy(said -> assertThat(said).contains(words));
          assertThat(cluster.sql(NODES - 1, position)).as("nothing was written").isEqualTo(before);
        });
  }

  /** The replica may lag, and a closed session takes a moment to go. */
  private void awaitStock() {
    await()
        .atMost(Duration.ofSeconds(15))
        .untilAsserted(
            () -> assertThat(cluster.stock()).containsExactlyInAnyOrderElementsOf(stock));
  }
}
