package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.stores.SharedPostgres.SUBSCRIBER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.testing.OtherPostgresql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A superuser tries careless setups on a cluster that has real data, and a real subscriber. */
class CarelessPostgresIT {
  private static final String SETUP = "store.options.setup=bank.sql";

  private static final String CHECKS =
      "checks=[{name='a', query='select from bill where n < 0'}, {name='b', query='select from bill where n < random()'}]";

  private static final String THEIRS =
      """
      CREATE TYPE state AS ENUM ('due', 'paid');
      CREATE TABLE bill (n serial, state state); INSERT INTO bill (state) VALUES ('due');
      GRANT SELECT ON bill TO tester;
      CREATE TABLE archive (n int) PARTITION BY LIST (n)""";

  private static final String ACCOUNTS =
      "CREATE TABLE account (id bigint PRIMARY KEY, balance bigint, cents bigint GENERATED ALWAYS AS (balance * 100) STORED);";

  private static final List<String> REFUSED =
      List.of(
          "ALTER TYPE state RENAME VALUE 'due' TO 'open'",
          "SELECT setval('bill_n_seq', 1000)",
          "DO $$ BEGIN EXECUTE 'SELECT pg_create_physical' || '_replication_slot(''kept'')'; END $$",
          "REVOKE SELECT ON bill FROM tester",
          "CREATE TABLE more () INHERITS (bill)",
          "CREATE TABLE part (n int); ALTER TABLE archive ATTACH PARTITION part DEFAULT");

  private static final String MAKES_A_SLOT =
      "select query_to_xml('select pg_create_physical' || '_replication_slot(''kept'')', true, true, '')";

  /** No trial meets its trigger. */
  private static final String TAKEN =
      """
      CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO bill DEFAULT VALUES; RETURN NULL; END';
      CREATE TRIGGER charge AFTER UPDATE ON account
        FOR EACH ROW WHEN (NEW.id BETWEEN 200 AND 230) EXECUTE FUNCTION charge();""";

  /** The standby and both subscriptions. */
  private static final String REPLICATES =
      "SELECT count(*) = 3 FROM pg_stat_replication WHERE state = 'streaming' AND application_name !~ '^ledgerwatch'";

  @TempDir Path servers;
  @TempDir Path dir;
  private SharedPostgres cluster;
  private List<String> dump;

  @AfterEach
  void stop() throws Exception {
    if (cluster != null) {
      cluster.stop();
    }
  }

  @Test
  void nothingElseChangesOnTheSystemsRelease() throws Exception {
    Program.assumeInstalled("psql", "pg_config");
    cluster = new SharedPostgres(servers);
    nothingElseChanges();
  }

  @Test
  void nothingElseChangesOnRelease18() throws Exception {
    cluster = new SharedPostgres(servers, OtherPostgresql.bin(18));
    nothingElseChanges();
  }

  private void nothingElseChanges() throws Exception {
    cluster.start();
    cluster.sql(0, THEIRS);
    cluster.sql(SUBSCRIBER, "ALTER SUBSCRIPTION postgres SET (disable_on_error)");
    cluster.awaitTrue(1, "postgres", "SELECT to_regclass('archive') IS NOT NULL");
    List<String> members = List.of(cluster.endpoint(0), cluster.endpoint(1));
    Visitor visitor = new Visitor(dir, "postgresql", members, cluster.password);
    Files.writeString(dir.resolve("user"), "postgres");
    visitor.cleanAs("postgres");
    List<String> stock = cluster.stock();
    dump = cluster.dumpWithout("ledgerwatch");

    for (String statements : REFUSED) {
      Files.writeString(dir.resolve("bank.sql"), ACCOUNTS + statements);
      assertThat(visitor.doctor(2, SETUP))
          .containsPattern("must be (owner|superuser)|permission denied|not the run's");
    }
    // The manual's login has REPLICATION too.
    visitor.cleanAs(Visitor.USER);
    assertThat(visitor.doctor(2, "checks=[{name='a', query=\"%s\"}]".formatted(MAKES_A_SLOT)))
        .contains("to use replication slots");
    visitor.cleanAs("postgres");
    assertUnchanged();

    Files.writeString(dir.resolve("bank.sql"), ACCOUNTS + TAKEN);
    Program.ledgerwatch(dir, Map.of(), "check", "plan.toml", "--set", SETUP).expect(0);
    visitor.doctor(0, SETUP, CHECKS);
    assertUnchanged();
    try (Program run = visitor.loadedRun(SETUP, CHECKS)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.log(0).contains("function charge()"));
      visitor.finish();
      run.expect(0);
    }
    assertUnchanged();
    try (Program killed = visitor.loadedRun(SETUP, CHECKS)) {
      killed.kill();
    }
    assertUnchanged();
    visitor.clean(SETUP);
    assertUnchanged();

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(cluster.stock()).isEqualTo(stock));
    cluster.order();
    cluster.awaitOrders(1);
  }

  private void assertUnchanged() throws Exception {
    assertThat(cluster.dumpWithout("ledgerwatch")).containsExactlyElementsOf(dump);
    cluster.awaitTrue(0, "postgres", REPLICATES);
  }
}
