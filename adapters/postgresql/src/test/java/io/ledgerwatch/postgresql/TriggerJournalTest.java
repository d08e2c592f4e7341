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
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.testing.Link;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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

  private static boolean isAStandbys(Store store) {
    try (Snapshots.Snapshot snapshot = store.snapshots().orElseThrow().open("primary").join()) {
      return snapshot.isPrefix();
    }
  }
}
