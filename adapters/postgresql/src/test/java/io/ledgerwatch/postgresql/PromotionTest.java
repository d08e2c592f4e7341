package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.postgresql.Bank.Change;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A standby that has no copy of the run's slot is promoted. */
class PromotionTest extends OnASharedServer {
  @Test
  void itsHistoryHasEveryCommitBeforeAndAfterItsNewSlotCanBeMade() throws Exception {
    StoreSettings settings = server.settings("promoted");
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      ADAPTER.claim(settings, NEEDS);
      server.execute("CREATE TABLE theirs (body text)");
      // One commit has its first write two segments before the place that is asked for.
      server.execute(
          "BEGIN; INSERT INTO promoted.account VALUES (2, 1); SELECT pg_switch_wal();"
              + " INSERT INTO theirs VALUES (''); SELECT pg_switch_wal()");
      long start = bank.newest("primary");
      server.execute("COMMIT");
      server.execute(
          "BEGIN; INSERT INTO promoted.account VALUES (3, 3); PREPARE TRANSACTION 'pending'");
      bank.insist(1, "2");
      server.cluster.kill(0);
      bank.insist(1, "5");
      int leader = ADAPTER.leader(settings).orElseThrow();
      String copy = bank.store().copies().get(leader);

      assertThat(after(bank, copy, start)).containsExactly("1", "2", "5");

      try (Connection admin = server.cluster.asSuperuser(leader)) {
        Sql.execute(admin, "COMMIT PREPARED 'pending'");
      }
      CopyState state =
          soon()
              .until(
                  () -> {
                    bank.store().pins().get().pin("audit", 1, Duration.ofMinutes(1)).join();
                    return bank.store().state(copy).join();
                  },
                  now -> now.history().contains(" before ") && now.historyBegan() <= start);
      bank.insist(1, "6");

      assertThat(after(bank, copy, start)).containsExactly("1", "2", "5", "3", "6");
      try (Bank later = new Bank(ADAPTER.open(settings))) {
        assertThat(after(later, copy, state.historyStart())).containsExactly("5", "3", "6");
      }
    }
  }

  private static List<String> after(Bank bank, String copy, long start) {
    return soon().until(() -> bank.changes(copy, start), Objects::nonNull).stream()
        .map(Change::after)
        .toList();
  }
}
