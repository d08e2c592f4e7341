package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.api.Drops;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.testing.KnownIssue;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** What a subscriber with no history tells of the updates that it may have left out. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MissedUpdatesTest {
  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Connection primary;
  private static Connection subscriber;
  private static Store follower;
  private static Drops drops;
  private static int transfers;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(dir, "ledgerwatch/", Map.of());
    primary = cluster.asSuperuser(0);
    subscriber = cluster.asSuperuser(TestCluster.SUBSCRIBER);
    follower = ADAPTER.openFollower(cluster.follower().withOptions(Map.of("history", "false")));
    drops = follower.drops("primary").orElseThrow();
    Sql.execute(subscriber, "ALTER TABLE ledgerwatch.account ADD seen int DEFAULT 0");
    Sql.execute(primary, "INSERT INTO ledgerwatch.account VALUES (1, 10), (2, 10)");
  }

  @AfterAll
  static void stop() throws SQLException {
    if (cluster != null) {
      follower.close();
      primary.close();
      subscriber.close();
      cluster.close();
    }
  }

  @Test
  @Order(1)
  void beforeRelease18OnlyLocalUpdatesBesideAnIndexCountAndAsADoubt() throws SQLException {
    assumeTrue(subscriber.getMetaData().getDatabaseMajorVersion() < 18);
    transfer();
    updateLocally();
    assertThat(drops.count().join()).isZero();

    Sql.execute(subscriber, "CREATE INDEX ON ledgerwatch.account (seen)");
    long before = drops.count().join();
    transfer();
    assertThat(drops.count().join()).isEqualTo(before);

    updateLocally();
    assertThat(drops.count().join()).isEqualTo(before + 1);
    assertThat(drops.countsOnlyTheRun().join()).isFalse();
    assertThat(drops.doubt().join()).get().asString().contains("before release 18");

    Sql.execute(subscriber, "UPDATE ledgerwatch.receipt SET body = body");
    updateLocally();
    long afterUpdatesOfReceipts = drops.count().join();
    updateLocally();
    assertThat(drops.count().join()).isEqualTo(afterUpdatesOfReceipts + 1);
  }

  @Test
  @Order(2)
  @KnownIssue(
      value = "before release 18, any local update beside an index bars a pass",
      failsWith = "with every update applied].*before release 18")
  void thatDoubtIsSettledWhereNoUpdateWasMissed() throws SQLException {
    assumeTrue(subscriber.getMetaData().getDatabaseMajorVersion() < 18);
    Sql.execute(subscriber, "CREATE INDEX ON ledgerwatch.account (seen)");
    long before = drops.count().join();
    transfer();
    updateLocally();

    assertThat(drops.count().join() > before ? drops.doubt().join().orElseThrow() : "")
        .as("with every update applied")
        .isEmpty();
  }

  @Test
  @Order(3)
  void anUpdateThatATriggerLeavesOutRaisesTheCountAsADoubt() throws SQLException {
    Sql.execute(
        subscriber,
        """
        CREATE TRIGGER local BEFORE UPDATE ON ledgerwatch.account
          FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
        CREATE RULE keep AS ON UPDATE TO ledgerwatch.account DO INSTEAD NOTHING;
        ALTER TABLE ledgerwatch.account ENABLE ALWAYS RULE keep""");
    long harmless = drops.count().join();
    transfer();
    String balance = "SELECT balance FROM ledgerwatch.account WHERE id = 1";
    assertThat(Sql.text(subscriber, balance))
        .as("a subscription heeds no rule")
        .isEqualTo(Sql.text(primary, balance));
    assertThat(drops.count().join()).isEqualTo(harmless);

    Sql.execute(
        subscriber,
        """
        CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip BEFORE UPDATE ON ledgerwatch.account FOR EACH ROW EXECUTE FUNCTION skip();
        ALTER TABLE ledgerwatch.account ENABLE REPLICA TRIGGER skip""");
    long before = drops.count().join();
    transfer();
    assertThat(drops.count().join()).isGreaterThan(before);

    Sql.execute(subscriber, "DROP TRIGGER skip ON ledgerwatch.account");
    assertThat(drops.countsOnlyTheRun().join()).isFalse();
    assertThat(drops.doubt().join()).get().asString().contains("the trigger skip on ", "history");
  }

  private static void updateLocally() throws SQLException {
    Sql.execute(subscriber, "UPDATE ledgerwatch.account SET seen = seen + 1 WHERE id = 1");
    Sql.execute(subscriber, "SELECT pg_stat_force_next_flush()");
  }

  /** Tables are counted one after another, so it waits until a later commit is counted too. */
  private static void transfer() throws SQLException {
    transfers++;
    commit("UPDATE ledgerwatch.account SET balance = balance + 3 - 2 * id;", "receipt");
    commit("", "marker");
  }

  private static void commit(String first, String table) throws SQLException {
    Sql.execute(
        primary, first + "INSERT INTO ledgerwatch.%s VALUES (%d, '')".formatted(table, transfers));
    String counted = "SELECT 1 FROM pg_stat_user_tables WHERE relname = ? AND n_tup_ins = ?";
    soon().until(() -> Sql.text(subscriber, counted, table, transfers).isPresent());
  }
}
