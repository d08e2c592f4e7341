package io.ledgerwatch.mariadb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.binlog.BinlogEvent;
import io.ledgerwatch.mariadb.cluster.TendedCluster;
import io.ledgerwatch.mariadb.replica.GtidSet;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.testing.Link;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds for the adapter on a real source with two replicas, of either product. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ReplicatedServers {
  static final long ACCOUNT = Keys.of(Keys.ACCOUNTS, 3);
  static final String EDIT = "UPDATE ledgerwatch.account SET balance = balance + 1 WHERE id = 3";

  static final Duration LIMIT = Duration.ofMinutes(1);
  static final StoreAdapter.Needs NEEDS = new StoreAdapter.Needs(4, 1, LIMIT, LIMIT);

  static TendedCluster cluster;

  final Product product;
  final StoreAdapter adapter;
  StoreSettings settings;
  Store store;

  ReplicatedServers(Product product, StoreAdapter adapter) {
    this.product = product;
    this.adapter = adapter;
  }

  @BeforeAll
  void start(@TempDir Path dir) throws IOException {
    cluster =
        new TendedCluster(
            dir,
            product,
            Map.of("replication", "semi-sync"),
            Map.of("log_bin_trust_function_creators", "ON"));
    settings = cluster.settings;
  }

  @AfterAll
  void stop() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void claim() {
    cluster.awaitWell();
    assertThat(adapter.claim(settings, NEEDS)).isEmpty();
    store = adapter.open(settings);
    store.fill(new KeyRange(ACCOUNT - 3, ACCOUNT + 1), "100".getBytes(UTF_8)).join();
  }

  @AfterEach
  void release() {
    store.close();
    adapter.release(settings);
  }

  /** Where we update the balances, an update that changed nothing must not look like a conflict. */
  @ParameterizedTest
  @CsvSource({"CUSTOM, 0", "CONDITIONAL, 1", "RELATIVE, 1"})
  void aLedgersSessionHasTheServersTimeZoneAndItsStylesCountOfRows(Style style, int count) {
    StoreSettings plan =
        new StoreSettings(
            settings.endpoints(),
            settings.prefix(),
            settings.owned(),
            settings.options(),
            Map.of(),
            style);
    MariaServer server =
        MariaServer.all(product, plan.withOptions(Map.of("setup", "/bank.sql"))).get(0);
    sql(0, "SET GLOBAL time_zone = '+13:00'");
    try {
      Optional<String> seen =
          server
              .as(cluster.admin(0).login())
              .once(
                  LIMIT,
                  on -> {
                    Sql.execute(on, "UPDATE ledgerwatch.account SET balance = 100 WHERE id = 3");
                    return Sql.text(on, "SELECT concat(row_count(), ' ', @@time_zone)");
                  });
      assertThat(seen).contains(count + " +13:00");
    } finally {
      sql(0, "SET GLOBAL time_zone = DEFAULT");
    }
  }

  @Test
  void aQueryThatIsGivenUpKillsNoSessionOfTheServerToWhichItsAddressHasMoved() throws Exception {
    MariaServer first = cluster.admin(1);
    MariaServer second = cluster.admin(2);
    try (Link link = new Link(first.endpoint().toString())) {
      MariaServer moving =
          MariaServer.all(product, settings.at(List.of(link.endpoint()))).get(0).as(first.login());
      try (Connections connections = moving.connections(LIMIT)) {
        Connection busy = connections.take();
        link.leadTo(second.endpoint().toString());
        String kills = "SHOW GLOBAL STATUS LIKE 'Com_kill'";
        Connections.Work<List<String>> count = on -> Sql.list(on, row -> row.getString(2), kills);
        List<String> before = second.once(LIMIT, count);

        giveUp(busy, first, "SELECT sleep(50)");

        assertThat(second.once(LIMIT, count)).isEqualTo(before);
      }
    }
  }

  @Test
  void aQueryThatIsGivenUpEndsOnItsOwnServer() {
    MariaServer server = cluster.admin(1);
    String endless = "SELECT benchmark(100000000000, sha2('a', 256))";
    try (Connections connections = server.connections(LIMIT)) {
      giveUp(connections.take(), server, endless);
    }
    awaitSessions(server, endless, 0);
  }

  @Test
  void theServerEndsAJobsTransactionThatStaysIdle() {
    String failsWithNoLimit =
        "SET @@autocommit = if(%s BETWEEN 1 AND 30, 1, -1)"
            .formatted(product.either("@@idle_transaction_timeout", "@@wait_timeout"));
    try (IngredientSupport.Session jobs = adapter.ingredients().orElseThrow().open(settings)) {
      assertThat(
              jobs.apply(new Ingredient("job", Ingredient.Kind.UPKEEP, List.of(failsWithNoLimit))))
          .isTrue();
    }
  }

  private static void giveUp(Connection connection, MariaServer server, String query) {
    try (Pool threads = new Pool("query", 1, LIMIT)) {
      CompletableFuture<Optional<String>> answer = threads.call(() -> Sql.text(connection, query));
      awaitSessions(server, query, 1);
      Connections.abort(connection);
      assertThatThrownBy(answer::join).hasCauseInstanceOf(StoreException.class);
    }
  }

  private static void awaitSessions(MariaServer server, String query, int expected) {
    String sessions = "SELECT id FROM information_schema.processlist WHERE info = ?";
    long deadline = System.nanoTime() + LIMIT.toNanos();
    while (server.once(LIMIT, on -> Sql.list(on, row -> 1, sessions, query)).size() != expected) {
      assertThat(System.nanoTime() - deadline).as("sessions that run " + query).isNegative();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "binlog_format, STATEMENT, ROW",
    "binlog_row_image, MINIMAL, FULL",
    "read_only, OFF, ON"
  })
  void aSettingThatCannotBeAuditedIsRefusedByName(String name, String wrong, String right) {
    sql(2, "STOP REPLICA", "SET GLOBAL " + name + " = " + wrong);
    try {
      assertThatThrownBy(() -> adapter.claim(settings, NEEDS))
          .hasMessageContaining("needs " + name + " = " + right);
    } finally {
      sql(2, "SET GLOBAL " + name + " = " + right, "START REPLICA");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"binlog_format = STATEMENT", "binlog_row_image = MINIMAL"})
  void aCommitWithoutItsRowsIsNamedAndNeverServedAsEmpty(String setting) {
    long before = newest(0);
    String gtid = sql(0, "SET SESSION " + setting, EDIT);

    assertThatThrownBy(() -> history(0, before)).hasMessageContaining(gtid);
    assertThat(store.mishaps("primary", before).join().local().label()).isEqualTo(gtid);
  }

  @Test
  void aStatementThroughAViewIsPassedOverOnlyIfAnotherMemberLogsItsRows() {
    sql(0, "CREATE OR REPLACE VIEW mysql.balances AS SELECT * FROM ledgerwatch.account");
    String[] edit = {
      "SET SESSION binlog_format = STATEMENT", EDIT.replace("ledgerwatch.account", "mysql.balances")
    };
    long before = newest(2);
    String replicated = sql(0, edit);

    assertThat(history(2, before)).containsExactly(replicated + " 100 101");
    assertThat(history(0, before)).isEmpty();

    auditTheSourceAlone();
    assertThatThrownBy(() -> history(0, before)).hasMessageContaining(replicated);
    sql(0, "DROP VIEW mysql.balances");
  }

  @Test
  void anXaTransactionChangesRowsOnlyWhenItCommits() {
    long before = newest(1);
    sql(0, "XA START 'x'", EDIT, "XA END 'x'", "XA PREPARE 'x'", "XA ROLLBACK 'x'");
    String two = sql(0, "XA START 'x'", EDIT, "XA END 'x'", "XA PREPARE 'x'", "XA COMMIT 'x'");
    String one = sql(0, "XA START 'x'", EDIT, "XA END 'x'", "XA COMMIT 'x' ONE PHASE");

    assertThat(history(0, before)).containsExactly(two + " 100 101", one + " 101 102");
    assertThat(history(1, before)).isEqualTo(history(0, before));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DO 0", "FLUSH LOCAL BINARY LOGS"})
  void aFeedThatBeginsAfterAPrepareFindsItsRows(String between) throws SQLException {
    long prepared;
    try (Connection session = cluster.admin(0).connections(LIMIT).take()) {
      for (String step : List.of("XA START 'y'", EDIT, "XA END 'y'", "XA PREPARE 'y'")) {
        Sql.execute(session, step);
      }
      prepared = newest(0);
      sql(0, between);
      Sql.execute(session, "XA COMMIT 'y'");
    }

    assertThat(history(0, prepared)).containsExactly(sql(0) + " 100 101");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPurgedPrepareIsNoDoubtIfItIsOlderThanTheRunsTables(boolean older) throws SQLException {
    sql(0, "CREATE TABLE IF NOT EXISTS mysql.orders (id serial PRIMARY KEY) ENGINE = InnoDB");
    long prepared;
    try (Connection session = cluster.admin(0).connections(LIMIT).take()) {
      for (String step :
          List.of(
              "XA START 'z'",
              "INSERT INTO mysql.orders VALUES ()",
              "XA END 'z'",
              "XA PREPARE 'z'")) {
        Sql.execute(session, step);
      }
      newest(1);
      sql(1, older ? "DO 0" : "DO sleep(1.1)");
      purge(1);
      if (older) {
        release();
        claim();
      }
      prepared = newest(1);
      Sql.execute(session, "XA COMMIT 'z'");
    }

    if (older) {
      assertThat(history(1, prepared)).isEmpty();
    } else {
      assertThatThrownBy(() -> history(1, prepared)).hasMessageContaining("a file that is gone");
    }
  }

  @Test
  void aMinimalImageOfOtherColumnsChangesNoBalance() {
    long before = newest(0);
    sql(
        0,
        "ALTER TABLE ledgerwatch.account ADD note text",
        "SET SESSION binlog_row_image = MINIMAL",
        "UPDATE ledgerwatch.account SET note = 'checked'",
        "ALTER TABLE ledgerwatch.account DROP note");
    String gtid = sql(0, EDIT);

    assertThat(history(0, before)).containsExactly(gtid + " 100 101");
  }

  @Test
  void aMemberWhoseTablesAreLoadedAnewBeginsALife() {
    newest(1);
    String life = store.state("replica-1").join().life();

    loadAnew("marker", "true");

    assertThat(store.state("replica-1").join().life()).isNotEqualTo(life);
  }

  @Test
  void aRowThatSuchALoadLeftOutIsMissingOnThatMemberAlone() {
    newest(1);

    loadAnew("account", "id <> 3");
    loadAnew("marker", "true");

    assertThat(Stream.of(0, 1, 2).map(this::accountsShown)).containsExactly(4, 3, 4);
  }

  @Test
  void aCommitThatOneMemberLostAmongAddedColumnsIsMissingFromItsHistoryAlone() throws Exception {
    String add = "ALTER TABLE ledgerwatch.account ADD ";
    assertALossShows(
        List.of(add + "a bigint FIRST", add + "b text"),
        List.of(
            add + "c bigint AFTER id",
            EDIT,
            "ALTER TABLE ledgerwatch.account DROP a, DROP b, DROP c"));
  }

  @Test
  void soIsOneThatItLostBetweenXaTransactions() throws Exception {
    assertALossShows(
        List.of("XA START 'x'", EDIT, "XA END 'x'", "XA PREPARE 'x'", "XA ROLLBACK 'x'"),
        List.of("XA START 'x'", EDIT, "XA END 'x'", "XA PREPARE 'x'", "XA COMMIT 'x'"));
  }

  /** The first replica passes over an edit between two pieces of work. The second has one more. */
  void assertALossShows(List<String> earlier, List<String> later) throws Exception {
    List<Long> starts = Stream.of(0, 1, 2).map(this::newest).toList();
    String filter =
        product.either(
            "SET GLOBAL replicate_ignore_table = '%s'",
            "CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (%s)");
    sql(0, earlier.toArray(String[]::new));
    for (String ignored : List.of("ledgerwatch.account", "")) {
      newest(1);
      cluster.untended(
          () -> sql(1, "STOP REPLICA SQL_THREAD", filter.formatted(ignored), "START REPLICA"));
      if (!ignored.isEmpty()) {
        // MariaDB does not log a commit that is filtered out, so another one marks its end.
        sql(0, EDIT, "DROP VIEW IF EXISTS mysql.balances");
      }
    }
    sql(0, later.toArray(String[]::new));

    List<String> whole = history(0, starts.get(0));
    assertThat(whole).map(change -> change.split(" ", 2)[1]).containsExactly("100 101", "101 102");
    assertThat(history(2, starts.get(2))).isEqualTo(whole);
    assertThat(history(1, starts.get(1))).containsExactly(whole.get(1).replace(" 101 ", " 100 "));
  }

  int accountsShown(int member) {
    newest(member);
    AtomicInteger rows = new AtomicInteger();
    try (Snapshots.Snapshot snapshot =
        store.snapshots().orElseThrow().open(BlockingStore.copyName(member)).join()) {
      snapshot.scan(KeyRange.table(Keys.ACCOUNTS), page -> rows.addAndGet(page.size())).join();
    }
    return rows.get();
  }

  /** Replaces a table of the first replica by some of its rows, as the load of a dump does. */
  private void loadAnew(String table, String kept) {
    sql(
        1,
        "SET sql_log_bin = 0",
        "SET @was = " + product.either("0", "@@super_read_only"),
        product.either("DO 0", "SET GLOBAL super_read_only = OFF"),
        "DO sleep(1.1)",
        "CREATE TABLE ledgerwatch.loaded LIKE ledgerwatch." + table,
        "INSERT INTO ledgerwatch.loaded SELECT * FROM ledgerwatch." + table + " WHERE " + kept,
        "DROP TABLE ledgerwatch." + table,
        "RENAME TABLE ledgerwatch.loaded TO ledgerwatch." + table,
        product.either("DO 0", "SET GLOBAL super_read_only = @was"));
  }

  @Test
  void aTableThatIsMadeFromAQueryIsPassedOver() {
    auditTheSourceAlone();
    long before = newest(0);
    sql(
        0,
        "CREATE TABLE mysql.copied (PRIMARY KEY (id)) ENGINE = InnoDB SELECT * FROM ledgerwatch.account");
    String gtid = sql(0, EDIT);

    assertThat(history(0, before)).containsExactly(gtid + " 100 101");
  }

  @Test
  void anotherTenantsRowThatNeedsSeveralPacketsIsPassedOver() {
    long before = newest(0);
    String blob = "repeat('x', 15000000)";
    sql(
        0,
        "CREATE TABLE mysql.large (id int PRIMARY KEY, a longblob, b longblob) ENGINE = InnoDB",
        "INSERT INTO mysql.large VALUES (1, " + blob + ", " + blob + ")",
        "DROP TABLE mysql.large");
    String gtid = sql(0, EDIT);

    assertThat(history(0, before)).containsExactly(gtid + " 100 101");
  }

  @Test
  void aStallInsideAnEventDoesNotStopTheReader() throws IOException {
    long before = newest(0);
    sql(
        0,
        "CREATE TABLE mysql.large (id int PRIMARY KEY, a longblob) ENGINE = InnoDB",
        "INSERT INTO mysql.large VALUES (1, repeat('x', 3000000))",
        "DROP TABLE mysql.large");
    String gtid = sql(0, EDIT);
    List<String> endpoints = new ArrayList<>(settings.endpoints());
    try (Link link = new Link(endpoints.get(0))) {
      link.stallAfter(1_000_000);
      endpoints.set(0, link.endpoint());
      store.close();
      store =
          adapter.open(new StoreSettings(endpoints, settings.prefix(), true, settings.options()));

      TendedCluster.await("the history", () -> catchThrowable(() -> history(0, before)) == null);

      assertThat(link.hasStalled()).isTrue();
      assertThat(history(0, before)).containsExactly(gtid + " 100 101");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatEndsInZerosIsReadPastUnlessTheyHideACommit(boolean hides) throws IOException {
    long before = newest(0);
    String first = sql(0, EDIT);
    String folder =
        cluster.admin(0).once(LIMIT, on -> Sql.text(on, "SELECT @@datadir")).orElseThrow();
    List<String> files = cluster.admin(0).once(LIMIT, Binlog::files);
    Path file = Path.of(folder, files.get(files.size() - 1));
    int whole = (int) Files.size(file);
    String second = sql(0, EDIT);
    int end = hides ? whole : (int) Files.size(file);
    String third = sql(0, "FLUSH LOCAL BINARY LOGS", EDIT);
    newest(1);
    newest(2);
    byte[] sound = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(Arrays.copyOf(sound, end), end + 4096));
    try {
      if (hides) {
        assertThatThrownBy(() -> history(0, before))
            .matches(e -> StoreException.of(e).kind() == StoreException.Kind.COLLECTED);
      } else {
        assertThat(history(0, before))
            .containsExactly(first + " 100 101", second + " 101 102", third + " 102 103");
      }
    } finally {
      Files.write(file, sound);
    }
  }

  @Test
  void aPurgeIsALossAndACloneIsANewHistory() throws IOException {
    long before = newest(1);
    CopyState whole = store.state("replica-1").join();
    sql(0, EDIT);
    long purged = newest(1);
    purge(1);

    assertThatThrownBy(() -> history(1, before))
        .matches(e -> StoreException.of(e).kind() == StoreException.Kind.COLLECTED);
    assertThat(store.state("replica-1").join())
        .extracting(CopyState::history, CopyState::historyStart)
        .containsExactly(whole.history(), purged);

    sql(0, EDIT);
    newest(1);
    sql(1, "STOP REPLICA", product.either("RESET MASTER", "RESET BINARY LOGS AND GTIDS"));
    Throwable unread = catchThrowable(store.snapshots().orElseThrow().open("replica-1")::join);
    cluster.wipe(1);
    cluster.start(1);
    cluster.awaitWell();
    store.close();
    store = adapter.open(settings);
    String gtid = sql(0, EDIT);
    CopyState cloned = store.state("replica-1").join();

    assertThat(unread).hasMessageContaining("being loaded");
    assertThat(cloned.history()).isNotEqualTo(whole.history());
    assertThat(history(1, cloned.historyStart())).containsExactly(gtid + " 102 103");
  }

  @Test
  void cleanDropsTheDatabaseOnlyIfARunMadeIt(@TempDir Path dir) throws IOException {
    StoreSettings admin = asAdmin("other", dir);
    adapter.claim(admin, NEEDS);
    adapter.remove(admin);
    assertThatThrownBy(() -> sql(0, "USE other")).hasMessageContaining("Unknown database");

    sql(0, "CREATE DATABASE other");
    adapter.claim(admin, NEEDS);
    adapter.remove(admin);
    Optional<String> table =
        cluster.admin(0).once(LIMIT, on -> Sql.text(on, "SHOW TABLES FROM other"));
    assertThat(table).isEmpty();
  }

  /** Leaves a binlog with one new file. */
  void purge(int member) {
    sql(member, "FLUSH LOCAL BINARY LOGS");
    TendedCluster.await(
        "the purge",
        () -> {
          sql(member, "PURGE BINARY LOGS BEFORE now() + INTERVAL 1 DAY");
          return cluster
                  .admin(member)
                  .once(LIMIT, on -> Sql.list(on, row -> 1, "SHOW BINARY LOGS"))
                  .size()
              == 1;
        });
  }

  void auditTheSourceAlone() {
    store.close();
    List<String> source = settings.endpoints().subList(0, 1);
    store = adapter.open(new StoreSettings(source, settings.prefix(), true, settings.options()));
  }

  StoreSettings asAdmin(String prefix, Path dir) throws IOException {
    return new StoreSettings(settings.endpoints(), prefix, true, settings.options())
        .withOptions(
            Map.of("user_file", Files.writeString(dir.resolve("user"), "admin").toString()));
  }

  /** Once the member has caught up. */
  long newest(int member) {
    TendedCluster.await("a replica", () -> executed(member).containsAll(executed(0)));
    return store.newest(BlockingStore.copyName(member)).join();
  }

  /** Each change, as its GTID and the balances before and after. */
  List<String> history(int member, long after) {
    return history(member, after, newest(member));
  }

  List<String> history(int member, long after, long through) {
    List<String> changes = new ArrayList<>();
    store
        .history()
        .orElseThrow()
        .changes(
            BlockingStore.copyName(member),
            KeyRange.ALL,
            after,
            through,
            page -> {
              for (int i = 0; i < page.size(); i++) {
                changes.add(
                    String.join(
                        " ",
                        adapter.label(settings, page.versions().get(i)),
                        new String(page.before().get(i), UTF_8),
                        new String(page.after().get(i), UTF_8)));
              }
            })
        .join();
    return changes;
  }

  /** Runs statements in one session. Gives the last GTID in the member's binlog, by the server. */
  String sql(int member, String... statements) {
    return cluster
        .admin(member)
        .once(
            LIMIT,
            on -> {
              for (String statement : statements) {
                Sql.execute(on, statement);
              }
              List<String> files = Sql.list(on, row -> row.getString(1), "SHOW BINARY LOGS");
              return BinlogEvent.list(on, files.get(files.size() - 1), 4, 100_000).stream()
                  .filter(event -> event.type().startsWith("Gtid"))
                  .map(event -> event.info().replaceAll(".*(GTID |= ')|'", ""))
                  .reduce("", (earlier, later) -> later);
            });
  }

  private GtidSet executed(int member) {
    return cluster.admin(member).once(LIMIT, on -> GtidSet.executed(on, product));
  }
}
