package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.history.Slot;
import io.ledgerwatch.postgresql.history.WalSource;
import io.ledgerwatch.sql.Sql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** What the reader of the history does to a real server. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FeedTest {
  private static final Map<String, String> RAW = Map.of("raw_wal", "true");

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Connection admin;
  private static Bank bank;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(dir, "ledgerwatch/", Map.of());
    admin = cluster.asSuperuser(0);
    ADAPTER.claim(cluster.settings, TestCluster.NEEDS);
    bank = new Bank(ADAPTER.open(cluster.settings));
  }

  @AfterAll
  static void stop() throws SQLException {
    if (cluster != null) {
      bank.close();
      admin.close();
      cluster.close();
    }
  }

  @Test
  @Order(1)
  void aStreamThatHoldsTooMuchWalIsReplacedAndEveryCommitComesOnce() throws Exception {
    try (Members members =
            new Members(cluster.settings.withOptions(Map.of("wal_budget_mb", "64")));
        Connection tenant = cluster.asSuperuser(0)) {
      Slot slot = Slot.of(members.primary().layout());
      WalSource source = new WalSource(members, false);
      Sql.execute(tenant, "CREATE TABLE theirs (id int)");
      List<Integer> seen = new ArrayList<>();
      try (Feed feed = source.feed(source.newest())) {
        long opened = System.nanoTime();
        List<String> first = readers(slot);
        Sql.execute(admin, "SELECT pg_logical_emit_message(true, '', repeat('x', 20000000))");
        // A successor would start half its way ahead, which these few commits would take minutes to
        // reach. So the slot passes that message before the feed first looks.
        String passed =
            "SELECT restart_lsn - '0/0' > %d FROM pg_replication_slots WHERE slot_name = '%s'"
                .formatted(source.newest(), slot.name());
        soon()
            .until(
                () -> {
                  slot.noteRestartPoint(admin);
                  slot.advance(admin, source.newest());
                  return sql(passed).equals("t");
                });
        // A feed looks once a second. Its first successor is due at a place that the slot has
        // passed.
        TimeUnit.NANOSECONDS.sleep(opened + TimeUnit.SECONDS.toNanos(1) - System.nanoTime());
        // The streams must not wait for a transaction that stays open, as making a slot does.
        Sql.execute(tenant, "BEGIN; INSERT INTO theirs VALUES (1)");
        soon()
            .until(
                () -> {
                  commitAndRead(source, feed, seen);
                  slot.advance(admin, source.newest());
                  return !readers(slot).containsAll(first);
                });
        commitAndRead(source, feed, seen);
        assertThat(readers(slot)).hasSize(1);
      }
      int rows = Integer.parseInt(sql("SELECT count(*) FROM ledgerwatch.account"));
      assertThat(seen).isEqualTo(IntStream.range(0, rows).boxed().toList());
    }
  }

  @Test
  @Order(2)
  void noReaderCountsAsASynchronousStandby() throws Exception {
    try (Bank raw = new Bank(ADAPTER.open(cluster.settings.withOptions(RAW)))) {
      noReaderCounts(raw);
    }
  }

  @Test
  void aFeedEndsWithItsServersConnectionsAndWaitsForNoMoreMessages() {
    Members members = new Members(cluster.settings);
    WalSource source = new WalSource(members, false);
    try (Feed feed = source.feed(source.newest())) {
      members.close();
      assertThatThrownBy(
              () -> {
                // A few messages may have arrived already.
                for (int i = 0; i < 20; i++) {
                  feed.next(new Changes(1));
                }
              })
          .isInstanceOf(StoreException.class);
    }
  }

  private static void noReaderCounts(Bank raw) throws Exception {
    long start = bank.newest("primary");
    String readers = " FROM pg_stat_replication WHERE starts_with(application_name, 'ledgerwatch')";
    bank.insist(1 << 20, "1");
    assertThat(bank.changes("primary", start)).isNotEmpty();
    assertThat(raw.changes("primary", start)).isNotEmpty();
    soon().until(() -> sql("SELECT count(write_lsn)" + readers).equals("2"));
    assertThat(sql("SELECT count(flush_lsn) + count(replay_lsn)" + readers)).isEqualTo("0");

    Sql.execute(admin, "ALTER SYSTEM SET synchronous_standby_names = '*'");
    sql("SELECT pg_reload_conf()");
    soon().until(() -> sql("SHOW synchronous_standby_names").equals("*"));
    IntStream.rangeClosed(1, TestCluster.SUBSCRIBER).forEach(cluster::kill);
    long alone = bank.newest("primary");
    assertThat(bank.put(2 << 20, null, "1")).isEqualTo(Status.UNKNOWN);
    assertThat(bank.changes("primary", alone)).as("the reader has the commit").hasSize(1);
    assertThat(raw.changes("primary", alone)).hasSize(1);
    assertThat(sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
        .isEqualTo("1");
  }

  /** Each commit adds the next account. */
  private static void commitAndRead(WalSource source, Feed feed, List<Integer> seen)
      throws Exception {
    Sql.execute(
        admin,
        """
        DO $$ BEGIN FOR i IN 1..200 LOOP
          SET LOCAL synchronous_commit = off;
          INSERT INTO ledgerwatch.account SELECT coalesce(max(id) + 1, 0), 1 FROM ledgerwatch.account;
          COMMIT;
        END LOOP; PERFORM pg_logical_emit_message(true, '', ''); END $$""");
    long newest = source.newest();
    for (long through = 0; through < newest; ) {
      Changes changes = new Changes(16);
      through = feed.next(changes);
      IntStream.range(0, changes.size()).forEach(i -> seen.add((int) changes.keys().get(i)));
    }
  }

  private static List<String> readers(Slot slot) throws SQLException {
    return Sql.list(
        admin,
        row -> row.getString(1),
        "SELECT slot_name FROM pg_replication_slots WHERE temporary AND starts_with(slot_name, ?)",
        slot.name());
  }

  private static String sql(String query) throws SQLException {
    return Sql.text(admin, query).orElseThrow();
  }
}
