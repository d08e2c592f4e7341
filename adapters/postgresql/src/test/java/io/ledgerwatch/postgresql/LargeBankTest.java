package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The fill and the scans that take long on a large bank. */
class LargeBankTest extends OnASharedServer {
  private static final long STEP = 50_000;
  private static final byte[] BALANCE = "100".getBytes(UTF_8);

  /** Each row of a comparison takes a millisecond or more. */
  private static final String HOLD_UP =
      """
      ALTER TABLE %1$s.account ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
      CREATE POLICY held ON %1$s.account USING (CASE WHEN current_query() LIKE 'COPY%%'
        THEN pg_sleep(0.001) IS NOT NULL ELSE true END)""";

  private static final String SCANS =
      "SELECT pid FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'COPY (%'";

  @Test
  void theSlotGivesUpTheWalOfTheFillButNoneAfterIt() throws SQLException {
    try (Bank bank = claim("wal")) {
      fill(bank, 0, STEP);
      String early = server.column("SELECT pg_current_wal_lsn()").get(0);
      for (int step = 1; step < 4; step++) {
        fill(bank, step * STEP, (step + 1) * STEP);
      }
      String slot = SharedServer.runName(server.settings("wal"));
      String passed =
          "SELECT 1 FROM pg_replication_slots WHERE slot_name = ? AND restart_lsn > ?::pg_lsn";
      soon().untilAsserted(() -> assertThat(server.column(passed, slot, early)).isNotEmpty());

      long opened = bank.newest("primary");
      bank.insist(7, "95");
      fill(bank, 0, 4 * STEP);
      fill(bank, 0, 4 * STEP);

      assertThat(bank.changes("primary", opened)).hasSize(1);
      assertThat(bank.latest(7)).isEqualTo("95");
    } finally {
      ADAPTER.release(server.settings("wal"));
    }
  }

  @Test
  void twoNodesMayFillAtOnceOverRowsThatAreThere() throws SQLException {
    try (Bank one = claim("twice");
        Bank other = new Bank(ADAPTER.open(server.settings("twice")))) {
      one.insist(30_000, "5");
      Stream.of(one, other)
          .map(bank -> bank.store().fill(new KeyRange(0, 2 * STEP), BALANCE))
          .toList()
          .forEach(CompletableFuture::join);

      assertThat(server.column("SELECT count(*) || ' ' || sum(balance) FROM twice.account"))
          .containsExactly("100000 9999905");
    } finally {
      ADAPTER.release(server.settings("twice"));
    }
  }

  @Test
  void aComparisonThatIsCancelledEndsOnTheServer() throws SQLException {
    try (Bank bank = claim("cancel")) {
      fill(bank, 0, 2 * STEP);
      server.execute(HOLD_UP.formatted("cancel"));
      try (Snapshots.Snapshot snapshot = open(bank, "primary")) {
        CompletableFuture<?> comparing = snapshot.comparePaths();
        soon().untilAsserted(() -> assertThat(server.column(SCANS)).isNotEmpty());

        snapshot.cancel();

        soon().until(comparing::isCompletedExceptionally);
        soon().untilAsserted(() -> assertThat(server.column(SCANS)).isEmpty());
      }
      assertThat(bank.now("primary", 7)).isEqualTo("100");
    } finally {
      ADAPTER.release(server.settings("cancel"));
    }
  }

  @Test
  void aStandbyWithNoFeedbackReplaysOnBesideAComparison() throws Exception {
    try (Bank bank = claim("standby");
        Connection standby = server.cluster.asSuperuser(1)) {
      Sql.execute(standby, "ALTER SYSTEM SET hot_standby_feedback = off");
      Sql.execute(standby, "ALTER SYSTEM SET max_standby_streaming_delay = -1");
      Sql.text(standby, "SELECT pg_reload_conf()");
      String feedback =
          "SELECT 1 FROM pg_stat_replication WHERE application_name = 'member-2' AND backend_xmin IS NULL";
      fill(bank, 0, 2 * STEP);
      server.execute(HOLD_UP.formatted("standby"));
      bank.insist(7, "99");
      soon().untilAsserted(() -> assertThat(server.column(feedback)).isNotEmpty());
      soon().until(() -> "99".equals(bank.now("replica-1", 7)));
      try (Snapshots.Snapshot snapshot = open(bank, "replica-1")) {
        CompletableFuture<?> comparing = snapshot.comparePaths();
        soon().until(() -> Sql.text(standby, SCANS).isPresent());

        bank.insist(7, "98");
        // The other standby's feedback must pass that commit before the old row can go.
        Thread.sleep(2500);
        server.execute("VACUUM standby.account");
        bank.insist(7, "97");

        soon().until(() -> "97".equals(bank.now("replica-1", 7)));
        assertThat(comparing).isNotDone();
        snapshot.cancel();
      }
    } finally {
      ADAPTER.release(server.settings("standby"));
    }
  }

  private static Bank claim(String schema) {
    StoreSettings settings = server.settings(schema);
    Bank bank = new Bank(ADAPTER.open(settings));
    Duration minute = Duration.ofMinutes(1);
    ADAPTER.claim(settings, new StoreAdapter.Needs(1_000_000, 100, minute, minute));
    return bank;
  }

  private static void fill(Bank bank, long from, long to) {
    bank.store().fill(new KeyRange(from, to), BALANCE).join();
  }

  private static Snapshots.Snapshot open(Bank bank, String copy) {
    return bank.store().snapshots().orElseThrow().open(copy).join();
  }
}
