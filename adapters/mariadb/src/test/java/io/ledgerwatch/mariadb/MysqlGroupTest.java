package io.ledgerwatch.mariadb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.mariadb.cluster.TendedCluster;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MysqlGroupTest {
  private static final Duration LIMIT = ReplicatedServers.LIMIT;

  @Test
  void whereAllWriteAMemberThatIsBehindNeitherWritesNorIsReadOutOfTurn(@TempDir Path dir)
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

      Sql.execute(holder, "UNLOCK TABLES");
      TendedCluster.await(
          "the applier",
          () ->
              cluster
                  .admin(2)
                  .once(LIMIT, on -> Sql.text(on, "SELECT 1 FROM ledgerwatch.marker"))
                  .isPresent());
      store.snapshots().orElseThrow().open("replica-2").join().close();

      Arrangement group =
          new ReplicaArrangement(cluster.servers(), Database.of(Product.MYSQL, cluster.settings));
      Sql.execute(last, group.session(Arrangement.Purpose.WRITE).get(0));
      assertThat(Sql.text(last, "SELECT @@group_replication_consistency")).contains("BEFORE");
    }
  }
}
