package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.testing.Link;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TriggerJournalTest extends OnASharedServer {
  private static final int ACCOUNTS = 60_000;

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

  private static boolean isAStandbys(Store store) {
    try (Snapshots.Snapshot snapshot = store.snapshots().orElseThrow().open("primary").join()) {
      return snapshot.isPrefix();
    }
  }
}
