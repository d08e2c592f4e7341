package io.ledgerwatch.postgresql;

import static io.ledgerwatch.api.Commits.Status.COMMITTED;
import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.OwnLedger.TABLE;
import static io.ledgerwatch.postgresql.OwnLedger.function;
import static io.ledgerwatch.postgresql.OwnLedger.pay;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.history.Slot;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import io.ledgerwatch.testing.KnownIssue;
import io.ledgerwatch.testing.OtherPostgresql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What differs from release 18 on: generated columns, and the counts of skipped updates. */
class Release18Test {
  private static final String ADD =
      "ALTER TABLE %s.account ADD twice_%s numeric GENERATED ALWAYS AS (2 * balance) %2$s;";

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Connection primary;
  private static Connection subscriber;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(dir, "ledgerwatch/", Map.of(), OtherPostgresql.bin(18) + "/postgres");
    primary = cluster.asSuperuser(0);
    subscriber = cluster.asSuperuser(TestCluster.SUBSCRIBER);
    ADAPTER.claim(cluster.settings, NEEDS);
  }

  @AfterAll
  static void stop() throws SQLException {
    if (cluster != null) {
      primary.close();
      subscriber.close();
      cluster.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"stored", "virtual"})
  void aLedgersAccountsMayHaveAGeneratedColumn(String kind) throws Exception {
    String setup = TABLE + ADD.formatted(kind, kind) + function("");
    StoreSettings settings = OwnLedger.settings(users(kind), dir, Style.CUSTOM, setup);
    try (Bank bank = OwnLedger.open(settings)) {
      long start = bank.newest("primary");

      assertThat(pay(bank, 5)).containsExactly(COMMITTED);
      assertThat(history(bank, start))
          .containsExactlyInAnyOrder("100>95", "100>105", "null>1 1 2 5");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"stored", "virtual"})
  void oneMayBeAddedInMidRun(String kind) throws Exception {
    StoreSettings settings = users("later_" + kind);
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      long start = bank.newest("primary");
      bank.insist(1, "1");
      assertThat(history(bank, start)).containsExactly("null>1");

      Sql.execute(primary, ADD.formatted("later_" + kind, kind));

      assertThat(history(bank, start)).containsExactly("null>1");
      assertThat(bank.put(1, "1", "2")).isEqualTo(COMMITTED);
      assertThat(history(bank, start)).containsExactly("null>1", "1>2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"stored", "virtual"})
  void aSubscriberThatGetsOneMeetsNoErrorAndKeepsItsHistory(String kind) throws Exception {
    try (Bank bank = new Bank(ADAPTER.open(cluster.settings));
        Bank follower = new Bank(ADAPTER.openFollower(cluster.follower()))) {
      bank.insist(1, "1");
      soon().until(() -> "1".equals(follower.now("primary", 1)));
      long start = follower.newest("primary");

      Sql.execute(subscriber, ADD.formatted("ledgerwatch", kind));
      Sql.execute(subscriber, "UPDATE ledgerwatch.account SET balance = 0 WHERE id < 0");
      bank.insist(1, "2");

      soon().until(() -> history(follower, start).contains("1>2"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"float4", "float8"})
  void aFollowersHistoryHasAFloatAsItsServerPrintsIt(String type) throws Exception {
    StoreSettings settings = followerWith(type);
    ADAPTER.claimFollower(settings);
    try (Bank follower = new Bank(ADAPTER.openFollower(settings))) {
      long start = follower.newest("primary");
      Sql.execute(
          subscriber,
          """
          INSERT INTO %s.account SELECT id, balance FROM unnest(
            '{0,-0,1000,995,0.1,-7.25,2e23,1e23,33554450,123456789012345678,1e-30,NaN,-Infinity}'::%1$s[])
            WITH ORDINALITY AS given (balance, id)"""
              .formatted(type));

      assertThat(soon().until(() -> follower.changes("primary", start), all -> all.size() == 13))
          .extracting(Bank.Change::after)
          .isEqualTo(
              Sql.list(
                  subscriber,
                  row -> SqlTable.plain(row.getString(1)),
                  "SELECT balance::text FROM " + type + ".account ORDER BY id"));
    } finally {
      ADAPTER.releaseFollower(settings);
    }
  }

  /** So it is after a restore from a backup that is older than the run. */
  @Test
  void aFollowerThatHasLostThePublicationAndTheSlotGetsANewHistoryWhileHeartbeatsArrive()
      throws Exception {
    StoreSettings settings = followerWith("int8");
    ADAPTER.claimFollower(settings);
    try (Bank follower = new Bank(ADAPTER.openFollower(settings))) {
      long start = follower.newest("primary");
      Publication publication = new Publication(SharedServer.runName(settings));
      Sql.execute(subscriber, "INSERT INTO int8.marker VALUES (0, '')");
      publication.drop(subscriber);
      new Slot(publication.name()).drop(subscriber);

      // The run may have ended, and then nobody would drop another.
      soon().until(() -> refusal(follower, start).contains("or its heartbeats to arrive"));
      assertThat(publication.exists(subscriber)).isFalse();

      soon()
          .until(
              () -> {
                Future<String> read = CompletableFuture.supplyAsync(() -> refusal(follower, start));
                while (!read.isDone()) {
                  Sql.execute(subscriber, "UPDATE int8.marker SET body = random()");
                  Sql.execute(subscriber, "SELECT pg_sleep(0.05)");
                }
                return publication.exists(subscriber);
              });
    } finally {
      ADAPTER.releaseFollower(settings);
    }
  }

  /** A backup from before any run has no heartbeat's row, so only new receipts arrive. */
  @Test
  @KnownIssue(
      value = "only markers that change show a follower that the run goes on",
      failsWith = "a new publication].*to be true but was false")
  void soDoesOneThatHasLostItsMarkersToo() throws Exception {
    StoreSettings settings = followerWith("int4");
    ADAPTER.claimFollower(settings);
    try (Bank follower = new Bank(ADAPTER.openFollower(settings))) {
      long start = follower.newest("primary");
      Publication publication = new Publication(SharedServer.runName(settings));
      publication.drop(subscriber);
      new Slot(publication.name()).drop(subscriber);
      soon().until(() -> refusal(follower, start).contains("or its heartbeats to arrive"));

      Future<String> read = CompletableFuture.supplyAsync(() -> refusal(follower, start));
      for (int slot = 0; !read.isDone(); slot++) {
        Sql.execute(subscriber, "INSERT INTO int4.receipt VALUES (" + slot + ", '1 1 2 5')");
        Sql.execute(subscriber, "SELECT pg_sleep(0.05)");
      }

      assertThat(publication.exists(subscriber)).as("a new publication").isTrue();
    } finally {
      ADAPTER.releaseFollower(settings);
    }
  }

  private static String refusal(Bank follower, long after) {
    return String.valueOf(catchThrowable(() -> follower.changes("primary", after)));
  }

  @Test
  void aSetupLeavesItsLoginsPasswordAlone() throws Exception {
    String setup = TABLE + "ALTER ROLE CURRENT_USER PASSWORD 'another'";
    StoreSettings settings = OwnLedger.settings(users("careless"), dir, Style.RELATIVE, setup);

    assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS))
        .hasMessageContaining("it changes a role");
  }

  @Test
  void aFollowerWhoseWalCannotBeParsedIsReadWithNoHistory() throws Exception {
    assertThat(followerWith("jsonb").options()).containsEntry("history", "false");
  }

  /** Makes the tables in a schema that has the name of the balances' type. */
  private static StoreSettings followerWith(String type) throws SQLException {
    Sql.execute(subscriber, "CREATE SCHEMA " + type + " AUTHORIZATION postgres");
    for (SqlTable table : SqlTable.values()) {
      Sql.execute(
          subscriber,
          "CREATE TABLE %s (id bigint PRIMARY KEY, %s %s); ALTER TABLE %1$s REPLICA IDENTITY FULL, OWNER TO postgres"
              .formatted(
                  type + "." + table.label(),
                  table.column(),
                  table == SqlTable.ACCOUNT ? type : "text"));
    }
    StoreSettings settings =
        new StoreSettings(cluster.follower().endpoints(), type, false, users(type).options());
    return ADAPTER.examineFollower(settings.withOptions(Map.of("atomic", "true")), NEEDS);
  }

  /** Release 19's view is stood in for by release 18's with one more column. */
  @Test
  void anUpdateOfARowThatWasDeletedThereCountsAsLeftOut() throws Exception {
    String view =
        Sql.text(subscriber, "SELECT pg_get_viewdef('pg_stat_subscription_stats')").orElseThrow();
    Sql.execute(
        subscriber,
        "SET allow_system_table_mods = on; CREATE OR REPLACE VIEW pg_catalog.pg_stat_subscription_stats AS"
            + view.replaceFirst("FROM", ", 3::bigint AS confl_update_deleted FROM"));
    try (Store follower =
        ADAPTER.openFollower(cluster.follower().withOptions(Map.of("history", "false")))) {
      assertThat(follower.drops("primary").orElseThrow().count().join()).isEqualTo(3);
    }
  }

  private static StoreSettings users(String schema) {
    Map<String, String> login = new HashMap<>(cluster.settings.options());
    login.remove("binary");
    return new StoreSettings(cluster.settings.endpoints(), schema, false, login);
  }

  private static List<String> history(Bank bank, long start) {
    return soon().until(() -> bank.changes("primary", start), Objects::nonNull).stream()
        .map(change -> change.before() + ">" + change.after())
        .toList();
  }
}
