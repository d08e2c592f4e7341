package io.ledgerwatch.mariadb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Payment;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.TableDigests;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.LogFolder;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.mariadb.cluster.TendedCluster;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds for setups, ledgers and checks in the database {@code our_run}, beside a shop's. */
abstract class LedgersOnServers extends ReplicatedServers {
  private static final String ACCOUNTS =
      "CREATE TABLE account (id bigint PRIMARY KEY, balance bigint);\nDELIMITER //\n";
  private static final String TWO_OF_A_TYPE =
      "(id bigint PRIMARY KEY, balance bigint, held bigint DEFAULT 7)";
  private static final String OUR_EDIT = EDIT.replace("ledgerwatch", "our_run");
  private static final String TESTER = "tester@'127.0.0.1'";

  private Path dir;

  LedgersOnServers(Product product, StoreAdapter adapter) {
    super(product, adapter);
  }

  @BeforeEach
  void openShop(@TempDir Path folder) {
    dir = folder;
    change(
        "CREATE DATABASE shop",
        "CREATE TABLE shop.outbox (id bigint PRIMARY KEY)",
        "INSERT INTO shop.outbox VALUES (-1)",
        "CREATE USER " + TESTER + " IDENTIFIED BY '" + cluster.admin(0).login().password() + "'",
        "GRANT REPLICATION SLAVE, REPLICATION CLIENT%s ON *.* TO %s"
            .formatted(product.either(", SLAVE MONITOR", ""), TESTER));
  }

  @AfterEach
  void closeShop() {
    change(
        "DROP DATABASE IF EXISTS shop",
        "DROP DATABASE IF EXISTS our_run",
        "DROP ROLE IF EXISTS clerk",
        "DROP USER IF EXISTS " + TESTER);
  }

  @Test
  void aSuperusersSetupChangesNothingOutsideTheRun() throws IOException {
    for (String careless :
        List.of(
            product.either("CREATE OR REPLACE DATABASE shop", "DROP /* old */ DATABASE shop"),
            "DELETE FROM shop.outbox",
            "RENAME TABLE shop.outbox TO outbox",
            "PREPARE s FROM 'DROP TABLE shop.outbox'// EXECUTE s",
            "USE shop",
            "SET GLOBAL max_error_count = 7",
            "CREATE USER app",
            "CREATE TABLE note (id bigint PRIMARY KEY, FOREIGN KEY (id) REFERENCES shop.outbox (id))")) {
      StoreSettings plan = withSetup("admin", ACCOUNTS + careless);

      assertThatThrownBy(() -> adapter.claim(plan, NEEDS), careless)
          .hasMessageContaining("a setup stays in the run's database");
      assertThat(ask("SELECT id FROM shop.outbox")).containsExactly("-1");
      assertNothingIsLeft();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SQL SECURITY INVOKER", "SQL SECURITY DEFINER"})
  void aLedgerReadsOutsideTheRunAndCannotWriteThere(String security) throws IOException {
    change("GRANT SELECT ON shop.* TO " + TESTER);
    String transfer =
        """
        /*!50003 CREATE*/ /*!50020 DEFINER=`admin`@`127.0.0.1`*/
        FUNCTION transfer(k text, payer bigint, payee bigint, amount bigint) RETURNS boolean %s
        BEGIN
          IF amount > 5 THEN INSERT INTO shop.outbox VALUES (amount); END IF;
          RETURN EXISTS (SELECT 1 FROM shop.outbox);
        END""";
    StoreSettings plan = withConfinedSetup(ACCOUNTS + transfer.formatted(security));
    adapter.claim(plan, NEEDS);
    try (Store ledger = adapter.open(plan)) {
      assertThat(pay(ledger, 5)).isEqualTo(Commits.Status.COMMITTED);
      assertThat(pay(ledger, 6)).isEqualTo(Commits.Status.REFUSED);
    }
    adapter.remove(plan);

    assertThat(ask("SELECT id FROM shop.outbox")).containsExactly("-1");
    assertNothingIsLeft();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP ON *.*",
        "DELETE ON `shop`.*",
        "UPDATE ON `shop`.`outbox`",
        "INSERT ON `%`.*"
      })
  void aLoginThatReachesFurtherAndCannotMakeAnotherIsRefusedBeforeAnyChange(String grant)
      throws IOException {
    change(
        "GRANT ALL ON our_run.* TO " + TESTER,
        "CREATE ROLE clerk",
        "GRANT " + grant + " TO clerk",
        "GRANT clerk TO " + TESTER);
    StoreSettings plan = withSetup("tester", ACCOUNTS);
    long before = newest(0);

    assertThatThrownBy(() -> adapter.claim(plan, NEEDS))
        .hasMessageContainingAll("the login has " + grant, "GRANT CREATE USER");
    assertThat(newest(0)).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"char(36)", "binary(16)"})
  void accountsAreOpenedWithKeysAndCurrenciesAndFunctionsAreGivenTheKeys(String type)
      throws IOException {
    String setup =
        """
        CREATE TABLE account (uid %s PRIMARY KEY, money varchar(9) NOT NULL, balance bigint);
        DELIMITER //
        CREATE FUNCTION transfer(k text, payer char(36), payee char(36), amount bigint) RETURNS boolean
        RETURN EXISTS (SELECT 1 FROM account WHERE ledgerwatch_number = 1 AND money = 'it''s'
          AND hex(uid) IN (hex(payee), upper(replace(payee, '-', ''))))""";
    StoreSettings plan =
        withConfinedSetup(setup.formatted(type))
            .withOptions(
                Map.of(
                    "account_key",
                    "uid",
                    "account_currency",
                    "money",
                    "currency_codes",
                    "EUR, it's"));
    adapter.claim(plan, NEEDS);
    try (Store ledger = adapter.open(plan)) {
      ledger.fill(new KeyRange(0, 2), "5".getBytes(UTF_8)).join();

      assertThat(pay(ledger, 1)).isEqualTo(Commits.Status.COMMITTED);
      assertThat(relabelled(ledger)).isEqualTo("no row");

      change("UPDATE our_run.account SET money = 'EUR' WHERE ledgerwatch_number = 1");
      assertThat(relabelled(ledger)).isEqualTo("(1, EUR)");

      change("UPDATE our_run.account SET ledgerwatch_number = 2 WHERE ledgerwatch_number = 0");
      assertThat(relabelled(ledger)).isEqualTo("(1, EUR), (2, EUR)");
    }
    adapter.remove(plan);
    assertNothingIsLeft();
  }

  private static String relabelled(Store ledger) {
    return ledger
        .statements()
        .get(0)
        .query()
        .ask(true, new CompletableFuture<>())
        .join()
        .answers()
        .get(1)
        .rows();
  }

  /** Its function stops early at two currencies, so only a payment within one shows the rest. */
  @Test
  void aLedgerThatTheAddedColumnBreaksIsRefusedWithTheCause() throws IOException {
    String setup =
        """
        CREATE TABLE account (uid char(36) PRIMARY KEY, money char(1), balance bigint);
        CREATE TABLE past LIKE account;
        DELIMITER //
        CREATE FUNCTION transfer(k text, payer char(36), payee char(36), amount bigint) RETURNS boolean
        BEGIN
          IF (SELECT count(DISTINCT money) FROM account WHERE uid IN (payer, payee)) > 1 THEN RETURN false; END IF;
          INSERT INTO past SELECT * FROM account WHERE uid = payer;
          RETURN true;
        END""";
    StoreSettings plain = withConfinedSetup(setup);
    StoreSettings plan =
        new StoreSettings(
                plain.endpoints(), plain.prefix(), true, plain.options(), Map.of(), Style.CUSTOM)
            .withOptions(
                Map.of(
                    "account_key", "uid", "account_currency", "money", "currency_codes", "A, B"));
    StoreAdapter.Needs twoCurrencies =
        new StoreAdapter.Needs(4, 1, LIMIT, LIMIT, 1, 1, false, 2, 2, false, false);

    assertThatThrownBy(() -> adapter.claim(plan, twoCurrencies))
        .hasMessageContainingAll("Column count doesn't match", "store.options.account_id");
    assertNothingIsLeft();
  }

  @Test
  void aSetupsTablesHaveOneDigestOnAllMembersUntilAValueDiffers() throws IOException {
    String setup =
        """
        CREATE TABLE entry (id int PRIMARY KEY, raw blob, flags bit(3), place point, doc json, at timestamp NULL)//
        INSERT INTO entry VALUES (1, x'fe', 5, point(1, 2), '{"a": 1}', now())""";
    StoreSettings plan = withConfinedSetup(ACCOUNTS + setup);
    adapter.claim(plan, NEEDS);
    try (Store ledger = adapter.open(plan)) {
      newest(1);
      TableDigests first = digests(ledger, 0);
      assertThat(first.tables()).containsOnlyKeys("account", "entry");
      assertThat(digests(ledger, 1)).isEqualTo(first);

      change("UPDATE our_run.entry SET raw = x'ff'");

      assertThat(digests(ledger, 0).tables().get("entry"))
          .startsWith("1 rows")
          .isNotEqualTo(first.tables().get("entry"));
    }
    adapter.remove(plan);
  }

  @Test
  void aDigestHasEveryDigitOfAFloat() throws IOException {
    String setup =
        "CREATE TABLE rate (n int PRIMARY KEY, f float)//\nINSERT INTO rate VALUES (1, 1234567)";
    StoreSettings plan = withConfinedSetup(ACCOUNTS + setup);
    adapter.claim(plan, NEEDS);
    try (Store ledger = adapter.open(plan)) {
      String before = digests(ledger, 0).tables().get("rate");

      change("UPDATE our_run.rate SET f = 1234568");

      assertThat(digests(ledger, 0).tables().get("rate")).startsWith("1 rows").isNotEqualTo(before);
    }
    adapter.remove(plan);
  }

  private static TableDigests digests(Store store, int member) {
    try (Snapshots.Snapshot snapshot =
        store.snapshots().orElseThrow().open(store.copies().get(member)).join()) {
      return snapshot.digestTables().join();
    }
  }

  @Test
  void aReplicaThatKeepsItsOwnLoginsTakesEverySetup() throws IOException {
    StoreSettings plan = withConfinedSetup(ACCOUNTS + "CREATE VIEW report AS SELECT 1");
    String applier = product.either(" REPLICA", " REPLICA SQL_THREAD");
    String filter =
        product.either("SET GLOBAL", "CHANGE REPLICATION FILTER")
            + " replicate_wild_ignore_table = ";
    sql(
        2,
        "STOP" + applier,
        filter + product.either("'mysql.%'", "('mysql.%')"),
        "START" + applier);
    try {
      cluster.awaitWell();
      adapter.remove(finished(plan));
      adapter.remove(finished(withSetup("admin", ACCOUNTS)));
    } finally {
      sql(2, "STOP" + applier, filter + product.either("''", "()"), "START" + applier);
    }
  }

  @Test
  void noReplicaHasToApplyTheLoginOfASetupOfPlainTables() throws IOException {
    assertThat(loginsInTheBinlogOf(ACCOUNTS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TRIGGER t AFTER UPDATE ON account FOR EACH ROW DO 0",
        "CREATE VIEW report AS SELECT 1"
      })
  void aSetupWhoseLoginWouldReplicateIsRefusedWithTheGrantsOfOneThatWorks(String withDefiner)
      throws IOException {
    StoreSettings plan = withSetup("admin", ACCOUNTS + withDefiner);
    long before = newest(0);

    Throwable refusal = catchThrowable(() -> adapter.claim(plan, NEEDS));

    assertThat(newest(0)).as("the source's last commit").isEqualTo(before);
    assertThat(refusal).hasMessageContainingAll("line 3", "GRANT ALL ON `our_run`.*");
    change(
        String.valueOf(refusal.getMessage())
            .replaceFirst(".*run with that: ", "")
            .replace("...", cluster.admin(0).login().password())
            .replace("ledgerwatch", "made_by_hand")
            .split(";", -1));
    try {
      adapter.remove(finished(withSetup("made_by_hand", ACCOUNTS + withDefiner)));
    } finally {
      change("DROP USER made_by_hand");
    }
    assertNothingIsLeft();
  }

  /** The statements on logins that an administrator's run and clean send to the replicas. */
  private List<String> loginsInTheBinlogOf(String setup) throws IOException {
    MariaServer source = cluster.admin(0);
    String status = product.either("SHOW MASTER STATUS", "SHOW BINARY LOG STATUS");
    Sql.RowReader<String> since =
        row -> "SHOW BINLOG EVENTS IN '%s' FROM %s".formatted(row.getString(1), row.getString(2));
    String events = source.once(LIMIT, on -> Sql.list(on, since, status)).get(0);
    adapter.remove(finished(withSetup("admin", setup)));
    assertNothingIsLeft();
    return source.once(LIMIT, on -> Sql.list(on, row -> row.getString("Info"), events)).stream()
        .filter(event -> event.matches("(?s).*\\b(USER|GRANT) .*"))
        .toList();
  }

  @Test
  void aSetupMayMakeATemporaryTableInsideATransaction() throws IOException {
    String more =
        """
        CREATE TABLE draft (id int PRIMARY KEY)// RENAME TABLE draft TO rates//
        START TRANSACTION// INSERT INTO rates VALUES (1)//
        CREATE TEMPORARY TABLE scratch (id int PRIMARY KEY)// COMMIT""";
    StoreSettings plan = finished(withSetup("admin", ACCOUNTS + more));

    assertThat(ask("SELECT id FROM our_run.rates")).containsExactly("1");
    adapter.remove(plan);
    assertNothingIsLeft();
  }

  @Test
  void allThatASetupMadeGoesAndWhatLaterTookItsNamesStays() throws IOException {
    change("GRANT ALL ON our_run.* TO " + TESTER);
    String more =
        """
        CREATE TABLE a (id int PRIMARY KEY) COMMENT 'it''s first'//
        CREATE TABLE b (id int PRIMARY KEY, FOREIGN KEY (id) REFERENCES a (id))//
        ALTER TABLE a ADD FOREIGN KEY (id) REFERENCES b (id)//
        CREATE TRIGGER t AFTER UPDATE ON a FOR EACH ROW DO 0//
        CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DO 0//
        CREATE TABLE notes (id int PRIMARY KEY)//
        CREATE VIEW of_notes AS SELECT * FROM notes//
        CREATE VIEW report AS SELECT 1 AS n//
        CREATE FUNCTION rate() RETURNS int RETURN 1""";
    StoreSettings plan = withSetup("tester", ACCOUNTS + more);
    adapter.claim(plan, NEEDS);
    change(
        "USE our_run",
        "DROP TABLE notes",
        "CREATE TABLE notes (n int PRIMARY KEY)",
        "CREATE OR REPLACE VIEW report AS SELECT 2 AS n",
        "DROP FUNCTION rate",
        "CREATE FUNCTION rate() RETURNS int RETURN 3");

    adapter.remove(plan);

    assertThat(ask("SHOW TABLES FROM our_run")).containsExactly("notes", "report");
    assertThat(ask("SELECT our_run.rate()")).containsExactly("3");
  }

  @Test
  void aSetupThatIsStillRunningHasListedWhatItMade() throws IOException {
    StoreSettings plan = withSetup("admin", ACCOUNTS + "SELECT sleep(50)");
    CompletableFuture<?> claim = CompletableFuture.runAsync(() -> adapter.claim(plan, NEEDS));
    String sleeper =
        "SELECT id FROM information_schema.processlist WHERE info = 'SELECT sleep(50)'";
    TendedCluster.await("the setup", () -> !ask(sleeper).isEmpty());
    List<String> listed = ask("SELECT name FROM our_run.made_by_setup");
    change("KILL " + ask(sleeper).get(0));

    assertThatThrownBy(claim::join).hasMessageContaining("cannot use");
    assertThat(listed).contains("account");
    assertNothingIsLeft();
  }

  @Test
  void aLoginThatNoListNamesAnyMoreIsReportedAndRemoved() throws IOException {
    StoreSettings plan = as("admin");
    // Release 0.5.0 made this login through the binlog, as the definer of a setup's routines.
    long hash = UUID.nameUUIDFromBytes("our_run".getBytes(UTF_8)).getMostSignificantBits();
    String login = "ledgerwatch_%016x@'127.0.0.1'".formatted(hash);
    change("CREATE USER " + login + " ACCOUNT LOCK", "GRANT ALL ON our_run.* TO " + login);
    newest(1);
    newest(2);

    assertThat(adapter.remains(plan)).anyMatch(line -> line.contains("login 'ledgerwatch_"));
    adapter.remove(plan);
    assertThat(adapter.remains(plan)).noneMatch(line -> line.contains("login"));
    assertNothingIsLeft();
  }

  @Test
  void aListWithNoStampsIsStillRemoved() throws IOException {
    StoreSettings plan = as("admin");
    adapter.claim(plan, NEEDS);
    change(
        "USE our_run",
        "CREATE VIEW report AS SELECT * FROM account",
        "CREATE TABLE made_by_setup (id bigint PRIMARY KEY, kind text, name text) COMMENT 'made by Ledgerwatch as our_run.made_by_setup'",
        "INSERT INTO made_by_setup VALUES (0, 'TABLE', 'account'), (1, 'VIEW', 'report'), (2, 'TABLE', 'notes')",
        "INSERT INTO account VALUES (-1, 0)",
        "DO sleep(1.1)",
        "CREATE TABLE notes (id int PRIMARY KEY)");

    adapter.remove(plan);

    assertThat(ask("SHOW TABLES FROM our_run")).containsExactly("notes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW shop.theirs AS SELECT * FROM our_run.account",
        "CREATE TRIGGER our_run.theirs AFTER DELETE ON our_run.account FOR EACH ROW DO 0"
      })
  void aSetupsTableStaysWhileAnothersObjectNeedsIt(String theirs) throws IOException {
    StoreSettings plan = finished(withSetup("admin", ACCOUNTS));
    change(theirs);

    assertThatThrownBy(() -> adapter.claim(plan, NEEDS))
        .hasMessageContaining("theirs refers to it");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForeignKeyThatTheLoginCannotSeeRefusesRunsOnlyWhileItIsThere(boolean hasSetup)
      throws IOException {
    change("GRANT ALL ON our_run.* TO " + TESTER);
    StoreSettings plan = finished(hasSetup ? withSetup("tester", ACCOUNTS) : as("tester"));
    change(
        "ALTER TABLE shop.outbox ADD payer bigint, ADD FOREIGN KEY (payer) REFERENCES our_run.account (id)");

    assertThatThrownBy(() -> adapter.claim(plan, NEEDS)).hasMessageContaining("refers to");
    change("DROP TABLE shop.outbox");
    assertThat(adapter.claim(plan, NEEDS)).isEmpty();
  }

  @Test
  void aLoginWithNoRightToTriggersRunsAgainAndDropsNone() throws IOException {
    change("GRANT SELECT, INSERT, UPDATE, CREATE, DROP, EXECUTE, EVENT ON our_run.* TO " + TESTER);
    StoreSettings plan = finished(as("tester"));
    adapter.claim(plan, NEEDS.withAccounts(100));
    adapter.release(plan);
    change("INSERT INTO our_run.account VALUES (99, 1)");
    finished(plan);
    assertThat(ask("SELECT id FROM our_run.account")).isEmpty();

    change(
        "CREATE TRIGGER our_run.theirs AFTER UPDATE ON our_run.account FOR EACH ROW INSERT INTO shop.outbox VALUES (NEW.id)");
    assertThatThrownBy(() -> adapter.claim(plan, NEEDS))
        .hasMessageContaining("a trigger in the table account");
    change("SET GLOBAL log_bin_trust_function_creators = DEFAULT");
    try {
      adapter.remove(plan);
    } finally {
      change("SET GLOBAL log_bin_trust_function_creators = ON");
    }

    assertThat(ask("SHOW TRIGGERS FROM our_run")).containsExactly("theirs");
    assertThat(adapter.remains(plan).get(0)).contains("account stays", "a trigger");
  }

  @Test
  void aWriteEndpointThatIsAReplicaIsRefusedAndTakesNoCommitOfASuperusers() throws IOException {
    StoreSettings plan =
        as("admin").withOptions(Map.of(Options.WRITE_ENDPOINT, settings.endpoints().get(1)));
    assertThatThrownBy(() -> adapter.claim(plan, NEEDS))
        .hasMessageContaining("write_endpoint does not lead");

    // A pooler may turn to a replica once the run has begun.
    try (Store pooled =
        adapter.open(
            new StoreSettings(plan.endpoints(), settings.prefix(), true, plan.options()))) {
      Transactions edit = write(pooled, ACCOUNT);
      edit.end();
      assertThat(pooled.commit(edit).join().status(0)).isEqualTo(Commits.Status.REFUSED);
    }
  }

  @Test
  void aSetupThatDropsTheRunsDatabaseLeavesNoLogin() throws IOException {
    StoreSettings plan = withSetup("admin", "DROP /* old */ DATABASE our_run;");

    assertThatThrownBy(() -> adapter.claim(plan, NEEDS)).hasMessageContaining("line 1");
    assertNothingIsLeft();
  }

  @Test
  void aDumpThatMakesTheRunsDatabaseAfreshRunsAsItIs() throws IOException {
    String head =
        """
        /*M!999999\\- enable the sandbox mode */
        /*!40000 DROP DATABASE IF EXISTS our_run*/;
        CREATE DATABASE /*!32312 IF NOT EXISTS*/ our_run;
        """;

    StoreSettings plan = withSetup("admin", head + ACCOUNTS);

    assertThat(adapter.claim(plan, NEEDS)).isEmpty();
    assertThat(ask("SHOW TABLES FROM our_run")).contains("account", "in_use");
  }

  @Test
  void aCheckMeansWhatItDoesToAnyOtherClient() throws IOException {
    String lastId =
        """
        CREATE FUNCTION last_id() RETURNS bigint READS SQL DATA
        BEGIN
          DECLARE seen bigint;
          DECLARE ids CURSOR FOR SELECT id FROM account ORDER BY id;
          DECLARE EXIT HANDLER FOR NOT FOUND RETURN seen;
          OPEN ids;
          LOOP FETCH ids INTO seen; END LOOP;
        END""";
    StoreSettings plan = finished(withConfinedSetup(ACCOUNTS + lastId));
    String mode = ask("SELECT @@global.sql_mode").get(0);
    change("SET GLOBAL sql_mode = 'ANSI_QUOTES,PIPES_AS_CONCAT'");
    try (Store ledger = adapter.open(plan)) {
      ledger.fill(new KeyRange(0, 50), "2".getBytes(UTF_8)).join();

      assertThat(
              check(plan, ledger, "SELECT last_id(), sum(\"balance\"), 1 || 2 FROM account").rows())
          .containsExactly(List.of("49", "100", "12"));
      assertThat(check(plan, ledger, "SELECT id FROM account LIMIT 2; -- some").rows()).hasSize(2);
      String endless =
          "SELECT 1 FROM account a, account b, account c, account d, account e, account f; # all";
      assertThat(check(plan, ledger, endless).more()).isTrue();
      for (String other : List.of("OPTIMIZE TABLE shop.outbox", "CHECK TABLE account")) {
        assertThatThrownBy(() -> check(plan, ledger, other), other)
            .hasMessageFindingMatch("it is no query|READ ONLY|not supported");
      }
    } finally {
      change("SET GLOBAL sql_mode = '" + mode + "'");
    }
  }

  @Test
  void aCheckDoesNotCountIfItsTableIsSwappedWhileItWaits() throws IOException, SQLException {
    StoreSettings plan =
        finished(withConfinedSetup(ACCOUNTS + "CREATE TABLE entry (id int PRIMARY KEY)"));
    String database = Database.of(product, plan).name();
    String lacksIt = "SELECT 1 FROM dual WHERE NOT EXISTS (SELECT 1 FROM entry)";
    String aSecondOld =
        "SELECT 1 FROM information_schema.tables WHERE table_schema = '%s' AND table_name = 'entry' AND create_time < now() - INTERVAL 1 SECOND";
    String waiting =
        "SELECT 1 FROM information_schema.processlist WHERE state LIKE '%metadata lock'";
    String swap = "RENAME TABLE entry TO former, next TO entry, former TO next";
    try (Store ledger = adapter.open(plan);
        Connection reader = cluster.admin(0).connections(LIMIT).take();
        Connection tool = cluster.admin(0).connections(LIMIT).take()) {
      Sql.execute(tool, "USE " + database);
      Sql.execute(tool, "INSERT INTO entry VALUES (1)");
      TendedCluster.await("an older table", () -> !ask(aSecondOld.formatted(database)).isEmpty());
      Sql.execute(tool, "CREATE TABLE next LIKE entry");
      Sql.execute(reader, "BEGIN");
      Sql.execute(reader, "SELECT * FROM " + database + ".entry");
      try (Snapshots.Snapshot snapshot = ledger.snapshots().orElseThrow().open("primary").join()) {
        Sql.execute(tool, "INSERT INTO next SELECT * FROM entry");
        FutureTask<Object> swapped = new FutureTask<>(() -> Sql.update(tool, swap));
        new Thread(swapped).start();
        TendedCluster.await("the swap", () -> ask(waiting).size() == 1);
        var answer = snapshot.check(new CheckQuery("check", lacksIt, LIMIT));
        TendedCluster.await("the check", () -> ask(waiting).size() == 2);
        Sql.execute(reader, "ROLLBACK");

        assertThat(swapped).succeedsWithin(LIMIT);
        assertThatThrownBy(answer::join).hasMessageContaining("replaced after the snapshot");
      }
      assertThat(check(plan, ledger, lacksIt).rows()).isEmpty();
      Sql.execute(tool, "DROP TABLE next");
    }
    adapter.remove(plan);
  }

  @Test
  void anErrorThatReportsCorruptionIsTheChecksRow() throws IOException {
    String fails =
        """
        CREATE FUNCTION fails() RETURNS int BEGIN
          SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1712, MESSAGE_TEXT = 'Index by_id is corrupted';
          RETURN 1;
        END""";
    StoreSettings plan = finished(withConfinedSetup(ACCOUNTS + fails));
    try (Store ledger = adapter.open(plan)) {
      assertThat(check(plan, ledger, "SELECT fails()").rows().get(0))
          .singleElement()
          .asString()
          .contains("Index by_id is corrupted");
    }
    adapter.remove(plan);
  }

  @Test
  void aRepeatAtRepeatableReadSeesItsOriginalOnceThatHasCommitted() {
    Payment repeat =
        new Payment("k", 0, 1, 1, 0, 0, new Payment.Original(Keys.of(Keys.RECEIPTS, 1), "7"));
    Statements statements = new Statements(Database.of(product, settings), Style.CUSTOM);
    String hasCommitted = statements.pay(repeat).toList().get(1).sql();
    change("INSERT INTO ledgerwatch.receipt VALUES (1, '6')");

    List<Optional<String>> answers =
        cluster
            .admin(0)
            .once(
                LIMIT,
                second ->
                    cluster
                        .admin(0)
                        .once(
                            LIMIT,
                            first -> {
                              Sql.execute(
                                  second, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
                              Sql.execute(second, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
                              Sql.execute(first, "START TRANSACTION");
                              Sql.execute(
                                  first, "UPDATE ledgerwatch.receipt SET body = '7' WHERE id = 1");
                              Optional<String> early = Sql.text(second, hasCommitted);
                              Sql.execute(first, "COMMIT");
                              return List.of(early, Sql.text(second, hasCommitted));
                            }));

    assertThat(answers).containsExactly(Optional.of("0"), Optional.of("1"));
  }

  @Test
  void aSetupLeavesItsLoginsPasswordAlone() throws IOException {
    change("GRANT ALL ON `our\\_run`.* TO " + TESTER);
    String stored = "SELECT hex(authentication_string) FROM mysql.user WHERE user = 'tester'";
    List<String> before = ask(stored);
    StoreSettings plan =
        withSetup(
            "tester",
            ACCOUNTS + "SET PASSWORD = " + product.either("PASSWORD('another')", "'another'"));

    Throwable refusal = catchThrowable(() -> adapter.claim(plan, NEEDS));

    assertThat(ask(stored)).as("the login's password").isEqualTo(before);
    assertThat(refusal).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aPasswordThatAPreparedStatementChangesIsPutBack() throws IOException {
    change("GRANT ALL ON our_run.* TO " + TESTER);
    String set = "SET /* anew */ PASSWORD = " + product.either("PASSWORD('another')", "'another'");
    StoreSettings plan =
        withSetup("tester", ACCOUNTS + "PREPARE s FROM \"" + set + "\"// EXECUTE s");

    assertThatThrownBy(() -> adapter.claim(plan, NEEDS)).hasMessageContaining("has been put back");
    assertThat(adapter.members(as("tester"))).hasSize(3);
    assertThat(ask("SHOW DATABASES")).doesNotContain("our_run");
  }

  @Test
  void whatASetupWasMakingWhenItsRunWasKilledGoes() throws IOException {
    String stalls =
        """
        CREATE PROCEDURE more() BEGIN CREATE TABLE half (id int PRIMARY KEY); DO sleep(50); END//
        CALL more()""";
    StoreSettings plan = withSetup("admin", ACCOUNTS + stalls);
    Database database = Database.of(product, plan);
    finished(as("admin"));
    change("USE our_run", "DROP TABLE account, receipt, marker");
    try (Connections sessions = cluster.admin(0).connections(LIMIT)) {
      Connection script = sessions.take();
      Connection keeper = sessions.take();
      FutureTask<?> setup =
          new FutureTask<>(
              () -> {
                new MariaSchema(database).expectSetup(keeper);
                MariaSetup.of(database).orElseThrow().run(script, keeper);
                return true;
              });
      new Thread(setup).start();
      String sleeper = "SELECT id FROM information_schema.processlist WHERE info = 'DO sleep(50)'";
      TendedCluster.await("the setup", () -> !ask(sleeper).isEmpty());
      Connections.discard(keeper);
      change("KILL " + ask(sleeper).get(0), "CREATE TABLE our_run.theirs (id int PRIMARY KEY)");
      assertThatThrownBy(setup::get).hasCauseInstanceOf(SQLException.class);
    }

    adapter.remove(plan);

    assertThat(ask("SHOW TABLES FROM our_run")).containsExactly("theirs");
  }

  @Test
  void aSuperusersCommitThatMeetsASwitchoverIsRolledBack() throws Exception {
    String transfer =
        """
        CREATE FUNCTION transfer(k text, payer bigint, payee bigint, amount bigint) RETURNS boolean
          RETURN get_lock('turn', 50) AND release_lock('turn')""";
    finished(withConfinedSetup(ACCOUNTS + transfer));
    StoreSettings plan = withSetup("admin", ACCOUNTS + transfer);
    String waiting = "SELECT 1 FROM information_schema.processlist WHERE state RLIKE '%s'";
    try (Store ledger = adapter.open(plan);
        Connections sessions = cluster.admin(0).connections(LIMIT);
        Connection manager = sessions.take()) {
      Sql.execute(manager, "DO get_lock('turn', 50)");
      CompletableFuture<Commits.Status> paid = CompletableFuture.supplyAsync(() -> pay(ledger, 5));
      TendedCluster.await("the transfer", () -> !ask(waiting.formatted("User lock")).isEmpty());
      // Setting read_only takes the same lock, for an instant.
      Sql.execute(manager, "FLUSH TABLES WITH READ LOCK");
      Sql.execute(manager, "DO release_lock('turn')");
      TendedCluster.await(
          "its commit", () -> !ask(waiting.formatted("(commit|read|backup) lock")).isEmpty());
      Commits.Status outcome =
          cluster.untended(
              () -> {
                Sql.execute(manager, "SET GLOBAL read_only = ON");
                Sql.execute(manager, "UNLOCK TABLES");
                return paid.join();
              });

      assertThat(outcome).isEqualTo(Commits.Status.REFUSED);
      assertThat(ask("SELECT id FROM our_run.receipt")).isEmpty();
    } finally {
      change("SET GLOBAL read_only = OFF");
      adapter.remove(plan);
    }
  }

  private CheckRows check(StoreSettings plan, Store ledger, String text) {
    CheckQuery query = new CheckQuery("check", text, LIMIT);
    adapter.prepareCheck(plan, query);
    try (Snapshots.Snapshot snapshot = ledger.snapshots().orElseThrow().open("primary").join()) {
      return snapshot.check(query).join();
    }
  }

  private static Commits.Status pay(Store ledger, long amount) {
    Transactions batch = write(ledger, Keys.of(Keys.RECEIPTS, amount));
    batch.end(new Payment("k" + amount, 0, 1, amount, 0, 0, null));
    return ledger.commit(batch).join().status(0);
  }

  private static Transactions write(Store store, long key) {
    Transactions batch = new Transactions(1);
    batch.write(key, store.readLatest(new long[] {key}).join(), 0, "7".getBytes(UTF_8), 1);
    return batch;
  }

  private StoreSettings finished(StoreSettings plan) {
    adapter.claim(plan, NEEDS);
    adapter.release(plan);
    return plan;
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADD a bigint FIRST, ADD b text, ADD c bigint", "DROP branch"})
  void aSetupsRowsAreReadAsTheyWereLogged(String later) throws IOException {
    assertAnEditIsRead("(branch int, id bigint PRIMARY KEY, balance bigint)", later);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MODIFY balance bigint AFTER held",
        "DROP held",
        "DROP held, ADD fee bigint AFTER id"
      })
  void columnsOfOneTypeAreToldApartByTheirFirstOrder(String later) throws IOException {
    assertAnEditIsRead(TWO_OF_A_TYPE, later);
  }

  @Test
  void soAreThoseThatChangePlacesAndBack() throws IOException {
    assertAnEditIsRead(
        TWO_OF_A_TYPE, "MODIFY balance bigint AFTER held", "MODIFY balance bigint AFTER id");
  }

  @Test
  void namesInTheBinlogTellColumnsOfOneTypeApart() throws IOException {
    sql(0, "SET GLOBAL binlog_row_metadata = FULL");
    try {
      assertAnEditIsRead(TWO_OF_A_TYPE, "MODIFY balance bigint AFTER held");
    } finally {
      sql(0, "SET GLOBAL binlog_row_metadata = DEFAULT");
    }
  }

  @Test
  void aMoveAndASwapNeedNoBinlogOfTheRunsStart() throws IOException {
    assertEditsAreRead(
        "(id bigint PRIMARY KEY, balance bigint NOT NULL, note text)",
        () -> purge(0),
        "ALTER TABLE our_run.account MODIFY note text FIRST",
        "CREATE TABLE our_run.next LIKE our_run.account",
        "ALTER TABLE our_run.next ADD fee int AFTER id",
        "INSERT INTO our_run.next (id, balance) SELECT id, balance + 1 FROM our_run.account",
        "RENAME TABLE our_run.account TO our_run.gone, our_run.next TO our_run.account",
        "DROP TABLE our_run.gone");
  }

  @Test
  void aSavedBinlogIsReadThoughItsTypesDoNotTellTheBalance() throws IOException {
    Path saved = Files.createDirectory(dir.resolve("saved"));
    StoreSettings plan =
        withSetup("admin", "CREATE TABLE account (id bigint PRIMARY KEY, balance bigint NOT NULL);")
            .withOptions(Map.of(LogFolder.OPTION, saved.toString()));
    withOneAccount(
        plan,
        () -> {
          long before = newest(0);
          sql(0, "INSERT INTO our_run.marker VALUES (0, 'beat')", OUR_EDIT);
          newest(1);
          newest(2);
          List<String> files = ask("SHOW BINARY LOGS");
          String file = files.get(files.size() - 1);
          Files.copy(
              Path.of(ask("SELECT @@log_bin_basename").get(0)).resolveSibling(file),
              saved.resolve(file));

          List<String> found = new CopyOnWriteArrayList<>();
          store
              .abandonedLogs()
              .orElseThrow()
              .changes(
                  KeyRange.single(3),
                  before,
                  page ->
                      IntStream.range(0, page.size())
                          .forEach(i -> found.add(new String(page.after().get(i), UTF_8))))
              .join();

          assertThat(found)
              .as("the edit, from three members and the saved file")
              .containsExactly("101", "101", "101", "101");
        });
  }

  /**
   * Changes a balance around each alteration of a setup's table, and only then reads the binlog.
   */
  void assertAnEditIsRead(String table, String... alterations) throws IOException {
    assertEditsAreRead(
        table,
        () -> {},
        Stream.of(alterations)
            .map(one -> "ALTER TABLE our_run.account " + one)
            .toArray(String[]::new));
  }

  /** The same, around any statements, and after a first step. */
  private void assertEditsAreRead(String table, Runnable first, String... statements)
      throws IOException {
    withOneAccount(
        withSetup("admin", "CREATE TABLE account " + table + ";"),
        () -> {
          newest(1);
          newest(2);
          first.run();
          long before = newest(0);
          List<String> edits = new ArrayList<>(List.of(sql(0, OUR_EDIT) + " 100 101"));
          for (String statement : statements) {
            String gtid =
                sql(
                    0,
                    product.either("SET system_versioning_alter_history = KEEP", "DO 0"),
                    statement,
                    OUR_EDIT);
            edits.add(gtid + " " + (100 + edits.size()) + " " + (101 + edits.size()));
          }

          assertThat(history(0, before)).containsExactlyElementsOf(edits);
        });
  }

  private interface Step {
    void run() throws IOException;
  }

  private void withOneAccount(StoreSettings plan, Step step) throws IOException {
    adapter.claim(plan, NEEDS);
    store.close();
    store = adapter.open(plan);
    try {
      sql(0, "INSERT INTO our_run.account (id, balance) VALUES (3, 100)");
      step.run();
    } finally {
      adapter.remove(plan);
    }
  }

  /** As a login that may change only the run's database. */
  private StoreSettings withConfinedSetup(String setup) throws IOException {
    change("GRANT ALL ON our_run.* TO " + TESTER);
    return withSetup("tester", setup);
  }

  private StoreSettings withSetup(String user, String setup) throws IOException {
    Path file = Files.writeString(dir.resolve("bank.sql"), setup);
    return as(user).withOptions(Map.of("setup", file.toString()));
  }

  /** Once every member knows the login's privileges. */
  private StoreSettings as(String user) throws IOException {
    newest(1);
    newest(2);
    StoreSettings plan = asAdmin("our_run", dir);
    return plan.withOptions(
        Map.of("user_file", Files.writeString(dir.resolve(user), user).toString()));
  }

  private static void assertNothingIsLeft() {
    assertThat(ask("SHOW DATABASES")).doesNotContain("our_run");
    assertThat(ask("SELECT user FROM mysql.db WHERE db LIKE 'our%' AND user <> 'tester'"))
        .isEmpty();
  }

  private static List<String> ask(String query) {
    return cluster.admin(0).once(LIMIT, on -> Sql.list(on, row -> row.getString(1), query));
  }

  private void change(String... statements) {
    sql(0, statements);
  }
}
