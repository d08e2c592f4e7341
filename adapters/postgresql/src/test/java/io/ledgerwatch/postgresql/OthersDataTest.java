package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.WithinARun;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A run and its removal take nothing that is someone else's, and send nobody its rows. */
class OthersDataTest extends OnASharedServer {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "below  | account | -7  | 5",
        "beyond | account | 100 | 5",
        "words  | receipt | 9   | 'invoice 2291'",
        "blank  | marker  | 3   | NULL"
      })
  void aRowThatNoRunWroteStays(String schema, String table, String id, String value)
      throws SQLException {
    StoreSettings settings = afterARun(schema);
    server.execute("INSERT INTO %s.%s VALUES (%s, %s)".formatted(schema, table, id, value));

    assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS))
        .hasMessageContaining("did not write, such as the row of " + table + " with the id " + id);
    ADAPTER.remove(settings);

    String ids = "SELECT id FROM %1$s.account UNION ALL SELECT id FROM %1$s.receipt";
    assertThat(server.column((ids + " UNION ALL SELECT id FROM %1$s.marker").formatted(schema)))
        .containsExactly(id);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "heir     | CREATE TABLE saved () INHERITS (heir.account); INSERT INTO saved VALUES (1, 1)"
            + "   | saved",
        "widened  | ALTER TABLE widened.receipt ADD note text DEFAULT 1 | widened.receipt",
        "replaced | DROP TABLE replaced.receipt; CREATE TABLE replaced.receipt AS SELECT 1 AS paid"
            + "   | replaced.receipt"
      })
  void aTableThatIsNoLongerTheRunsAloneIsRefusedAndKept(String schema, String change, String theirs)
      throws SQLException {
    StoreSettings settings = afterARun(schema);
    server.execute("SET ROLE postgres; CREATE SCHEMA IF NOT EXISTS own; SET search_path = own");
    server.execute(change + "; RESET ROLE");

    assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS))
        .hasMessageContaining("choose another store.prefix");
    ADAPTER.remove(settings);

    assertThat(server.column("SELECT count(*) FROM " + theirs)).containsExactly("1");
    assertThat(server.column("SELECT id FROM ONLY " + schema + ".account")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cascade", "restrict"})
  void rowsThatOthersReferToStayUntilTheyDoNot(String action) throws SQLException {
    String schema = "on_" + action;
    StoreSettings settings = afterARun(schema);
    String notes = "public.notes_" + action;
    server.execute(
        ("CREATE TABLE %s (account bigint REFERENCES %s.account ON DELETE %s);"
                + " INSERT INTO %1$s VALUES (1); GRANT SELECT ON %1$s TO postgres")
            .formatted(notes, schema, action));

    assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS)).hasMessageContaining("foreign key");
    assertThatThrownBy(() -> ADAPTER.remove(settings)).hasMessageContaining("foreign key");
    assertThat(server.column("DELETE FROM " + notes + " RETURNING account")).containsExactly("1");

    ADAPTER.remove(settings);
    assertThat(server.column("SELECT id FROM " + schema + ".account")).isEmpty();
  }

  @Test
  void theAccountsOfAReleaseThatKeptNoCountAreStillTheRuns() throws SQLException {
    StoreSettings settings = afterARun("older");
    server.execute(
        "COMMENT ON TABLE older.marker IS 'Ledgerwatch: the last run is over';"
            + " COMMENT ON TABLE older.account IS NULL; COMMENT ON TABLE older.receipt IS NULL;"
            + " INSERT INTO older.account VALUES (5000, 1)");
    ADAPTER.remove(settings);
    assertThat(server.column("SELECT 1 FROM pg_namespace WHERE nspname = 'older'")).isEmpty();
  }

  @Test
  void aPartitionedTableIsRefused() throws SQLException {
    server.execute(
        """
        SET ROLE postgres; CREATE SCHEMA split;
        CREATE TABLE split.account (id bigint PRIMARY KEY, balance bigint) PARTITION BY HASH (id);
        CREATE TABLE split.receipt (id bigint PRIMARY KEY, body text);
        CREATE TABLE split.marker (id bigint PRIMARY KEY, body text); RESET ROLE""");
    assertThatThrownBy(() -> ADAPTER.claim(server.settings("split"), NEEDS))
        .hasMessageContaining("account is partitioned");
  }

  /** Before release 16, a standby gets a logical slot only as a copied file. */
  @Test
  void aSlotOnAStandbyThatWouldBeFedTheRowsIsRefused() throws Exception {
    TestCluster cluster = server.cluster;
    server.execute("SELECT pg_create_logical_replication_slot('capture', 'test_decoding')");
    Path slot = Path.of("pg_replslot", "capture");
    Files.createDirectory(cluster.data(2).resolve(slot));
    Files.copy(
        cluster.data(0).resolve(slot).resolve("state"),
        cluster.data(2).resolve(slot).resolve("state"));
    server.execute("SELECT pg_drop_replication_slot('capture')");
    cluster.kill(2);
    cluster.start(2);
    StoreSettings settings = server.settings("captured");
    soon().until(() -> ADAPTER.members(settings).size() == 3);

    try (Connection standby = cluster.asSuperuser(2)) {
      Throwable refusal = catchThrowable(() -> ADAPTER.claim(settings, NEEDS));
      Sql.text(standby, "SELECT pg_drop_replication_slot('capture')");
      assertThat(refusal).hasMessageContaining("slot capture");
    }
  }

  private static StoreSettings afterARun(String schema) {
    StoreSettings settings = server.settings(schema);
    ADAPTER.claim(settings, NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      bank.store().fill(new KeyRange(0, NEEDS.accounts()), "10".getBytes(UTF_8)).join();
      bank.insist(Keys.of(Keys.RECEIPTS, 1), "0 1 2 3");
      bank.insist(Keys.of(Keys.MARKERS, 0), "1 2 3");
    }
    ADAPTER.release(settings);
    return settings;
  }

  @Test
  void aTransferThatOutlastsItsRunIsRefusedInTheNext() {
    long mark = Keys.of(Keys.MARKERS, 7);
    StoreSettings settings = server.settings("outlasted_transfer");
    ADAPTER.claim(settings, TestCluster.NEEDS);
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      bank.insist(0, "5");
      bank.insist(mark, "1");
      CompletableFuture<Void> wakes = new CompletableFuture<>();
      Store stopped =
          new ForwardingStore(bank.store()) {
            @Override
            public CompletableFuture<Commits> commit(Transactions batch) {
              return wakes.thenCompose(awake -> super.commit(batch));
            }
          };
      assertThat(transfer(new WithinARun(bank.store(), mark, "1"), 0, "5", "4").join())
          .isEqualTo(Commits.Status.COMMITTED);
      CompletableFuture<Commits.Status> late =
          transfer(new WithinARun(stopped, mark, "1"), 1, "4", "3");
      await().until(() -> wakes.getNumberOfDependents() > 0);

      ADAPTER.release(settings);
      ADAPTER.claim(settings, TestCluster.NEEDS);
      bank.insist(0, "4");
      bank.insist(mark, "2");
      wakes.complete(null);

      assertThat(late.join()).isEqualTo(Commits.Status.REFUSED);
      assertThat(bank.latest(0)).isEqualTo("4");
    } finally {
      ADAPTER.remove(settings);
    }
  }

  @Test
  void aLedgersPaymentCanReadItsRunsMark(@TempDir Path dir) throws IOException {
    long mark = Keys.of(Keys.MARKERS, 7);
    StoreSettings settings =
        OwnLedger.settings(
            server.settings("marked_ledger"),
            dir,
            Style.CUSTOM,
            OwnLedger.TABLE + OwnLedger.function(""));
    try (Bank bank = OwnLedger.open(settings)) {
      bank.insist(mark, "1");

      assertThat(OwnLedger.pay(new Bank(new WithinARun(bank.store(), mark, "1")), 5))
          .containsExactly(Commits.Status.COMMITTED);
    } finally {
      ADAPTER.remove(settings);
    }
  }

  private static CompletableFuture<Commits.Status> transfer(
      Store store, long slot, String was, String is) {
    Transactions batch = new Transactions(2);
    Bank.write(batch, 0, was, is);
    Bank.write(batch, OwnLedger.slot(slot), null, "1");
    batch.end();
    return store.commit(batch).thenApply(answers -> answers.status(0));
  }

  @Test
  @KnownIssue(
      value = "the store cannot tell which run a write is from",
      failsWith = "the late write]\\s+expected: REFUSED\\s+but was: COMMITTED")
  void aWriteThatOutlastsItsRunDoesNotReachTheNext() {
    StoreSettings settings = server.settings("outlasted");
    ADAPTER.claim(settings, TestCluster.NEEDS);
    try (Bank stopped = new Bank(ADAPTER.open(settings))) {
      stopped.insist(OwnLedger.slot(0), "1");
      ADAPTER.release(settings);
      ADAPTER.claim(settings, TestCluster.NEEDS);

      assertThat(stopped.put(OwnLedger.slot(1), null, "1"))
          .as("the late write")
          .isEqualTo(Commits.Status.REFUSED);
    } finally {
      ADAPTER.remove(settings);
    }
  }
}
