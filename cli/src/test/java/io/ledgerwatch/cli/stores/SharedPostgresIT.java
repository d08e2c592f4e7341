package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.stores.SharedPostgres.SUBSCRIBER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A PostgreSQL cluster with other tenants, publications and subscribers. After every test the stock
 * of each server is as before, and the tenant's replication has never failed.
 */
class SharedPostgresIT {
  /** But for the one with which a standby keeps WAL for a promotion. */
  private static final String OUR_SLOTS =
      "SELECT count(*) FROM pg_replication_slots WHERE slot_name LIKE 'ledgerwatch%' AND NOT (temporary AND slot_type = 'physical')";

  /** The manual's figure, for two worker nodes and three auditors. */
  private static final int ON_STANDBY = 2 + 3 * 8 + 13;

  @TempDir static Path servers;
  private static SharedPostgres cluster;
  private static Tenant tenant;

  @TempDir Path dir;
  private Visitor visitor;
  private List<String> stock;

  @BeforeAll
  static void start() throws Exception {
    Program.assumeInstalled("psql", "pg_config");
    cluster = new SharedPostgres(servers);
    cluster.start();
    tenant = new Tenant(cluster::order);
  }

  @AfterAll
  static void stop() throws Exception {
    if (tenant != null) {
      tenant.close();
    }
    if (cluster != null) {
      cluster.stop();
    }
  }

  @BeforeEach
  void takeStock() throws Exception {
    List<String> members = List.of(cluster.endpoint(0), cluster.endpoint(1));
    visitor = new Visitor(dir, "postgresql", members, cluster.password);
    stock = cluster.stock();
  }

  @AfterEach
  void nobodyWasHarmed() throws Throwable {
    tenant.pausedFor(() -> cluster.awaitOrders(tenant.written()));
    // A switchover breaks the subscriber's connection, and nothing else may go wrong there.
    assertThat(cluster.log(SUBSCRIBER).lines())
        .filteredOn(line -> line.matches(".* logical replication (apply )?worker : ERROR.*"))
        .allMatch(line -> line.matches(".*could not (connect|receive|send|start).*"));
    awaitStock(stock);
  }

  @Test
  void doctorASwitchoverAnInterruptAKillAndCleanLeaveNothing() throws Throwable {
    visitor.doctor(0);
    awaitStock(stock);

    try (Program run = visitor.loadedRun()) {
      assertThat(cluster.sql(0, OUR_SLOTS)).isNotEqualTo("0");
      switchOver();
      cluster.awaitTrue(0, "postgres", "SELECT (" + OUR_SLOTS + ") = 0");
      assertThat(cluster.sql(1, OUR_SLOTS)).as("the run's slot, while it lasts").isNotEqualTo("0");
      visitor.finish();
      run.expect(0);
    }
    switchOver();
    visitor.interruptKillAndClean();
  }

  @Test
  void doctorTriesTheFunctionAndTheChecksAndARefusedCheckLeavesNothing() throws Exception {
    Files.writeString(
        dir.resolve("bank.sql"),
        """
    CREATE TABLE account (id bigint PRIMARY KEY, balance bigint NOT NULL);
    CREATE FUNCTION transfer(id text, source bigint, target bigint, amount bigint)
    RETURNS boolean LANGUAGE sql AS $$
      UPDATE account SET balance = balance + amount WHERE account.id = target;
      UPDATE account SET balance = balance - amount WHERE account.id = source RETURNING balance >= 0
    $$;
    """);
    String setup = "store.options.setup=bank.sql";
    String custom = "load.style=custom";

    assertThat(visitor.doctor(0, setup, custom, "checks=[{name='a', query='table account'}]"))
        .contains("refuses an overdraft", "each runs on every member");
    assertThat(
            visitor.doctor(
                1, setup, custom, "load.repeat=0.1", "checks=[{name='a', query='select 1/0'}]"))
        .contains("after a repeat of that payment", "division by zero");
    assertThat(visitor.doctor(2, setup, "checks=[{name='a', query='table posting'}]"))
        .contains("checks[0]", "\"posting\" does not exist");
  }

  @Test
  void cleanLeavesNothingOfAFleetsRun() throws Throwable {
    try (Ports ports = new Ports()) {
      String fleet =
          "fleet = {hosts = ['127.0.0.1'], base_port = %d}\n".formatted(ports.getAsInt());
      Files.writeString(
          dir.resolve("fleet.toml"), fleet + Files.readString(dir.resolve("plan.toml")));
      Program.ledgerwatch(
              dir, Map.of(), "run", "fleet.toml", "--host", "127.0.0.1", "--out", "host")
          .expect(0);
    }
    visitor.clean();
  }

  @Test
  void rowsGoToNobodyWhoHasNotAskedForThem() throws Throwable {
    String shop = "store.options.database=shop";
    assertRefused(List.of(shop), "everything (FOR ALL TABLES)", "downstream = \"everything\"");

    sql("CREATE SCHEMA ledgerwatch AUTHORIZATION tester");
    sql("CREATE PUBLICATION whole FOR TABLES IN SCHEMA ledgerwatch");
    sql("SELECT pg_create_logical_replication_slot('capture', 'test_decoding')");
    assertRefused(List.of(), "whole (FOR TABLES IN SCHEMA)", "slot capture", "\"whole,capture\"");
    visitor.doctor(0, "store.options.downstream='whole, capture'");
    sql("DROP PUBLICATION whole; SELECT pg_drop_replication_slot('capture')");

    sql(
        """
        CREATE FUNCTION publish() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS $$
        BEGIN EXECUTE 'ALTER PUBLICATION orders ADD TABLE ' || object_identity
          FROM pg_event_trigger_ddl_commands() WHERE object_type = 'table'; END $$;
        CREATE EVENT TRIGGER publish ON ddl_command_end WHEN TAG IN ('CREATE TABLE')
          EXECUTE FUNCTION publish()""");
    assertThat(visitor.doctor(2)).contains("publication orders (which is given every new table)");
    sql("DROP FUNCTION publish CASCADE; DROP SCHEMA ledgerwatch CASCADE");
  }

  @Test
  void tablesMadeForAPipelineAreGivenBackAsTheyWere() throws Throwable {
    String tables = Files.readString(Program.ROOT.resolve("examples/followers/tables.sql"));
    for (int server : List.of(0, SUBSCRIBER)) {
      cluster.sql(server, "SET ROLE tester; " + tables);
    }
    sql(
        "COMMENT ON TABLE ledgerwatch.marker IS 'for the nightly test'; CREATE PUBLICATION books"
            + " FOR TABLE ledgerwatch.account, ledgerwatch.receipt, ledgerwatch.marker");
    cluster.subscribe("postgres", "books", "books");
    String follower =
        "followers=[{name='books',kind='postgresql',endpoints=['%s'],options={%s}}]"
            .formatted(cluster.endpoint(SUBSCRIBER), visitor.login());
    List<String> withPipeline = cluster.stock();

    visitor.doctor(0, follower);
    awaitStock(withPipeline);
    try (Program run = visitor.loadedRun(follower)) {
      assertThat(cluster.sql(SUBSCRIBER, OUR_SLOTS)).isNotEqualTo("0");
      visitor.finish();
      run.expect(0);
    }
    assertThat(visitor.clean(follower)).contains("The three tables stay");
    awaitStock(withPipeline);
    cluster.awaitTrue(SUBSCRIBER, "postgres", "SELECT count(*) = 0 FROM ledgerwatch.account");

    cluster.sql(SUBSCRIBER, "ALTER ROLE tester CONNECTION LIMIT 10");
    assertRefused(List.of(follower), "to read this follower, a run needs", "free connections");
    cluster.sql(SUBSCRIBER, "ALTER ROLE tester CONNECTION LIMIT -1");
    sql("ALTER TABLE ledgerwatch.receipt REPLICA IDENTITY DEFAULT");
    sql("CREATE PROCEDURE ledgerwatch.write_rows() LANGUAGE sql AS ''");
    assertThat(visitor.doctor(2)).contains("the routine write_rows");
    sql("DROP PROCEDURE ledgerwatch.write_rows");
    assertThat(visitor.doctor(2)).contains("ALTER TABLE ledgerwatch.receipt REPLICA IDENTITY FULL");

    cluster.sql(SUBSCRIBER, "DROP SUBSCRIPTION books");
    cluster.sql(SUBSCRIBER, "DROP SCHEMA ledgerwatch CASCADE");
    sql("DROP PUBLICATION books; DROP SCHEMA ledgerwatch CASCADE");
  }

  @Test
  void aServerWithTooLittleRoomIsRefused() throws Throwable {
    assertRefused(
        List.of("harness.worker_nodes=8", "store.options.in_flight=16"),
        "free connections",
        "raise max_connections");

    sql("SELECT pg_create_physical_replication_slot('s' || n) FROM generate_series(1, 6) n");
    assertRefused(List.of(), "replication slots and has 2", "raise max_replication_slots");
    sql("SELECT pg_drop_replication_slot('s' || n) FROM generate_series(1, 6) n");

    List<Program> senders = new ArrayList<>();
    try {
      for (int i = 0; i < 7; i++) {
        senders.add(cluster.walSender());
      }
      cluster.awaitTrue(0, "postgres", "SELECT count(*) = 10 FROM pg_stat_replication");
      assertRefused(List.of(), "WAL senders and has 0", "raise max_wal_senders");
    } finally {
      senders.forEach(Program::close);
      cluster.awaitTrue(0, "postgres", "SELECT count(*) = 3 FROM pg_stat_replication");
    }
  }

  /** The standby has {@code hot_standby_feedback = off}, and the few accounts are pruned often. */
  @Test
  void aRunKeepsWithinTheConnectionsThatItAsksForAndHoldsUpNoReplay() throws Throwable {
    String[] busy = {"duration=8s", "load.rate=1000", "load.workers=32", "harness.worker_nodes=2"};
    sql("ALTER ROLE tester CONNECTION LIMIT 10");
    int needed = Visitor.connectionsNeeded(visitor.doctor(2, busy));
    sql("ALTER ROLE tester CONNECTION LIMIT " + (needed + 2));
    int logged = cluster.log(1).length();

    int peak = 0;
    int onStandby = 0;
    try (Program run = visitor.run(busy)) {
      while (run.alive()) {
        String sessions = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'tester'";
        peak = Math.max(peak, Integer.parseInt(sql(sessions)));
        onStandby = Math.max(onStandby, Integer.parseInt(cluster.sql(1, sessions)));
      }
      run.expect(0);
    } finally {
      sql("ALTER ROLE tester CONNECTION LIMIT -1");
      visitor.clean();
    }
    assertThat(peak).isBetween(10, needed - Visitor.SPARE);
    assertThat(onStandby).isBetween(4, ON_STANDBY - Visitor.SPARE);
    assertThat(cluster.log(1).substring(logged))
        .doesNotContain("conflict with recovery", "idle-in-transaction timeout");
  }

  /** With no error, release 18 leaves out the changes while the publication is gone. */
  @Test
  void aRunWhosePublicationIsDroppedMakesItAnewAndPasses() throws Exception {
    try (Program run = visitor.loadedRun("pass.max_pause=5s")) {
      String name = ourPublication();
      sql("DROP PUBLICATION " + name);
      cluster.awaitTrue(
          0,
          "postgres",
          "SELECT count(*) = 3 FROM pg_publication_tables WHERE pubname = '" + name + "'");
      visitor.finish();
      run.expect(0);
      assertThat(visitor.report().get("not_checked").toString()).doesNotContain("had no history");
    } finally {
      visitor.clean();
    }
  }

  @Test
  void moneyThatComesAndGoesWhileItsTableIsOutOfThePublicationIsFound() throws Exception {
    String edit = "UPDATE ledgerwatch.account SET balance = balance %s 5 WHERE id = 7; COMMIT;";
    try (Program run = visitor.loadedRun()) {
      sql(
          "BEGIN; ALTER PUBLICATION %s DROP TABLE ledgerwatch.account; %s BEGIN; %s"
              .formatted(ourPublication(), edit.formatted("+"), edit.formatted("-")));
      run.expect(1);
      assertThat(visitor.report().at("/violations/0/accounts/0/account").asLong()).isEqualTo(7);
      assertThat(visitor.report().at("/violations/0/first_proven").asBoolean()).isTrue();
    } finally {
      visitor.clean();
    }
  }

  private String ourPublication() throws Exception {
    return sql("SELECT pubname FROM pg_publication WHERE pubname LIKE 'ledgerwatch%'");
  }

  @Test
  void aCopyOfTheSlotOnAStandbyStaysUntilItHasStoppedFollowing() throws Exception {
    try (Program run = visitor.loadedRun()) {
      String slot = ourPublication();
      cluster.copyToStandby(slot);
      String place =
          "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '" + slot + "'";
      String copied = cluster.sql(1, place);
      cluster.awaitTrue(
          0, "postgres", "SELECT (" + place + ") > '" + sql("SELECT pg_current_wal_lsn()") + "'");
      assertThat(cluster.sql(1, place)).isEqualTo(copied).isNotEmpty();

      cluster.awaitTrue(1, "postgres", "SELECT (" + OUR_SLOTS + ") = 0");
      assertThat(run.alive()).isTrue();
    } finally {
      visitor.clean();
    }
  }

  private void assertRefused(List<String> settings, String... words) throws Throwable {
    tenant.pausedFor(
        () -> {
          String nextTransaction = "SELECT pg_snapshot_xmax(pg_current_snapshot())";
          String before = sql(nextTransaction);
          assertThat(visitor.refusals(settings.toArray(String[]::new)))
              .allSatisfy(refusal -> assertThat(refusal).contains(words));
          assertThat(sql(nextTransaction)).as("nothing was written").isEqualTo(before);
        });
  }

  private static void switchOver() throws Throwable {
    tenant.pausedFor(
        () -> {
          cluster.awaitOrders(tenant.written());
          cluster.switchOver();
        });
  }

  /** The standby may lag, and a closed session takes a moment to go. */
  private static void awaitStock(List<String> expected) {
    await()
        .atMost(Duration.ofSeconds(15))
        .untilAsserted(
            () -> assertThat(cluster.stock()).containsExactlyInAnyOrderElementsOf(expected));
  }

  private static String sql(String statements) throws Exception {
    return cluster.sql(cluster.primary(), statements);
  }
}
