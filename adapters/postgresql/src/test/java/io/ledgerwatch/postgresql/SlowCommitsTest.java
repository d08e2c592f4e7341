package io.ledgerwatch.postgresql;

import static io.ledgerwatch.api.Commits.Status.COMMITTED;
import static io.ledgerwatch.api.Commits.Status.REFUSED;
import static io.ledgerwatch.api.Commits.Status.UNKNOWN;
import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Commits that wait must not make an outage longer than any other client sees it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SlowCommitsTest extends OnASharedServer {
  @Test
  @Order(1)
  void eachSlowCommitIsAcknowledgedBeforeTheNextIsTried() throws SQLException {
    try (Bank bank = waiting("slow", "0.25")) {
      Commits answers = bank.store().commit(inserts(8)).join();

      List<Integer> committed =
          IntStream.range(0, 8).filter(t -> answers.status(t) == COMMITTED).boxed().toList();
      assertThat(committed).isNotEmpty().extracting(answers::heardAt).doesNotHaveDuplicates();
      assertThat(IntStream.range(committed.size(), 8).mapToObj(answers::status))
          .containsOnly(REFUSED);
      assertThat(server.column("SELECT id FROM slow.account ORDER BY id"))
          .isEqualTo(committed.stream().map(String::valueOf).toList());
    }
  }

  @Test
  @Order(2)
  void aCommitThatHangsOnADeposedPrimaryIsGivenUpBeforeItTimesOut() throws Exception {
    try (Bank bank = waiting("deposed", "60");
        Connection standby = server.cluster.asSuperuser(1)) {
      long sentAt = System.nanoTime();
      CompletableFuture<Commits> answers = bank.store().commit(inserts(1));
      String hangs =
          "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'CALL'";
      soon().until(() -> !server.column(hangs).isEmpty());

      Sql.execute(standby, "SELECT pg_promote(false)");

      assertThat(answers.join().status(0)).isEqualTo(UNKNOWN);
      assertThat(Duration.ofNanos(System.nanoTime() - sentAt)).isLessThan(PostgresServer.USUAL);
    }
  }

  private static Bank waiting(String schema, String seconds) throws SQLException {
    StoreSettings settings = server.settings(schema);
    ADAPTER.claim(settings, NEEDS);
    server.execute(
        """
        CREATE FUNCTION %s.wait() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(%s); RETURN NULL; END';
        CREATE TRIGGER wait AFTER INSERT ON %1$s.account EXECUTE FUNCTION %1$s.wait()"""
            .formatted(schema, seconds));
    return new Bank(ADAPTER.open(settings));
  }

  private static Transactions inserts(int count) {
    Transactions batch = new Transactions(count);
    for (int id = 0; id < count; id++) {
      Bank.write(batch, OwnLedger.account(id), null, "1");
      batch.end();
    }
    return batch;
  }

  /** The member that the last test has promoted is the primary, and the pooler has yet to turn. */
  @Test
  @Order(3)
  void soIsOneThatAWriteEndpointLeadsThere() {
    StoreSettings settings = server.settings("deposed");
    Map<String, String> through = Map.of("write_endpoint", settings.endpoints().get(0));
    try (Bank bank = new Bank(ADAPTER.open(settings.withOptions(through)))) {
      long sentAt = System.nanoTime();

      assertThat(bank.put(OwnLedger.account(9), null, "1")).isEqualTo(UNKNOWN);
      assertThat(Duration.ofNanos(System.nanoTime() - sentAt)).isLessThan(PostgresServer.USUAL);
    }
  }
}
