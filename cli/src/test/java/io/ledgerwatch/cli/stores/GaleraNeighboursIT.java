package io.ledgerwatch.cli.stores;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.audit.copy.BlindSpots;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.testing.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The adapter, beside a Galera cluster's administrators and other tenants. No run is started. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GaleraNeighboursIT {
  private static final StoreAdapter.Needs NEEDS =
      new StoreAdapter.Needs(10, 10, Duration.ofMinutes(1), Duration.ofMinutes(1), 1, 1);
  private static final KeyRange ACCOUNTS = KeyRange.table(Keys.ACCOUNTS);
  private static final String EDIT = "UPDATE account SET balance = balance + %d WHERE id = 3;";

  @TempDir static Path dir;
  private static SharedGalera cluster;
  private static StoreAdapter adapter;
  private static StoreSettings settings;

  private Store store;
  private long start;

  @BeforeAll
  static void start() throws Exception {
    Program.assumeInstalled("mariadb-install-db", "wsrep_sst_rsync");
    cluster = new SharedGalera(dir);
    cluster.start();
    cluster.stop(SharedGalera.REPLICA);
    adapter =
        new AdapterLoader(List.of(Program.ROOT.resolve("cli/target/lib/adapters/mariadb.jar")))
            .adapter("mariadb");
    settings =
        new StoreSettings(
            cluster.endpoints(),
            "ledgerwatch",
            false,
            Map.of(
                "user_file", Files.writeString(dir.resolve("user"), Visitor.USER).toString(),
                "password_file",
                    Files.writeString(dir.resolve("password"), cluster.password).toString()));
  }

  @AfterAll
  static void stop() throws Exception {
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void claim() throws Exception {
    adapter.claim(settings, NEEDS);
    store = adapter.open(settings);
    patiently(() -> store.fill(new KeyRange(0, 10), "100".getBytes(UTF_8)).join());
    start = beat();
  }

  @AfterEach
  void dropAll() throws Exception {
    store.close();
    cluster.sql(0, "SET wsrep_OSU_method = TOI; DROP DATABASE IF EXISTS ledgerwatch");
  }

  @Test
  void aCheckIsOneQueryAsPeopleWriteItWhichWritesNothing() throws Exception {
    assertThat(
            check("-- why? it's so;\r\nselect id, null, '?' from account where id = 7; # done")
                .rows())
        .containsExactly(Arrays.asList("7", null, "?"));
    assertThat(check("select a.id from account a, account b").more()).isTrue();
    assertThat(check("select count(*) from (select a.id from account a, account b) c;").rows())
        .containsExactly(List.of("100"));
    for (String text :
        List.of(
            "select * from postings",
            "select 1; commit; delete from account",
            "delete from account",
            "insert into account values (10, 1) returning id",
            "select ?")) {
      assertThatThrownBy(() -> check(text), text).isInstanceOf(IllegalArgumentException.class);
    }
    assertThatThrownBy(() -> check("select id from account for update"))
        .hasMessageContaining("READ ONLY");
    assertThatThrownBy(() -> check("select id from account where sleep(100) = 2"))
        .hasMessageContaining("max_statement_time");
    assertThat(sql("SELECT count(*) FROM account")).isEqualTo("10");
  }

  private CheckRows check(String text) {
    CheckQuery query = new CheckQuery("c", text, Duration.ofSeconds(3));
    adapter.prepareCheck(settings, query);
    try (Snapshots.Snapshot snapshot = store.snapshots().orElseThrow().open("primary").join()) {
      return snapshot.check(query).join();
    }
  }

  @Test
  void aSuperusersSetupIsRefusedSinceALoginForItWouldReachEveryNode() throws Exception {
    sql(
        "GRANT ALL ON *.* TO boss@'127.0.0.1' IDENTIFIED BY '%s' WITH GRANT OPTION"
            .formatted(cluster.password));
    String setup = "CREATE TABLE account (id bigint PRIMARY KEY, balance bigint);";
    StoreSettings plan =
        settings.withOptions(
            Map.of(
                "user_file", Files.writeString(dir.resolve("boss"), "boss").toString(),
                "setup", Files.writeString(dir.resolve("bank.sql"), setup).toString()));
    adapter.release(settings);

    assertThatThrownBy(() -> adapter.claim(plan, NEEDS))
        .hasMessageContainingAll("Galera would send it", "GRANT ALL ON `ledgerwatch`.*");
    assertThat(cluster.sql(1, "SELECT user FROM mysql.user WHERE user LIKE 'ledgerwatch%'"))
        .isEmpty();
  }

  @Test
  void aCopyOfTheRunsTableIsNotTheRuns() throws Exception {
    sql("CREATE TABLE saved LIKE account; INSERT INTO saved SELECT * FROM account");
    adapter.remove(settings);
    assertThat(sql("SHOW TABLES; SELECT count(*) FROM saved")).isEqualTo("saved\n10");
  }

  @Test
  void aDatabaseStaysUnlessItIsSeenToHaveNoRoutine() throws Exception {
    sql("CREATE PROCEDURE report() SELECT 4711");

    adapter.remove(settings);

    assertThat(sql("SHOW TABLES; CALL report()")).isEqualTo("4711");
    assertThat(adapter.remains(settings).get(0)).contains("EXECUTE and EVENT");
  }

  @Test
  void rowsThatOthersPutIntoAFinishedRunsTablesStay() throws Exception {
    adapter.release(settings);
    sql("INSERT INTO account VALUES (10, 7); INSERT INTO receipt VALUES (1, 'a note')");
    assertThatThrownBy(() -> adapter.claim(settings, NEEDS))
        .hasMessageContaining("the row with the id 10 in the table account");
    adapter.remove(settings);
    assertThat(sql("SHOW TABLES; SELECT body FROM receipt")).isEqualTo("account\nreceipt\na note");
  }

  @ParameterizedTest
  @ValueSource(strings = {"binlog_format = ROW", "binlog_format = STATEMENT"})
  void anEditOutsideTheClusterThatIsUndoneIsNotPassedOver(String format) throws Exception {
    String last =
        sql("SET wsrep_on = OFF, " + format + ";" + EDIT.formatted(5) + "SELECT @@last_gtid");
    sql("SET wsrep_on = OFF;" + EDIT.formatted(-5));
    long end = beat();
    patiently(() -> assertThatThrownBy(() -> history("primary", end)).hasMessageContaining(last));
    patiently(
        () ->
            assertThat(store.mishaps("primary", start).join().local())
                .isEqualTo(new Mishaps.LocalCommit(last, start)));
    patiently(() -> assertThat(history("replica-1", end)).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"binlog_format = STATEMENT", "binlog_row_image = MINIMAL", "sql_log_bin = 0"})
  void anEditIsInItsOwnNodesHistoryHoweverItWasLogged(String setting) throws Exception {
    sql("SET " + setting + ";" + EDIT.formatted(5));
    long end = beat();
    for (String copy : store.copies()) {
      patiently(() -> assertThat(history(copy, end)).containsExactly((start + 1) + ": 3 100>105"));
    }
  }

  @Test
  void aStatementThroughAViewOutsideTheClusterIsNotPassedOver() throws Exception {
    String local =
        sql(
            "CREATE VIEW balances AS SELECT * FROM account; SET wsrep_on = OFF, binlog_format = STATEMENT;"
                + (EDIT.formatted(5) + "SELECT @@last_gtid;" + EDIT.formatted(-5))
                    .replace("account", "balances"));
    long end = beat();
    patiently(() -> assertThatThrownBy(() -> history("primary", end)).hasMessageContaining(local));
  }

  @Test
  void aStatementThroughAViewIsPassedOverOnlyIfAnotherNodeHasItsRows() throws Exception {
    sql(
        "CREATE VIEW balances AS SELECT * FROM account; SET binlog_format = STATEMENT;"
            + EDIT.formatted(5).replace("account", "balances"));
    long end = beat();
    patiently(
        () -> assertThat(history("replica-1", end)).containsExactly((end - 1) + ": 3 100>105"));
    patiently(() -> history("primary", end));

    store.close();
    store = adapter.open(settings.at(settings.endpoints().subList(0, 1)));

    patiently(
        () ->
            assertThatThrownBy(() -> history("primary", end))
                .hasMessageContaining("commit " + (end - 1) + ", which is logged as a statement"));
  }

  @Test
  @KnownIssue(
      value = "with no second node, nothing shows that a statement left the run's tables alone",
      failsWith = "why the history is not given.*logged as a statement")
  void aStatementOnAnotherTableIsPassedOverOnASingleNode() throws Exception {
    sql(
        "CREATE TABLE orders (id int PRIMARY KEY); SET binlog_format = STATEMENT; INSERT INTO orders VALUES (1)");
    long end = beat();
    store.close();
    store = adapter.open(settings.at(settings.endpoints().subList(0, 1)));
    AtomicReference<String> refusal = new AtomicReference<>();
    patiently(
        () -> {
          refusal.set(Objects.toString(catchThrowable(() -> history("primary", end)), ""));
          assertThat(refusal.get()).matches("|.*logged as a statement.*");
        });

    assertThat(refusal.get()).as("why the history is not given").isEmpty();
  }

  @Test
  @KnownIssue(
      value = "no node's binlog is searched for a commit that the cluster may have lost",
      failsWith = "the rows that some node logged")
  void aCommitIsFoundInTheLogsThatNameLostOnes() throws Exception {
    sql(EDIT.formatted(5));
    beat();
    List<Long> keys = new CopyOnWriteArrayList<>();

    store
        .abandonedLogs()
        .orElseThrow()
        .changes(ACCOUNTS, start, page -> Arrays.stream(page.keys().toArray()).forEach(keys::add))
        .join();

    assertThat(keys).as("the rows that some node logged").contains(3L);
  }

  @Test
  void anEditThatIsInNoBinlogAndIsUndoneLeavesNoTraceAsTheReportSays() throws Exception {
    sql("SET wsrep_on = OFF, sql_log_bin = 0;" + EDIT.formatted(5) + EDIT.formatted(-5));
    long end = beat();
    assertThat(end).isEqualTo(start + 1);
    patiently(() -> assertThat(history("primary", end)).isEmpty());
    assertThat(store.mishaps("primary", start).join()).isEqualTo(Mishaps.NONE);
    assertThat(BlindSpots.of(store))
        .singleElement()
        .asString()
        .contains("primary", "A write that was kept out of that log, and undone");
  }

  @Test
  void anotherTenantsRowsAreNotDecoded() throws Exception {
    sql(
        """
        SET GLOBAL mysql56_temporal_format = OFF; SET wsrep_on = OFF;
        CREATE TABLE shop.old (id int PRIMARY KEY, placed datetime(3));
        SET GLOBAL mysql56_temporal_format = ON; INSERT INTO shop.old VALUES (1, now(3))""");
    long end = beat();
    patiently(() -> assertThat(history("primary", end)).isEmpty());
  }

  @Test
  void anAddedColumnChangesNoRow() throws Exception {
    sql(
        "ALTER TABLE account ADD note bigint FIRST; UPDATE account SET note = 1;"
            + EDIT.formatted(5));
    long end = beat();
    patiently(() -> assertThat(history("primary", end)).containsExactly((end - 1) + ": 3 100>105"));
    patiently(() -> store.fill(new KeyRange(10, 11), "100".getBytes(UTF_8)).join());
  }

  @Test
  void norDoesOneThatIsGoneWhenItsRowsAreRead() throws Exception {
    sql(
        "ALTER TABLE account ADD note bigint FIRST;"
            + EDIT.formatted(5)
            + "ALTER TABLE account DROP note");
    long end = beat();
    patiently(() -> assertThat(history("primary", end)).containsExactly((end - 2) + ": 3 100>105"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADD note text COMPRESSED DEFAULT (repeat('x', 500)), ADD more varchar(9) COMPRESSED FIRST",
        "MODIFY balance decimal(20,4), ADD note bigint",
        "MODIFY balance double"
      })
  void norDoesAColumnOfAnotherType(String change) throws Exception {
    sql("ALTER TABLE marker MODIFY body varchar(200) COMPRESSED");
    sql("ALTER TABLE account " + change + ";" + EDIT.formatted(5));
    long end = beat();

    patiently(() -> assertThat(history("primary", end)).containsExactly((end - 1) + ": 3 100>105"));
    LatestRows now = store.readLatest(new long[] {3, Keys.of(Keys.MARKERS, 1)}).join();
    assertThat(text(now.values().get(0))).isEqualTo("105");
    List<String> beats = new ArrayList<>();
    store
        .history()
        .orElseThrow()
        .changes(
            "primary",
            KeyRange.table(Keys.MARKERS),
            end - 1,
            end,
            page -> beats.add(text(page.after().get(0))))
        .join();
    assertThat(beats).containsExactly(text(now.values().get(1)));
  }

  @Test
  void aTableThatIsSwappedUnderASnapshotIsNeverEmpty() throws Exception {
    sql("CREATE TABLE next LIKE account");
    Snapshots.Snapshot snapshot = store.snapshots().orElseThrow().open("primary").join();
    sql("INSERT INTO next SELECT * FROM account; RENAME TABLE account TO old, next TO account");
    assertThat(
            snapshot
                .read(new long[] {3})
                .handle((rows, ended) -> ended != null || !rows.values().isAbsent(0))
                .join())
        .isTrue();
    snapshot.close();
  }

  @Test
  void noDefaultOfASessionStopsTheAdapter() throws Exception {
    String[] defaults = {
      "max_join_size = 1", "tx_read_only = ON", "max_statement_time = 0.000001", "autocommit = OFF"
    };
    String undo =
        Stream.of(defaults)
            .map(one -> "SET GLOBAL " + one.split(" ", -1)[0] + " = DEFAULT;")
            .collect(Collectors.joining());
    StoreSettings first =
        new StoreSettings(
            settings.endpoints().subList(0, 1), "ledgerwatch", false, settings.options());
    store.close();
    sql("SET GLOBAL " + String.join(", GLOBAL ", defaults));
    try {
      store = adapter.open(first);
      patiently(() -> store.fill(new KeyRange(10, 11), "100".getBytes(UTF_8)).join());
      patiently(
          () ->
              assertThat(history("primary", start + 1))
                  .containsExactly((start + 1) + ": 10 null>100"));
    } finally {
      cluster.sql(0, "SET max_statement_time = 0;" + undo);
    }
  }

  @Test
  void aBinlogThatIsDeletedIsNoStateTransfer() throws Exception {
    cluster.stop(2);
    cluster.run("sh", "-c", "rm 2/binlog.* && touch 2/ledgerwatch/*");
    beat();
    cluster.start(2);
    patiently(() -> assertThat(store.state("replica-2").join().historyBegan()).isZero());
  }

  @Test
  void aFollowerWithNoRoomIsRefused() {
    StoreAdapter.Needs many = new StoreAdapter.Needs(10, 10, Duration.ZERO, Duration.ZERO, 1, 20);
    assertThat(adapter.examineFollower(settings, NEEDS)).isEqualTo(settings);
    assertThatThrownBy(() -> adapter.examineFollower(settings, many))
        .hasMessageContaining("needs 213 free connections");
  }

  /** The wildcard address leads to this machine, and is not loopback by its name. */
  @Test
  void aNodeOffLoopbackWithNoTlsIsRefusedUnlessThePlanAcceptsThat() {
    List<String> remote = List.of(settings.endpoints().get(0).replace("127.0.0.1", "0.0.0.0"));
    Map<String, String> options = new HashMap<>(settings.options());
    adapter.release(settings);
    assertThatThrownBy(
            () -> adapter.claim(new StoreSettings(remote, "ledgerwatch", false, options), NEEDS))
        .hasMessageContaining("offers no TLS");
    options.put("tls", "false");
    assertThat(adapter.claim(new StoreSettings(remote, "ledgerwatch", false, options), NEEDS))
        .isEmpty();
  }

  /** It comes last, as the node stays out. */
  @Test
  @Order(Integer.MAX_VALUE)
  @KnownIssue(
      value = "a node that was voted out streams no binlog, so its aborted commits get only bounds",
      failsWith = "but caught.*StoreException: \\S+ is not in the cluster now")
  void theLastCommitsOfANodeThatIsVotedOutAreListed() throws Exception {
    long end = beat();
    cluster.sql(
        2,
        "SET wsrep_sync_wait = 15; SELECT count(*) FROM ledgerwatch.account;"
            + " SET wsrep_on = OFF, sql_log_bin = 0; DELETE FROM ledgerwatch.account WHERE id = 3");
    sql(EDIT.formatted(5));
    cluster.awaitState(2, "wsrep_local_state_comment", "Inconsistent");
    cluster.awaitState(0, "wsrep_cluster_size", "2");

    assertThatCode(() -> history("replica-2", end)).doesNotThrowAnyException();
  }

  /** Commits a marker on the first node, and gives its position. */
  private static long beat() throws Exception {
    String gtid =
        sql(
            "INSERT INTO marker SELECT count(*), count(*) FROM marker; SELECT wsrep_last_written_gtid()");
    return Long.parseLong(gtid.substring(gtid.lastIndexOf('-') + 1));
  }

  private List<String> history(String copy, long through) {
    List<String> changes = new ArrayList<>();
    Consumer<Changes> pages =
        page -> {
          for (int i = 0; i < page.size(); i++) {
            changes.add(
                page.versions().get(i)
                    + ": "
                    + page.keys().get(i)
                    + " "
                    + text(page.before().get(i))
                    + ">"
                    + text(page.after().get(i)));
          }
        };
    store.history().orElseThrow().changes(copy, ACCOUNTS, start, through, pages).join();
    return changes;
  }

  private static String text(byte[] value) {
    return value == null ? "null" : new String(value, UTF_8);
  }

  private static String sql(String statements) throws Exception {
    return cluster.sql(
        0, "SET wsrep_OSU_method = TOI, wsrep_sync_wait = 15; USE ledgerwatch; " + statements);
  }

  /** A node may lag, and a call may time out. */
  private static void patiently(ThrowingRunnable check) {
    await()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofSeconds(45))
        .ignoreExceptions()
        .untilAsserted(check);
  }
}
