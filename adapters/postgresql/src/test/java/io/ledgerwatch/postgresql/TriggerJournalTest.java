package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.testing.Link;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class TriggerJournalTest extends OnASharedServer {
  private static final int ACCOUNTS = 60_000;
  private static final long HEARTBEAT = Keys.of(Keys.MARKERS, 0);

  /** Each read used to fetch the whole journal, and late heartbeats then filled a worker's heap. */
  @Test
  void aReadOfAStandbyFetchesOnlyItsOwnRowsChangesAndFailsIfEvenThoseAreTooMany()
      throws SQLException {
    StoreSettings settings = server.settings("late/").withOptions(Map.of("journal", "true"));
    long marker = Keys.of(Keys.MARKERS, 1);
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      bank.store().fill(new KeyRange(0, ACCOUNTS), "100".getBytes(UTF_8)).join();
      server.execute("UPDATE late.account SET balance = 7");
      bank.store().fill(KeyRange.single(marker), "1".getBytes(UTF_8)).join();
      Bank.soon().until(() -> bank.now("replica-1", marker) != null);

      assertThat(bank.now("replica-1", 5)).isEqualTo("100");
      try (Snapshots.Snapshot snapshot =
          bank.store().snapshots().orElseThrow().open("replica-1").join()) {
        assertThatThrownBy(snapshot.read(LongStream.range(0, ACCOUNTS).toArray())::join)
            .hasMessageContaining("too many commits");
      }
    } finally {
      ADAPTER.release(settings);
    }
  }

  @Test
  void aServerThatSendsItsLogToClientsStillCommits() throws SQLException {
    StoreSettings settings = server.settings("chatty/").withOptions(Map.of("journal", "true"));
    ADAPTER.claim(settings, NEEDS);
    server.execute("ALTER DATABASE postgres SET client_min_messages = log");
    server.execute("ALTER DATABASE postgres SET log_min_duration_statement = 0");
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      assertThat(bank.put(HEARTBEAT, null, "1")).isEqualTo(Commits.Status.COMMITTED);
    } finally {
      server.execute("ALTER DATABASE postgres RESET client_min_messages");
      server.execute("ALTER DATABASE postgres RESET log_min_duration_statement");
      ADAPTER.release(settings);
    }
  }

  /** Rows and tokens come on different connections, which a proxy may lead to different servers. */
  @Test
  void rowsOfAnotherServerAreGivenOnlyOnceTheCopysLifeShowsThatServer() throws Exception {
    StoreSettings settings = server.settings("stray/").withOptions(Map.of("journal", "true"));
    List<String> servers = settings.endpoints();
    ADAPTER.claim(settings, NEEDS);
    try (Link name = new Link(servers.get(0));
        Store store = ADAPTER.open(settings.at(List.of(name.endpoint(), servers.get(1))))) {
      CopyState before = store.state("primary").join();
      name.leadTo(servers.get(1));
      Bank.soon().until(() -> isAStandbys(store));
      name.leadTo(servers.get(0));

      assertThat(store.state("primary").join().life()).isNotEqualTo(before.life());
      Bank.soon().until(() -> store.state("primary").join().equals(before));
      Bank.soon().until(() -> !isAStandbys(store));
    } finally {
      ADAPTER.release(settings);
    }
  }

  @Test
  void aBacklogIsMovedInWholeCommitsThatStayMovedIfTheHeartbeatFails() throws SQLException {
    StoreSettings settings = server.settings("backlog/").withOptions(Map.of("journal", "true"));
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      // Every commit has written its first row before any writes its last.
      server.execute(
          "INSERT INTO backlog.ledgerwatch_journal (xid, kind, row_id, after)"
              + " SELECT -n, 0, leg, n FROM generate_series(0, 1) leg, generate_series(1, 61000) n"
              + " ORDER BY leg, n");
      server.execute("ALTER TABLE backlog.ledgerwatch_cut ADD CONSTRAINT early CHECK (id < 60000)");
      Bank.soon()
          .until(
              () ->
                  bank.put(HEARTBEAT, null, "1") == Commits.Status.REFUSED
                      && bank.newest("primary") == 30_001);

      server.execute("ALTER TABLE backlog.ledgerwatch_cut DROP CONSTRAINT early");
      bank.insist(HEARTBEAT, "1");
      assertThat(bank.changes("primary", 1).stream().filter(change -> change.key() != HEARTBEAT))
          .hasSize(122_000)
          .allMatch(change -> change.version() == 1 + Long.parseLong(change.after()));
    } finally {
      ADAPTER.release(settings);
    }
  }

  /** A client that is paused in the middle of a statement looks like this to the server. */
  @Test
  void aSessionThatWaitsForItsClientInTheMiddleOfACutIsEnded() throws SQLException {
    StoreSettings settings = server.settings("stuck/").withOptions(Map.of("journal", "true"));
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings));
        PostgresServer primary = PostgresServer.all(settings).get(0);
        Connection paused = primary.dialPlainly()) {
      paused.setAutoCommit(false);
      Sql.execute(paused, "INSERT INTO stuck.marker VALUES (0, '0')");
      paused
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY stuck.ledgerwatch_cut FROM STDIN");
      bank.insist(HEARTBEAT, "1");
      assertThat(bank.latest(HEARTBEAT)).isEqualTo("1");
    } finally {
      ADAPTER.release(settings);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE account DISABLE TRIGGER USER",
        SharedServer.SWAP,
        "CREATE TABLE shadow (LIKE account INCLUDING ALL); ALTER TABLE shadow OWNER TO postgres; CREATE TRIGGER ledgerwatch_journal_insert AFTER INSERT ON shadow FOR EACH ROW EXECUTE FUNCTION ledgerwatch_list_account(); INSERT INTO shadow TABLE account;"
            + SharedServer.RENAME
            + "DROP TABLE old"
      })
  void noTransferCommitsUnlistedWhileATableLacksItsTriggers(String change) throws SQLException {
    StoreSettings settings = server.settings("swapped/").withOptions(Map.of("journal", "true"));
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      bank.store().fill(new KeyRange(0, 2), "100".getBytes(UTF_8)).join();
      server.execute("SET search_path = swapped; " + change);
      server.execute("RESET search_path");
      assertThat(bank.put(0, "100", "90")).isEqualTo(Commits.Status.REFUSED);

      bank.insist(HEARTBEAT, "1");
      assertThat(bank.put(0, "100", "80")).isEqualTo(Commits.Status.COMMITTED);
      bank.insist(HEARTBEAT, "2");
      assertThat(bank.changes("primary", 1).stream().filter(one -> one.key() != HEARTBEAT))
          .containsExactly(new Bank.Change(3, 0, "100", "80"));
    } finally {
      ADAPTER.release(settings);
      server.execute("DROP SCHEMA swapped CASCADE");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW account AS TABLE kept",
        "CREATE VIEW account AS TABLE kept; DROP TRIGGER ledgerwatch_journal ON kept",
        "CREATE TABLE account (LIKE kept INCLUDING ALL) PARTITION BY RANGE (id); ALTER TABLE account ATTACH PARTITION kept DEFAULT"
      })
  void aTableThatIsKeptBehindItsOldNameHasEachWriteListedOnce(String change) throws SQLException {
    StoreSettings settings = server.settings("behind/").withOptions(Map.of("journal", "true"));
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      bank.store().fill(new KeyRange(0, 2), "100".getBytes(UTF_8)).join();
      server.execute("SET search_path = behind; ALTER TABLE account RENAME TO kept; " + change);
      server.execute("ALTER TABLE account OWNER TO postgres");
      server.execute("RESET search_path");

      bank.insist(HEARTBEAT, "1");
      assertThat(bank.put(0, "100", "80")).isEqualTo(Commits.Status.COMMITTED);
      bank.insist(HEARTBEAT, "2");
      assertThat(bank.changes("primary", 1).stream().filter(one -> one.key() != HEARTBEAT))
          .containsExactly(new Bank.Change(3, 0, "100", "80"));
    } finally {
      server.execute("DROP SCHEMA behind CASCADE");
      ADAPTER.release(settings);
    }
  }

  @Test
  void aReadersAddressThatLeadsToThePrimaryIsReadAndTakesNoWrite() throws Exception {
    StoreSettings settings = server.settings("alone/").withOptions(Map.of("journal", "true"));
    String writer = settings.endpoints().get(0);
    ADAPTER.claim(settings, NEEDS);
    try (Link readers = new Link(writer)) {
      StoreSettings both =
          settings
              .at(List.of(readers.endpoint(), writer))
              .withOptions(Map.of("balanced_readers", readers.endpoint()));
      assertThat(ADAPTER.leader(both)).hasValue(1);
      try (Bank bank = new Bank(ADAPTER.open(both))) {
        bank.insist(HEARTBEAT, "1");
        assertThat(bank.store().copies()).allMatch(copy -> "1".equals(bank.now(copy, HEARTBEAT)));
      }
    } finally {
      ADAPTER.release(settings);
    }
  }

  @Test
  void aPaymentThatWaitsAfterItsLastWriteIsListedAfterWhatItWaitedFor() throws Exception {
    String waits = "SET LOCAL lock_timeout = 0; PERFORM pg_advisory_xact_lock(amount);";
    StoreSettings settings =
        OwnLedger.settings(
                server.settings("waits"),
                dir,
                Style.CUSTOM,
                OwnLedger.TABLE + OwnLedger.function(waits))
            .withOptions(Map.of("journal", "true"));
    try (Bank bank = OwnLedger.open(settings)) {
      bank.insist(HEARTBEAT, "1");
      long opened = bank.newest("primary");
      server.execute("SELECT pg_advisory_lock(37)");
      var payment = CompletableFuture.supplyAsync(() -> OwnLedger.pay(bank, 37));
      Bank.soon().until(() -> !server.column("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
      server.execute(
          "BEGIN; UPDATE waits.account SET balance = 90 WHERE id = 5; COMMIT;"
              + " SELECT pg_advisory_unlock(37)");
      assertThat(payment.join()).containsExactly(Commits.Status.COMMITTED);
      bank.insist(HEARTBEAT, "2");
      assertThat(bank.changes("primary", opened).stream().map(Bank.Change::key))
          .containsSubsequence(5L, 1L);
    } finally {
      ADAPTER.release(settings);
    }
  }

  private static boolean isAStandbys(Store store) {
    try (Snapshots.Snapshot snapshot = store.snapshots().orElseThrow().open("primary").join()) {
      return snapshot.isPrefix();
    }
  }
}
