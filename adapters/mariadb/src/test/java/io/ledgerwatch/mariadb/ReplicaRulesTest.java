package io.ledgerwatch.mariadb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.mariadb.replica.GtidSet;
import io.ledgerwatch.mariadb.replica.MemberRole;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaRulesTest {
  @ParameterizedTest
  @CsvSource({"OFF, 1000000", "ON, 100"})
  void aGroupWithNoCommonOrderIsRefused(String onePrimary, String block) {
    assertThatThrownBy(() -> group(onePrimary, block))
        .hasMessageContaining("needs group_replication_gtid_assignment_block_size = 1");
  }

  @ParameterizedTest
  @CsvSource({"OFF, 1", "ON, 1000000"})
  void oneThatCanBeSortedIsTaken(String onePrimary, String block) {
    assertThat(group(onePrimary, block)).isEmpty();
  }

  @Test
  void mysqlsOwnTimeoutGetsAWarning() {
    assertThat(
            check(
                ReplicationMode.SEMI_SYNC,
                Map.of(
                    "rpl_semi_sync_source_enabled", "ON", "rpl_semi_sync_source_timeout", "10000")))
        .singleElement()
        .asString()
        .contains("rpl_semi_sync_source_timeout = 10000");
  }

  @Test
  void soDoesAsynchronousReplication() {
    assertThat(check(ReplicationMode.ASYNC, Map.of()))
        .singleElement()
        .asString()
        .contains("may lose commits");
  }

  private static List<String> group(String onePrimary, String block) {
    return check(
        ReplicationMode.GROUP,
        Map.of(
            "group_replication_single_primary_mode",
            onePrimary,
            "group_replication_gtid_assignment_block_size",
            block));
  }

  private static List<String> check(ReplicationMode mode, Map<String, String> variables) {
    NodeSettings member =
        new NodeSettings("db", MariaOptions.of(Product.MYSQL, Map.of()), variables, Map.of());
    boolean group = mode == ReplicationMode.GROUP;
    return ReplicaRules.check(
        mode,
        List.of(member, member),
        List.of(
            new MemberRole(1, "", true, group, Set.of(), false, new GtidSet()),
            new MemberRole(2, "", false, group, Set.of(1L), true, new GtidSet())));
  }
}
