package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.postgresql.Bank.Change;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Several runs go through one promotion of a standby that has none of their slots. Before any reads
 * its history, the new primary removes all the WAL that it may.
 */
class PromotedHistoryTest extends OnASharedServer {
  private static final List<String> COLLECTED = List.of("collected");

  /** What is done to each run's tables before the promotion, and after it. */
  private static final Map<String, List<String>> UPKEEP =
      Map.of(
          "held",
          List.of("", ""),
          "granted",
          List.of(
              "GRANT SELECT ON account TO PUBLIC; REINDEX TABLE account",
              "ALTER TABLE receipt SET (fillfactor = 70); CREATE INDEX ON account (balance)"),
          "widened",
          List.of(
              "ALTER TABLE account ADD seen int DEFAULT 0; ALTER TABLE receipt ADD note text",
              "ALTER TABLE account ADD a int, ADD b int, ADD c int, ADD d int, ADD e int, ADD f int;"
                  + " UPDATE account SET seen = 1; UPDATE receipt SET note = repeat('é', 900000)"),
          "rewritten",
          List.of("", "VACUUM FULL account"),
          "retyped",
          List.of(
              "CLUSTER receipt USING receipt_pkey",
              "ALTER TABLE account ALTER id TYPE int, ALTER balance TYPE numeric(20, 2)"),
          "swapped",
          List.of("", SharedServer.SWAP));

  private static final Map<String, Bank> BANKS = new HashMap<>();
  private static long early;
  private static long start;
  private static String copy;

  @BeforeAll
  static void promote() throws Exception {
    server.cluster.kill(TestCluster.SUBSCRIBER); // Its slot can then be moved.
    early = claim("unheld").newest("primary");
    BANKS.get("unheld").insist(1, "1");
    server.execute("SELECT pg_switch_wal()");
    for (String run : UPKEEP.keySet()) {
      claim(run);
    }
    Bank held = BANKS.get("held");
    long pin = held.newest("primary");
    for (int standby : List.of(1, 2)) {
      try (Connection admin = server.cluster.asSuperuser(standby)) {
        soon()
            .until(
                () -> {
                  held.store().pins().get().pin("audit", pin, Duration.ofMinutes(1)).join();
                  return slotsAreBeyond(admin, "temporary", early);
                });
      }
    }
    start = held.newest("primary");
    try (Connection admin = server.cluster.asSuperuser(0)) {
      keepUp(admin, 0, "INSERT INTO account VALUES (1, 1); INSERT INTO receipt VALUES (1, 'a')");
    }
    server.cluster.kill(0);
    BANKS.get("unheld").insist(1, "2");
    int leader = ADAPTER.leader(server.settings("held")).orElseThrow();
    copy = held.store().copies().get(leader);
    try (Connection admin = server.cluster.asSuperuser(leader)) {
      keepUp(admin, 1, "UPDATE account SET balance = 2; UPDATE receipt SET body = 'b'");
      removeWal(admin, BANKS.get("unheld").newest(copy));
    }
  }

  @AfterAll
  static void close() {
    BANKS.values().forEach(Bank::close);
  }

  @Test
  void walThatThePinNeedsOutlastsCheckpoints() {
    assertThat(history("held", start)).containsExactly("1", "a", "2", "b");
  }

  @Test
  void upkeepThatLeavesTheRowsInPlaceIsReadAcross() {
    assertThat(history("granted", start)).containsExactly("1", "a", "2", "b");
  }

  @Test
  void furtherColumnsAreLeftOut() {
    assertThat(history("widened", start)).containsExactly("1", "a", "2", "b");
  }

  @Test
  void walThatThePrimaryLacksComesFromAStandby() {
    assertThat(history("unheld", early)).containsExactly("1", "2");
  }

  @Test
  void walThatIsGoneCountsAsLostAndNotAsReplaced() {
    StoreSettings all = server.settings("unheld");
    List<String> leader = List.of(all.endpoints().get(ADAPTER.leader(all).orElseThrow()));
    try (Bank alone =
        new Bank(ADAPTER.open(new StoreSettings(leader, "unheld", false, all.options())))) {
      assertThat(history(alone, "primary", early)).isEqualTo(COLLECTED);
      soon().until(() -> alone.store().state("primary").join().historyBegan() < early);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rewritten", "retyped", "swapped"})
  void aRewriteIsReadAcross(String run) {
    assertThat(history(run, start)).containsExactly("1", "a", "2", "b");
  }

  private static Bank claim(String run) {
    BANKS.put(run, new Bank(ADAPTER.open(server.settings(run))));
    ADAPTER.claim(server.settings(run), NEEDS);
    return BANKS.get(run);
  }

  private static void keepUp(Connection admin, int step, String writes) throws SQLException {
    for (String run : UPKEEP.keySet()) {
      Sql.execute(admin, "SET search_path = " + run);
      Sql.execute(admin, UPKEEP.get(run).get(step));
      Sql.execute(admin, writes);
    }
  }

  /** The cluster's own slots are moved out of the way. */
  private static void removeWal(Connection admin, long through) throws SQLException {
    Sql.execute(admin, "ALTER SYSTEM SET wal_keep_size = 0");
    Sql.execute(admin, "SELECT pg_reload_conf(), pg_switch_wal()");
    soon()
        .until(
            () -> {
              Sql.execute(admin, "CHECKPOINT");
              Sql.execute(
                  admin,
                  "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn())"
                      + " FROM pg_replication_slots WHERE NOT active");
              return slotsAreBeyond(admin, "NOT temporary", through);
            });
    Sql.execute(admin, "CHECKPOINT");
  }

  /** Whether there are such slots, and none keeps the segment of a position. */
  private static boolean slotsAreBeyond(Connection admin, String which, long position)
      throws SQLException {
    String segment = "SELECT div(min(restart_lsn) - '0/0', 1 << 24) FROM pg_replication_slots";
    return Sql.list(admin, row -> row.getLong(1), segment + " WHERE " + which).get(0)
        > position >> 24;
  }

  private static List<String> history(String run, long after) {
    return history(BANKS.get(run), copy, after);
  }

  private static List<String> history(Bank bank, String copy, long after) {
    return soon()
        .until(
            () -> {
              try {
                return bank.changes(copy, after).stream().map(Change::after).toList();
              } catch (CompletionException e) {
                return StoreException.of(e).kind() == StoreException.Kind.COLLECTED
                    ? COLLECTED
                    : null;
              }
            },
            Objects::nonNull);
  }
}
