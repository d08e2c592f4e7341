package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.postgresql.Bank.Change;
import io.ledgerwatch.postgresql.history.Slot;
import io.ledgerwatch.sql.Sql;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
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
      awaitSlot(bank, settings, leader);
      CopyState state = bank.store().state(copy).join();
      assertThat(state.historyBegan()).isLessThanOrEqualTo(start);
      bank.insist(1, "6");

      assertThat(after(bank, copy, start)).containsExactly("1", "2", "5", "3", "6");
      try (Bank later = new Bank(ADAPTER.open(settings))) {
        assertThat(after(later, copy, state.historyStart()))
            .containsExactly("1", "2", "5", "3", "6");
      }
    }
  }

  /** The subscriber's server has no operator, so it stands in for a member that a manager tends. */
  @Test
  void soHasThatOfAServerThatIsPromotedAgainAfterItHasGotItsSlot() throws Exception {
    StoreSettings settings =
        new StoreSettings(
            server.cluster.follower().endpoints(),
            "twice",
            false,
            server.cluster.settings.options());
    onItsServer("GRANT CREATE ON DATABASE postgres TO postgres");
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      soon().until(() -> ADAPTER.claim(settings, NEEDS), Objects::nonNull);
      long start = bank.newest("primary");
      bank.insist(1, "1");
      onItsServer("SELECT pg_drop_replication_slot('" + SharedServer.runName(settings) + "')");

      crashAndPromote();
      bank.insist(1, "2");
      awaitSlot(bank, settings, TestCluster.SUBSCRIBER);
      bank.insist(1, "3");
      String segment;
      try (Connection admin = server.cluster.asSuperuser(TestCluster.SUBSCRIBER)) {
        segment = Sql.text(admin, "SELECT pg_walfile_name(pg_current_wal_lsn())").orElseThrow();
      }
      crashAndPromote();
      // A member that was away for that timeline never gets its file.
      Files.delete(server.cluster.data(TestCluster.SUBSCRIBER).resolve("pg_wal/" + segment));
      bank.insist(1, "4");

      assertThat(after(bank, "primary", start)).containsExactly("1", "2", "3", "4");

      // The server writes this record's full pages, and the crash takes the rest.
      onItsServer("SELECT pg_logical_emit_message(false, '', repeat('x', 20 << 20))");
      server.cluster.kill(TestCluster.SUBSCRIBER);
      server.cluster.start(TestCluster.SUBSCRIBER);
      bank.insist(1, "5");
      onItsServer("SELECT pg_drop_replication_slot('" + SharedServer.runName(settings) + "')");

      assertThat(after(bank, "primary", start)).containsExactly("1", "2", "3", "4", "5");
    }
  }

  @Test
  void theLeadingServerIsAnotherAfterAPromotionAndTheSameAfterARestart() throws Exception {
    StoreSettings alone = server.settings("led").at(server.cluster.follower().endpoints());
    Supplier<String> leading =
        () ->
            soon()
                .ignoreExceptions()
                .until(() -> ADAPTER.leadingServer(alone).orElseThrow(), Objects::nonNull);
    String first = leading.get();

    server.cluster.kill(TestCluster.SUBSCRIBER);
    server.cluster.start(TestCluster.SUBSCRIBER);
    assertThat(leading.get()).isEqualTo(first);

    crashAndPromote();
    assertThat(leading.get()).isNotEqualTo(first);
  }

  private static void awaitSlot(Bank bank, StoreSettings settings, int member) throws Exception {
    Slot slot = new Slot(SharedServer.runName(settings));
    try (Connection admin = server.cluster.asSuperuser(member)) {
      soon()
          .until(
              () -> {
                bank.store().pins().get().pin("audit", 1, Duration.ofMinutes(1)).join();
                return slot.start(admin).isPresent();
              });
    }
  }

  private static void crashAndPromote() throws Exception {
    server.cluster.kill(TestCluster.SUBSCRIBER);
    Files.createFile(server.cluster.data(TestCluster.SUBSCRIBER).resolve("standby.signal"));
    server.cluster.start(TestCluster.SUBSCRIBER);
    onItsServer("SELECT pg_promote()");
  }

  private static void onItsServer(String statement) throws SQLException {
    try (Connection admin =
        soon().until(() -> server.cluster.asSuperuser(TestCluster.SUBSCRIBER), Objects::nonNull)) {
      Sql.execute(admin, statement);
    }
  }

  private static List<String> after(Bank bank, String copy, long start) {
    return soon().until(() -> bank.changes(copy, start), Objects::nonNull).stream()
        .map(Change::after)
        .toList();
  }
}
