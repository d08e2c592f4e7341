package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.postgresql.Bank.Change;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.sql.Sql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What operators and other users do to a server in the middle of a run. */
class UpkeepTest extends OnASharedServer {
  private static final String SLOTS =
      "SELECT temporary FROM pg_replication_slots WHERE starts_with(slot_name, ?)";
  private static final String GUARDS =
      " FROM pg_stat_activity WHERE application_name = ? || '_guard'";

  @ParameterizedTest
  @ValueSource(strings = {"25006", "42883", "3F000", "55P03"})
  void anErrorIsNoAbortOfTheCommitsBeforeIt(String state) throws SQLException {
    String schema = "error_" + state.toLowerCase(Locale.ROOT);
    try (Run run = new Run(schema)) {
      server.execute(
          """
          CREATE FUNCTION %1$s.fail() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN RAISE SQLSTATE ''%2$s''; END';
          CREATE CONSTRAINT TRIGGER fail AFTER INSERT ON %1$s.account INITIALLY DEFERRED
            FOR EACH ROW WHEN (NEW.id = 2) EXECUTE FUNCTION %1$s.fail()"""
              .formatted(schema, state));
      Transactions batch = new Transactions(2);
      for (long account : List.of(1L, 2L)) {
        Bank.write(batch, account, null, "5");
        batch.end();
      }

      Commits answers = run.bank.store().commit(batch).join();

      assertThat(run.bank.latest(1)).isEqualTo("5");
      assertThat(answers.status(0)).isEqualTo(Status.UNKNOWN);
      assertThat(run.bank.put(2, null, "5")).as("alone").isEqualTo(Status.REFUSED);
      assertThat(run.bank.latest(2)).isNull();
    }
  }

  @Test
  void aRewriteEmptiesNoTableUnderASnapshot() throws SQLException {
    try (Run run = new Run("rewritten")) {
      run.bank.insist(1, "5");
      try (Snapshots.Snapshot now = run.bank.store().snapshots().get().open("primary").join()) {
        server.execute(
            """
            DO $$ BEGIN
              LOCK rewritten.account NOWAIT;
              ALTER TABLE rewritten.account ALTER balance TYPE bigint USING balance + 0;
            EXCEPTION WHEN lock_not_available THEN NULL; END $$""");
        assertThat(Bank.text(now.read(new long[] {1}).join().values(), 0)).isEqualTo("5");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "taken | ALTER PUBLICATION %s DROP TABLE taken.account"
            + "| ALTER PUBLICATION %s ADD TABLE taken.account",
        "muted | ALTER PUBLICATION %s SET (publish = 'delete')"
            + "| ALTER PUBLICATION %s SET (publish = 'insert, update, delete, truncate')",
        "anew  | DROP PUBLICATION %s"
            + "| CREATE PUBLICATION %s FOR TABLE anew.account, anew.receipt, anew.marker"
      })
  void aPublicationThatWasPutBackHidesNothing(String schema, String change, String undo)
      throws SQLException {
    try (Run run = new Run(schema)) {
      long start = run.bank.newest("primary");
      server.execute(change.formatted(run.name));
      run.bank.insist(1, "5");
      server.execute(undo.formatted(run.name));
      server.execute("ALTER PUBLICATION " + run.name + " OWNER TO postgres");

      assertThat(run.changes(start)).extracting(Change::after).containsExactly("5");
    }
  }

  @ParameterizedTest
  @CsvSource({"swapped, postgres, FULL", "by_another, admin, FULL", "keys_only, postgres, DEFAULT"})
  void aSwapIsReadAcrossAndListsTheRowsThatItSetsBack(String schema, String owner, String identity)
      throws SQLException {
    try (Run run = new Run(schema)) {
      long start = run.bank.newest("primary");
      run.bank.insist(1, "5");
      run.bank.insist(2, "5");
      server.execute("SET search_path = " + schema + ";" + SharedServer.SHADOW);
      server.execute("ALTER TABLE shadow OWNER TO " + owner + "; GRANT ALL ON shadow TO postgres");
      server.execute("ALTER TABLE shadow REPLICA IDENTITY " + identity);
      server.execute("SELECT pg_switch_wal(); CHECKPOINT");
      run.bank.insist(2, "6");
      assertThat(run.changes(start)).hasSize(3);
      long late = run.bank.newest("primary");
      server.execute(SharedServer.RENAME + "UPDATE old SET balance = 0; RESET search_path");
      run.bank.insist(1, "7");

      assertThat(run.changes(start))
          .extracting(Change::key, Change::before, Change::after)
          .containsExactly(
              tuple(1L, null, "5"),
              tuple(2L, null, "5"),
              tuple(2L, "5", "6"),
              tuple(2L, "6", "5"),
              tuple(1L, "5", "7"));
      try (Bank other = new Bank(ADAPTER.open(run.settings))) {
        assertThat(soon().until(() -> other.changes("primary", late), Objects::nonNull))
            .last()
            .returns("5", Change::before);
      }
    }
  }

  @Test
  void aLargeTablesCopyGivesTheOldRowsThatItsUpdatesLack() throws SQLException {
    try (Run run = new Run("large")) {
      server.execute("INSERT INTO large.account SELECT id, id FROM generate_series(1, 210000) id");
      long start = run.bank.newest("primary");
      server.execute("SET search_path = large;" + SharedServer.SWAP.replace("FULL", "DEFAULT"));
      server.execute("UPDATE account SET balance = 0 WHERE id IN (7, 209999); RESET search_path");

      assertThat(run.changes(start))
          .extracting(Change::before, Change::after)
          .containsExactlyInAnyOrder(tuple("7", "0"), tuple("209999", "0"));
    }
  }

  @Test
  void soDoesOneThatIsMadeUnderASavepoint() throws SQLException {
    try (Run run = new Run("saved")) {
      server.execute("INSERT INTO saved.account SELECT id, id FROM generate_series(1, 210000) id");
      long start = run.bank.newest("primary");
      String copy =
          """
          VALUES (7, 1); SAVEPOINT s; DELETE FROM shadow;
          INSERT INTO shadow (id, balance) SELECT id, CASE id WHEN 8 THEN 1 ELSE balance END FROM account;
          RELEASE s; UPDATE shadow SET balance = 8 WHERE id = 8""";
      server.execute(
          "SET search_path = saved;"
              + SharedServer.SWAP.replace("FULL", "DEFAULT").replaceFirst("TABLE account", copy));
      server.execute(
          "UPDATE account SET balance = 0 WHERE id IN (7, 8, 209999); RESET search_path");

      assertThat(run.changes(start))
          .extracting(Change::before, Change::after)
          .containsExactlyInAnyOrder(tuple("7", "0"), tuple("8", "0"), tuple("209999", "0"));
    }
  }

  @Test
  void aCommitThatIsTooLargeToReadIsNotCutShortBehindASavepoint() throws SQLException {
    try (Run run = new Run("nested")) {
      long start = run.bank.newest("primary");
      server.execute("SET search_path = nested;" + SharedServer.SWAP.replace("FULL", "DEFAULT"));
      server.execute(
          "BEGIN; SAVEPOINT s; INSERT INTO account (id, balance) SELECT generate_series(1, 210000), 1; COMMIT; RESET search_path");

      soon().untilAsserted(() -> assertCollected(run, start, "a large commit"));
    }
  }

  @Test
  void aFileThatNobodyListedLeavesAGapAndNoHalfCommits() throws SQLException {
    try (Run run = new Run("hasty")) {
      long start = run.bank.newest("primary");
      server.execute("VACUUM FULL hasty.account");
      server.execute("SELECT pg_switch_wal(); CHECKPOINT");
      long between = run.bank.newest("primary");
      run.bank.insist(1, "5");
      server.execute("VACUUM FULL hasty.account");
      server.column("SELECT pg_drop_replication_slot(?)", run.name);

      for (long after : List.of(start, between)) {
        soon().untilAsserted(() -> assertCollected(run, after, "replaced twice"));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "thrice, ACCOUNTS, VACUUM FULL thrice.account",
    "ordered, ACCOUNTS, CLUSTER ordered.account USING account_pkey",
    "toasted, RECEIPTS, VACUUM FULL toasted.receipt"
  })
  void aCopyIntoAFileThatNobodyListedIsFollowed(String schema, String table, String rewrite)
      throws SQLException {
    long key = Keys.of(table.equals("ACCOUNTS") ? Keys.ACCOUNTS : Keys.RECEIPTS, 1);
    try (Run run = new Run(schema)) {
      long start = run.bank.newest("primary");
      run.bank.insist(key, "4");
      server.execute(rewrite);
      run.bank.insist(key, "5");
      server.execute("SELECT pg_switch_wal(); CHECKPOINT");
      long between = run.bank.newest("primary");
      run.bank.insist(key, "6");
      server.execute(rewrite);
      run.bank.insist(key, "7");
      server.execute(rewrite);
      run.bank.insist(key, "8");
      server.column("SELECT pg_drop_replication_slot(?)", run.name);

      assertThat(run.changes(between)).extracting(Change::after).containsExactly("6", "7", "8");
      assertThat(run.changes(start))
          .extracting(Change::after)
          .containsExactly("4", "5", "6", "7", "8");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "computed | ALTER TABLE account ALTER balance TYPE bigint USING balance + 1",
        "beside   | BEGIN; CLUSTER other USING other_pkey; CLUSTER account USING account_pkey; COMMIT"
      })
  void anyOtherRewriteIntoSuchAFileIsNotGuessedAt(String schema, String rewrite)
      throws SQLException {
    try (Run run = new Run(schema)) {
      server.execute("SET search_path = " + schema);
      server.execute("CREATE TABLE other (id int PRIMARY KEY); INSERT INTO other VALUES (1)");
      long start = run.bank.newest("primary");
      run.bank.insist(1, "4");
      server.execute(rewrite);
      run.bank.insist(1, "6");
      server.execute("VACUUM FULL account");
      server.execute("DROP TABLE other; RESET search_path");
      server.column("SELECT pg_drop_replication_slot(?)", run.name);

      soon().untilAsserted(() -> assertCollected(run, start, "replaced twice"));
    }
  }

  @Test
  void aHistoryThatIsGoneForGoodIsFollowedByANewOne() throws SQLException {
    String cause = "lost its REPLICA IDENTITY FULL";
    try (Run run = new Run("keyed")) {
      long start = run.bank.newest("primary");
      server.execute(
          "ALTER TABLE keyed.account REPLICA IDENTITY DEFAULT; INSERT INTO keyed.account VALUES (9, 9);"
              + " DELETE FROM keyed.account; ALTER TABLE keyed.account REPLICA IDENTITY FULL");
      run.bank.insist(1, "5");

      soon().untilAsserted(() -> assertCollected(run, start, cause));
      CopyState state = run.bank.store().state("primary").join();
      run.bank.insist(1, "6");

      assertThat(state.historyBegan()).as("a loss").isLessThanOrEqualTo(start);
      assertThat(
              soon()
                  .until(() -> run.bank.changes("primary", state.historyStart()), Objects::nonNull))
          .extracting(Change::before, Change::after)
          .containsExactly(tuple("5", "6"));
      assertCollected(run, start, cause);
    }
  }

  @Test
  void aTableOfAnotherOwnerGetsNoNewHistory() throws SQLException {
    try (Run run = new Run("disowned")) {
      long start = run.bank.newest("primary");
      server.execute(
          "ALTER TABLE disowned.account RENAME TO old; CREATE TABLE disowned.account (LIKE disowned.old)");

      assertCollected(
          run,
          start,
          "was swapped for another, whose changes were not published; to begin a new history, a run needs to own");
      server.execute("ALTER TABLE disowned.account OWNER TO postgres");
    }
  }

  /** A dump takes the publication's comment along, with the identifier of the cluster before. */
  @Test
  void versionsGoOnRisingInAnotherCluster() throws SQLException {
    try (Run run = new Run("moved")) {
      long start = run.bank.newest("primary");
      String comment =
          server
              .column("SELECT obj_description(oid) FROM pg_publication WHERE pubname = ?", run.name)
              .get(0);
      server.execute(
          "COMMENT ON PUBLICATION "
              + run.name
              + " IS "
              + SchemaNames.literal(comment.replaceFirst("in cluster \\S+", "in cluster 1")));

      assertThat(run.bank.newest("primary")).isGreaterThan(start + Lsn.ERA - 1);
      assertCollected(run, start, "another cluster");
      CopyState state = run.bank.store().state("primary").join();
      long begun = state.historyStart();
      assertThat(state.historyBegan()).as("a replacement").isEqualTo(begun);
      run.bank.insist(1, "5");

      long version =
          soon()
              .until(() -> run.bank.changes("primary", begun), found -> found.size() == 1)
              .get(0)
              .version();
      assertThat(version).isBetween(begun + 1, run.bank.newest("primary"));
      assertThat(ADAPTER.label(run.settings, version)).isEqualTo(Lsn.text(version - Lsn.ERA));
    }
  }

  @Test
  void aReaderThatOutlivesItsRunMakesNoPublication() throws SQLException {
    try (Run run = new Run("outlived")) {
      long start = run.bank.newest("primary");
      ADAPTER.release(run.settings);

      soon().untilAsserted(() -> assertCollected(run, start, "publication"));
      assertThat(server.column("SELECT 1 FROM pg_publication WHERE pubname = ?", run.name))
          .isEmpty();
    }
  }

  private static void assertCollected(Run run, long after, String cause) {
    assertThatThrownBy(() -> run.bank.changes("primary", after))
        .hasMessageContaining(cause)
        .matches(failure -> StoreException.of(failure).kind() == StoreException.Kind.COLLECTED);
  }

  @Test
  void aNewSlotOnTheSameTimelineDoesNotMoveWhereTheHistoryBegan() throws SQLException {
    try (Run run = new Run("lost")) {
      CopyState before = run.bank.store().state("primary").join();
      run.bank.insist(1, "5");
      server.column("SELECT pg_drop_replication_slot(?)", run.name);
      assertThat(run.changes(before.historyStart())).extracting(Change::after).containsExactly("5");
      soon().until(() -> server.column(SLOTS, run.name).contains("f"));

      CopyState after = run.bank.store().state("primary").join();
      assertThat(after.historyBegan()).isEqualTo(before.historyStart());
    }
  }

  /** A recovery that ends at a damaged page of the WAL leaves a server and its slot like this. */
  @Test
  void aSlotThatIsAheadOfItsServerIsReplaced() throws Exception {
    TestCluster cluster = server.cluster;
    String slot = SharedServer.runName(cluster.settings);
    Path data = cluster.data(TestCluster.SUBSCRIBER);
    cluster.kill(TestCluster.SUBSCRIBER);
    shell(data, "cp -a data earlier");
    cluster.start(TestCluster.SUBSCRIBER);
    try (Connection admin =
        soon().until(() -> cluster.asSuperuser(TestCluster.SUBSCRIBER), Objects::nonNull)) {
      Sql.execute(admin, "SELECT pg_logical_emit_message(true, '', repeat('x', 5000000))");
      Sql.text(admin, "SELECT pg_replication_slot_advance(?, pg_current_wal_lsn())", slot);
      Sql.execute(admin, "CHECKPOINT");
    }
    cluster.kill(TestCluster.SUBSCRIBER);
    shell(data, "cp -a data/pg_replslot earlier && mv data later && mv earlier data");
    cluster.start(TestCluster.SUBSCRIBER);

    try (Bank restored = new Bank(ADAPTER.openFollower(cluster.follower()));
        Bank source = new Bank(ADAPTER.open(cluster.settings))) {
      soon()
          .until(
              () -> {
                long start = restored.newest("primary");
                source.insist(1, Long.toString(start));
                soon().until(() -> Long.toString(start).equals(restored.now("primary", 1)));
                return !restored.changes("primary", start).isEmpty();
              });
    }
  }

  private static void shell(Path beside, String script) throws Exception {
    Process shell =
        new ProcessBuilder("sh", "-c", script).directory(beside.getParent().toFile()).start();
    assertThat(shell.waitFor()).as(script).isZero();
  }

  @Test
  void aSlotThatIsDroppedComesBackFromAReadersCopy() throws SQLException {
    try (Run run = new Run("copied")) {
      long start = run.bank.newest("primary");
      run.bank.insist(1, "5");
      assertThat(run.bank.changes("primary", start)).hasSize(1);
      server.column("SELECT pg_drop_replication_slot(?)", run.name);

      try (Bank other = new Bank(ADAPTER.open(run.settings))) {
        assertThat(other.changes("primary", start)).extracting(Change::after).containsExactly("5");
      }
    }
  }

  @Test
  void aSlotIsMadeOnceATenantsTransactionEnds() throws Exception {
    StoreSettings settings = server.settings("patient");
    try (Connection tenant = server.cluster.asSuperuser(0)) {
      Sql.execute(tenant, "BEGIN; SELECT pg_current_xact_id()");
      CompletableFuture<?> claim = CompletableFuture.runAsync(() -> ADAPTER.claim(settings, NEEDS));
      String waiting =
          "SELECT 1 FROM pg_stat_activity WHERE application_name = ? AND wait_event_type = 'Lock'"
              + " AND clock_timestamp() - query_start > '2.5 s'";
      soon()
          .until(
              () ->
                  claim.isDone()
                      || !server.column(waiting, SharedServer.runName(settings)).isEmpty());
      Sql.execute(tenant, "COMMIT");
      claim.join();
    }
    assertThat(server.column(SLOTS, SharedServer.runName(settings))).isNotEmpty();
    ADAPTER.release(settings);
  }

  @Test
  void aLimitOnTransactionsDoesNotApplyToTheAudit() throws SQLException {
    assumeThat(server.column("SELECT 1 FROM pg_settings WHERE name = 'transaction_timeout'"))
        .isNotEmpty();
    server.execute("ALTER ROLE postgres SET transaction_timeout = '1h'");
    try (PostgresServer own = PostgresServer.all(server.settings("limited")).get(0)) {
      Optional<String> limit =
          own.call(PostgresServer.USUAL, on -> Sql.text(on, "SHOW transaction_timeout"));
      assertThat(limit).contains("0");
    } finally {
      server.execute("ALTER ROLE postgres RESET transaction_timeout");
    }
  }

  @Test
  void aPreparedTransactionThatKeepsANeededSlotFromBeingMadeIsNamed() throws SQLException {
    try (Run run = new Run("prepared")) {
      long start = run.bank.newest("primary");
      server.execute("BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION 'xa-1'");
      try {
        server.column("SELECT pg_drop_replication_slot(?)", run.name);
        assertThat(run.changes(start)).isEmpty();
        server.execute("ALTER TABLE prepared.account ALTER balance TYPE money");
        server.execute("INSERT INTO prepared.account VALUES (1, 1)");
        soon()
            .untilAsserted(
                () ->
                    assertThatThrownBy(() -> run.bank.changes("primary", start))
                        .hasMessageContaining("the prepared transaction 'xa-1'"));
      } finally {
        server.execute("ROLLBACK PREPARED 'xa-1'");
      }
    }
  }

  @Test
  void aGrantOnColumnsThatStaysOpenHoldsUpNoHistory() throws Exception {
    try (Run run = new Run("granted");
        Connection other = server.cluster.asSuperuser(0);
        Statement statement = other.createStatement()) {
      long start = run.bank.newest("primary");
      other.setAutoCommit(false);
      statement.execute("GRANT SELECT (id, balance) ON granted.account TO PUBLIC");
      run.bank.insist(1, "5");
      assertThat(soon().until(() -> run.bank.changes("primary", start), Objects::nonNull))
          .extracting(Change::key)
          .containsExactly(1L);
      other.rollback();
    }
  }

  @Test
  void whatRewritesChangeIsInTheHistoryAndSoundOnesAddNothing() throws SQLException {
    try (Run run = new Run("minted")) {
      String alter = "ALTER TABLE minted.account ALTER balance TYPE bigint USING balance + %d;";
      run.bank.insist(1, "5");
      run.bank.insist(Keys.of(Keys.RECEIPTS, 1), "it's id[bigint]:2 new-tuple:");
      long start = run.bank.newest("primary");
      server.execute(alter.formatted(7) + alter.formatted(-7));
      server.execute("VACUUM FULL minted.account");
      server.execute("ALTER TABLE minted.receipt ALTER body TYPE text USING body || ''");
      run.bank.insist(2, "6");
      assertThat(soon().until(() -> run.bank.changes("primary", start), Objects::nonNull))
          .extracting(Change::key)
          .containsExactly(2L);

      long sound = run.bank.newest("primary");
      server.execute(alter.formatted(1000));
      long between = run.bank.newest("primary");
      server.execute(
          "ALTER TABLE minted.account ALTER balance TYPE bigint USING balance - 1000,"
              + " ALTER id TYPE bigint USING id * id");
      List<Change> changes =
          soon().until(() -> run.bank.changes("primary", sound), Objects::nonNull);

      assertThat(changes)
          .extracting(one -> one.version() <= between, Change::key, Change::before, Change::after)
          .containsExactly(
              tuple(true, 1L, "5", "1005"),
              tuple(true, 2L, "6", "1006"),
              tuple(false, 1L, "1005", "5"),
              tuple(false, 2L, "1006", null),
              tuple(false, 4L, null, "6"));
      server.execute("CREATE EXTENSION pg_walinspect");
      String record = "SELECT record_type FROM pg_get_wal_record_info(?::pg_lsn)";
      assertThat(server.column(record, Lsn.text(changes.get(0).version())))
          .containsExactly("COMMIT");
    }
  }

  @Test
  void soIsWhatARewriteOfALedgersPartitionsChanges() throws Exception {
    Path setup =
        Files.writeString(
            dir.resolve("wallets.sql"),
            """
            CREATE TABLE wallet (id serial, "No." int UNIQUE, funds numeric) PARTITION BY LIST ("No.");
            CREATE TABLE "First" PARTITION OF wallet FOR VALUES IN (1);
            CREATE TABLE rest PARTITION OF wallet DEFAULT""");
    Map<String, String> names =
        Map.of(
            "setup",
            setup.toString(),
            "account_table",
            "wallet",
            "account_id",
            "No.",
            "account_balance",
            "funds");
    try (Run run = new Run(server.settings("wallets").withOptions(names))) {
      server.execute("INSERT INTO wallets.wallet VALUES (8, 1, 5), (9, 2, 6)");
      long start = run.bank.newest("primary");
      server.execute("ALTER TABLE wallets.wallet ALTER funds TYPE numeric USING funds + 10");

      assertThat(run.changes(start))
          .extracting(Change::key, Change::before, Change::after)
          .containsExactlyInAnyOrder(tuple(1L, "5", "15"), tuple(2L, "6", "16"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"widened | numeric(20,4)", "floated | float8"})
  void aBalanceOfAnotherTypeCountsByItsValue(String schema, String type) throws SQLException {
    try (Run run = new Run(schema)) {
      run.bank.insist(1, "1000000000000000");
      long start = run.bank.newest("primary");
      server.execute("ALTER TABLE %s.account ALTER balance TYPE %s".formatted(schema, type));
      run.bank.insist(2, "6");
      server.execute("UPDATE %s.account SET balance = 6.5 WHERE id = 2".formatted(schema));

      assertThat(soon().until(() -> run.bank.changes("primary", start), Objects::nonNull))
          .extracting(Change::key, Change::before, Change::after)
          .containsExactly(tuple(2L, null, "6"), tuple(2L, "6", "6.5"));
      assertThat(soon().until(() -> run.bank.latest(1), Objects::nonNull))
          .isEqualTo("1000000000000000");
      List<String> scanned = new ArrayList<>();
      try (Snapshots.Snapshot now = run.bank.store().snapshots().get().open("primary").join()) {
        now.scan(
                new KeyRange(0, 3),
                page ->
                    IntStream.range(0, page.size())
                        .forEach(i -> scanned.add(Bank.text(page.values(), i))))
            .join();
      }
      assertThat(scanned).containsExactly("1000000000000000", "6.5");
    }
  }

  /** The server's own hash of a row with a NULL is NULL, whatever its id. */
  @Test
  void pathsThatGiveOtherRowsDifferEvenIfTheServersSumsWouldNot() throws SQLException {
    try (Run run = new Run("paths")) {
      server.execute(
          """
          ALTER TABLE paths.account ALTER balance DROP NOT NULL, ENABLE ROW LEVEL SECURITY,
            FORCE ROW LEVEL SECURITY;
          INSERT INTO paths.account VALUES (1, NULL), (2, NULL);
          CREATE POLICY by_path ON paths.account USING ((id = 1) = (current_query() LIKE '%id >=%'));
          DROP TABLE paths.receipt""");

      try (Snapshots.Snapshot now = run.bank.store().snapshots().get().open("primary").join()) {
        assertThat(now.comparePaths().join()).isNotEmpty();
      }
    }
  }

  /** A restart ends the guard in the same way. */
  @Test
  void aRunThatGoesWhileItsGuardIsGoneLeavesNoSlot() throws SQLException {
    try (Run run = new Run("unguarded")) {
      String end = "SELECT pg_terminate_backend(pid, 30000)" + GUARDS;
      soon().until(() -> !server.column(end, run.name).isEmpty());
      run.bank.close();

      ADAPTER.abandon(run.settings);
      assertThat(server.column(SLOTS, run.name)).doesNotContain("f");
    }
  }

  @Test
  void aGuardThatIsEndedComesBackWithThePin() throws SQLException {
    try (Run run = new Run("guarded")) {
      String end = "SELECT pg_terminate_backend(pid, 30000)" + GUARDS;
      soon().until(() -> !server.column(end, run.name).isEmpty());
      run.pinUntil(1, () -> !server.column("SELECT pid" + GUARDS, run.name).isEmpty());
    }
  }

  /** Patroni drops a slot that it does not know, unless that is temporary. */
  @Test
  void thePrimaryKeepsThePinsWalUntilItsNewSlotHasAllThatIsNeeded() throws SQLException {
    try (Run run = new Run("managed")) {
      String held =
          "SELECT restart_lsn - '0/0' <= ? FROM pg_replication_slots"
              + " WHERE starts_with(slot_name, ?) AND temporary AND slot_type = 'physical'";
      long pinned = run.bank.newest("primary");
      run.pinUntil(pinned, () -> !server.column(held, pinned, run.name).isEmpty());
      run.bank.insist(1, "5");

      soon().until(() -> server.column("SELECT pg_drop_replication_slot(?)", run.name) != null);
      run.pinUntil(pinned, () -> server.column(SLOTS, run.name).contains("f"));
      // The hold has a turn each second.
      String turn =
          "SELECT date_trunc('second', query_start) FROM pg_stat_activity JOIN pg_replication_slots"
              + " ON pid = active_pid WHERE starts_with(slot_name, ? || '_hold_')";
      Set<String> turns = new HashSet<>();
      run.pinUntil(pinned, () -> turns.addAll(server.column(turn, run.name)) && turns.size() > 3);

      assertThat(server.column(held, pinned, run.name)).containsExactly("t");
      run.bank.insist(1, "6");
      run.pinUntil(
          run.bank.newest("primary"), () -> server.column(held, pinned, run.name).contains("f"));
    }
  }

  @Test
  void anEarlierLeadersHoldIsNoPartOfTheBudget() throws Exception {
    String hold = SharedServer.runName(server.settings("deposed")) + "_hold_1";
    try (Connection admin = server.cluster.asSuperuser(0)) {
      Sql.text(admin, "SELECT pg_create_physical_replication_slot(?, true, true)::text", hold);
      for (int segment = 0; segment < 6; segment++) {
        Sql.execute(admin, "SELECT pg_logical_emit_message(false, 'a', 'b'), pg_switch_wal()");
      }
      try (Run run = new Run("deposed")) {
        double share = run.bank.store().pins().get().pin("audit", 1, Duration.ofSeconds(5)).join();
        assertThat(share * 8192).as("MB of the default budget").isLessThan(64);
      }
    }
  }

  @Test
  void aRunThatIsAwayHasOnlyATemporarySlotAndLosesNothingIfItReturns() throws SQLException {
    StoreSettings settings = server.settings("away");
    String name = SharedServer.runName(settings);
    ADAPTER.claim(settings, NEEDS);
    long start;
    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      start = bank.newest("primary");
      bank.insist(1, "5");
    }
    soon().until(() -> server.column(SLOTS, name).equals(List.of("t")));

    try (Bank bank = new Bank(ADAPTER.open(settings))) {
      soon().until(() -> server.column(SLOTS, name).equals(List.of("f")));
      assertThat(bank.changes("primary", start)).extracting(Change::after).containsExactly("5");
    }
    soon().until(() -> server.column(SLOTS, name).equals(List.of("t")));
    server.column("SELECT pg_terminate_backend(pid, 30000)" + GUARDS, name);
    assertThat(server.column(SLOTS, name)).isEmpty();
  }

  @Test
  void aCommitThatWaitsForAStandbyKeepsItsConnectionFromBeingReplaced() throws SQLException {
    try (Run run = new Run("stalled");
        Bank one = new Bank(ADAPTER.open(run.settings.withOptions(Map.of("in_flight", "1"))))) {
      server.execute("ALTER SYSTEM SET synchronous_standby_names = nobody");
      try {
        server.execute("SELECT pg_reload_conf()");
        long[] account = {0};
        soon().until(() -> one.put(++account[0], null, "5") == Status.UNKNOWN);

        assertThat(one.put(0, null, "5")).isEqualTo(Status.REFUSED);
        String waiting =
            "SELECT pid FROM pg_stat_activity WHERE application_name = ? AND wait_event = 'SyncRep'";
        assertThat(server.column(waiting, run.name)).hasSize(1);
      } finally {
        server.execute("ALTER SYSTEM RESET synchronous_standby_names");
        server.execute("SELECT pg_reload_conf()");
      }
      one.insist(0, "5");
    }
  }

  /** Its sessions are there from the start, so its slot is never parked. */
  private static final class Run implements AutoCloseable {
    final StoreSettings settings;
    final String name;
    final Bank bank;

    Run(String schema) {
      this(server.settings(schema));
    }

    Run(StoreSettings settings) {
      this.settings = settings;
      name = SharedServer.runName(settings);
      bank = new Bank(ADAPTER.open(settings));
      ADAPTER.claim(settings, NEEDS);
    }

    void pinUntil(long version, Callable<Boolean> done) {
      soon()
          .until(
              () -> {
                bank.store().pins().get().pin("audit", version, Duration.ofSeconds(5)).join();
                return done.call();
              });
    }

    List<Change> changes(long after) {
      return soon().until(() -> bank.changes("primary", after), Objects::nonNull);
    }

    @Override
    public void close() {
      bank.close();
      ADAPTER.release(settings);
    }
  }
}
