package io.ledgerwatch.mariadb;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.testing.KnownIssue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicaArrangementTest {
  /** Nothing connects. */
  @Test
  @KnownIssue(
      value = "a group in which all write is not tested at its default consistency",
      failsWith = "SET SESSION group_replication_consistency.*'BEFORE'")
  void aGroupsWritersKeepTheServersConsistency() {
    StoreSettings plan =
        new StoreSettings(
            List.of("127.0.0.1:25999"), "bank", false, Map.of("replication", "group"));
    Arrangement group =
        new ReplicaArrangement(
            MariaServer.all(Product.MYSQL, plan), Database.of(Product.MYSQL, plan));

    assertThat(group.session(Arrangement.Purpose.WRITE)).isEmpty();
  }
}
