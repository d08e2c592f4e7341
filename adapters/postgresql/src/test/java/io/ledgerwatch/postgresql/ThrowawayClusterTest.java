package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.SUBSCRIBER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.postgresql.Bank.Change;
import io.ledgerwatch.sql.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThrowawayClusterTest {
  /** A new primary whose slots were invalidated makes them anew while the old one is cloned. */
  @Test
  void aCloneThatBeginsBeforeThePrimaryHasItsSlotsGetsThem(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = new TestCluster(dir, "ledgerwatch/", Map.of());
        Connection primary = cluster.asSuperuser(0)) {
      cluster.stopTending();
      cluster.kill(SUBSCRIBER);
      cluster.wipe(2);
      String logical = " FROM pg_replication_slots WHERE slot_type = 'logical'";
      List<String> slots = Files.readAllLines(cluster.control().resolve("slots"));
      soon()
          .until(
              () -> {
                Sql.execute(primary, "SELECT pg_drop_replication_slot(slot_name)" + logical);
                return true;
              });

      cluster.start(2);
      soon()
          .pollInterval(Duration.ofMillis(1))
          .until(() -> Files.exists(cluster.data(2).resolveSibling("next")));
      for (String slot : slots) {
        Sql.text(primary, "SELECT pg_create_logical_replication_slot(?, 'pgoutput')", slot);
      }

      soon()
          .untilAsserted(
              () -> {
                try (Connection clone = cluster.asSuperuser(2)) {
                  assertThat(Sql.list(clone, row -> row.getString(1), "SELECT slot_name" + logical))
                      .containsExactlyInAnyOrderElementsOf(slots);
                }
              });
    }
  }

  @Test
  void historyAndTheSubscriberOutliveEveryPrimary(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = new TestCluster(dir, "ledgerwatch/", Map.of());
        Bank bank = new Bank(ADAPTER.open(cluster.settings));
        Bank follower = new Bank(ADAPTER.openFollower(cluster.follower()))) {
      assertThat(ADAPTER.claim(cluster.settings, TestCluster.NEEDS)).isEmpty();
      long start = bank.newest("primary");
      long followerStart = follower.newest("primary");
      bank.insist(1, "10");
      List<Change> first = bank.changes("primary", start);

      // With both standbys gone, a commit waits on the primary. The failover undoes it.
      cluster.kill(1);
      cluster.kill(2);
      assertThat(bank.put(2, null, "99")).isEqualTo(Status.UNKNOWN);
      assertThat(follower.now("primary", 2)).isNull();
      cluster.wipe(0);
      cluster.start(1);
      cluster.start(2);
      bank.insist(1, "20");
      assertThat(bank.latest(2)).isNull();
      cluster.start(0);
      soon().until(() -> "20".equals(bank.now("primary", 1)));

      OptionalInt second = ADAPTER.leader(cluster.settings);
      cluster.failover();
      assertThat(ADAPTER.leader(cluster.settings)).isPresent().isNotEqualTo(second);
      bank.insist(1, "30");
      for (String copy : bank.store().copies()) {
        soon().until(() -> "30".equals(bank.now(copy, 1)));
        List<Change> all = bank.changes(copy, start);
        assertThat(all).startsWith(first.get(0)).allMatch(change -> change.key() == 1);
        assertThat(all.stream().map(Change::after).distinct()).containsExactly("10", "20", "30");
      }
      soon()
          .untilAsserted(
              () ->
                  assertThat(
                          follower.changes("primary", followerStart).stream()
                              .map(Change::after)
                              .distinct())
                      .containsExactly("10", "20", "30"));

      // A new subscriber gets the rows, and says that it lacks their history.
      long before = follower.newest("primary");
      cluster.wipe(SUBSCRIBER);
      cluster.start(SUBSCRIBER);
      soon().until(() -> "30".equals(follower.now("primary", 1)));
      bank.insist(1, "40");
      soon().until(() -> "40".equals(follower.now("primary", 1)));
      assertThatThrownBy(() -> follower.changes("primary", before))
          .cause()
          .extracting(cause -> ((StoreException) cause).kind())
          .isEqualTo(StoreException.Kind.COLLECTED);

      // Members that are all emptied form a new cluster, also while a client keeps writing.
      for (int member = 0; member < SUBSCRIBER; member++) {
        cluster.wipe(member);
      }
      for (int member = 0; member < SUBSCRIBER; member++) {
        cluster.start(member);
      }
      bank.insist(Keys.of(Keys.MARKERS, 0), "1");
      assertThat(bank.latest(1)).isNull();
    }
  }
}
