package io.ledgerwatch.mariadb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.mariadb.cluster.TendedCluster;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MysqlGroupTest {
  private static final Duration LIMIT = ReplicatedServers.LIMIT;

  @Test
  void whereAllWriteAMemberThatIsBehindTakesTransfersButIsNotReadOutOfTurn(@TempDir Path dir)
      throws IOException, SQLException {
    StoreAdapter adapter = new MysqlAdapter();
    try (TendedCluster cluster =
            new TendedCluster(
                dir,
                Product.MYSQL,
                Map.of("replication", "group"),
                Map.of("group_replication_gtid_assignment_block_size", "1"));
        Store store = adapter.open(cluster.settings);
        Connection first = cluster.admin(0).connections(LIMIT).take();
        Connection last = cluster.admin(2).connections(LIMIT).take();
        Connection holder = cluster.admin(2).connections(LIMIT).take()) {
      adapter.claim(cluster.settings, ReplicatedServers.NEEDS);
      store.snapshots().orElseThrow().open("replica-2").join().close();
      Sql.execute(first, "SELECT group_replication_switch_to_multi_primary_mode()");

      Sql.execute(holder, "LOCK TABLE ledgerwatch.marker READ");
      Sql.execute(first, "INSERT INTO ledgerwatch.marker VALUES (0, '1')");
      Sql.execute(last, "INSERT INTO ledgerwatch.account VALUES (0, 1)");
      assertThatThrownBy(store.snapshots().orElseThrow().open("replica-2")::join)
          .hasMessageContaining("out of the group's order");

      Commits early =
          LongStream.range(0, 30)
              .mapToObj(slot -> write(store, Keys.of(Keys.RECEIPTS, slot)))
              .filter(answer -> answer.member(0) == 2)
              .findFirst()
              .orElseThrow();
      assertThat(early.status(0)).isEqualTo(Commits.Status.COMMITTED);
      assertThat(IntStream.range(0, 3).filter(member -> early.mayShowEarly(0, member)))
          .containsExactly(2);
      Sql.execute(holder, "UNLOCK TABLES");
      TendedCluster.await(
          "the applier",
          () ->
              cluster
                  .admin(2)
                  .once(LIMIT, on -> Sql.text(on, "SELECT 1 FROM ledgerwatch.marker"))
                  .isPresent());
      store.snapshots().orElseThrow().open("replica-2").join().close();

      assertThat(write(store, Keys.of(Keys.MARKERS, 1)).status(0))
          .isEqualTo(Commits.Status.COMMITTED);
    }
  }

  @Test
  void aGroupWithGtidBlocksGetsNoHeartbeatWhileAllWrite(@TempDir Path dir)
      throws IOException, SQLException {
    StoreAdapter adapter = new MysqlAdapter();
    try (TendedCluster cluster =
            new TendedCluster(
                dir,
                Product.MYSQL,
                Map.of("replication", "group"),
                Map.of("group_replication_gtid_assignment_block_size", "1000000"));
        Store store = adapter.open(cluster.settings);
        Connection first = cluster.admin(0).connections(LIMIT).take()) {
      adapter.claim(cluster.settings, ReplicatedServers.NEEDS);
      long marker = Keys.of(Keys.MARKERS, 1);
      Transactions heartbeat = new Transactions(1);
      heartbeat.write(
          marker, store.readLatest(new long[] {marker}).join(), 0, "7".getBytes(UTF_8), 1);
      heartbeat.end();
      Sql.execute(first, "SELECT group_replication_switch_to_multi_primary_mode()");

      assertThat(store.commit(heartbeat).join().status(0)).isEqualTo(Commits.Status.REFUSED);
      await()
          .atMost(LIMIT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(store.readLatest(new long[] {marker})::join)
                      .hasMessageContaining("group_replication_gtid_assignment_block_size = 1")
                      .matches(why -> StoreException.is(StoreException.Kind.WITHHELD, why)));

      Sql.execute(first, "SELECT group_replication_switch_to_single_primary_mode()");
      TendedCluster.await(
          "a heartbeat",
          () -> store.commit(heartbeat).join().status(0) == Commits.Status.COMMITTED);
    }
  }

  private static Commits write(Store store, long key) {
    Transactions batch = new Transactions(1);
    batch.write(key, store.readLatest(new long[] {key}).join(), 0, "7".getBytes(UTF_8), 1);
    batch.end();
    return store.commit(batch).join();
  }
}
