package io.ledgerwatch.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlSnapshot;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The adapter on HSQLDB, which runs in memory here and has no bundled dialect. */
class OtherDatabaseTest {
  private static final String ENDPOINT = "memory:1";
  private static final StoreAdapter.Needs NEEDS =
      new StoreAdapter.Needs(3, 1, Duration.ZERO, Duration.ZERO);
  private static final String DIALECT =
      """
      long_text_type = LONGVARCHAR
      missing_table = 42501, 3F000
      table = {prefix}.{table}
      create_schema = CREATE SCHEMA {prefix}
      drop_schema = DROP SCHEMA {prefix}
      """;

  private final SqlAdapter adapter = new SqlAdapter();
  private final String url = "jdbc:hsqldb:mem:" + UUID.randomUUID() + "{endpoint};hsqldb.tx=mvcc";
  @TempDir Path dir;
  private Connection administrator;

  @BeforeEach
  void start() throws SQLException {
    administrator = DriverManager.getConnection(url.replace("{endpoint}", ENDPOINT));
  }

  @AfterEach
  void stop() throws SQLException {
    Sql.execute(administrator, "SHUTDOWN");
  }

  @Test
  void aDriverWithNoNetworkTimeoutAndNoEmptyBatchesFillsTwiceAndTakesAnIdleHeartbeat()
      throws IOException {
    StoreSettings settings = settings("");
    adapter.claim(settings, NEEDS);
    try (Store store = adapter.open(settings)) {
      store.fill(new KeyRange(0, 3), "100".getBytes(UTF_8)).join();
      store.fill(new KeyRange(0, 3), "100".getBytes(UTF_8)).join();
      Transactions heartbeat = insert(Keys.of(Keys.MARKERS, 0), "1");
      assertThat(store.commit(heartbeat).join().status(0)).isEqualTo(Commits.Status.COMMITTED);
      assertThat(store.newest("primary").join()).isEqualTo(2);
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aDatabaseWhoseReadsWaitForLocksIsRefused() throws Exception {
    Sql.execute(administrator, "SET DATABASE TRANSACTION CONTROL LOCKS");
    StoreSettings settings = settings("");
    assertThatThrownBy(() -> adapter.claim(settings, NEEDS))
        .hasMessageContaining("for which it must not wait");
  }

  @Test
  void theStyleLockingIsRefusedUnlessTheDialectsLockKeepsOthersOut() throws Exception {
    StoreSettings standard = locking(settings(""));
    assertThatThrownBy(() -> adapter.claim(standard, NEEDS))
        .hasMessageContaining("lock_account must keep others");

    StoreSettings manuals =
        locking(
            settings(
                "lock_account = UPDATE {account} SET balance = balance WHERE id = ?; SELECT balance FROM {account} WHERE id = ?"));
    assertThat(adapter.claim(manuals, NEEDS)).isEmpty();
    assertThat(Sql.text(administrator, "SELECT id FROM bank.account")).isEmpty();
  }

  @Test
  void aSnapshotIsEndedThroughTheDriver() throws IOException {
    StoreSettings settings = settings("");
    adapter.claim(settings, NEEDS);
    Access access = adapter.access(settings);
    List<String> calls = new CopyOnWriteArrayList<>();
    Connections.Opener watched =
        () -> {
          Connection real = access.openers().apply(ENDPOINT).open();
          return (Connection)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Connection.class},
                  (proxy, method, arguments) -> {
                    calls.add(method.getName());
                    return method.invoke(real, arguments);
                  });
        };
    try (Connections connections = new Connections(ENDPOINT, "", watched);
        Pool thread = new Pool("reads", 1, Duration.ofMinutes(1))) {
      SqlSnapshot.open(connections, thread, new Reads(access.tables()), on -> true).join().close();
      thread.run(() -> {}).join();

      assertThat(calls).endsWith("rollback");
    }
  }

  private static StoreSettings locking(StoreSettings plain) {
    return new StoreSettings(
        plain.endpoints(), plain.prefix(), false, plain.options(), Map.of(), Style.LOCKING);
  }

  @Test
  void aSchemaThatTheUserMadeIsKept() throws Exception {
    Sql.execute(administrator, "CREATE SCHEMA bank");
    claimTwiceAndRemove();
    assertThat(schema()).contains("BANK");
  }

  @Test
  void aSchemaIsKeptIfTheDialectMakesNone() throws Exception {
    Sql.execute(administrator, "CREATE SCHEMA bank");
    StoreSettings settings = settings("create_schema =");
    adapter.claim(settings, NEEDS);
    adapter.remove(settings);
    assertThat(schema()).contains("BANK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"account VALUES (3, 5)", "receipt VALUES (9, 'an invoice')"})
  void aUsersRowStopsTheNextRunAndOutlastsTheRemovalOfTheRunsOwn(String row) throws Exception {
    StoreSettings settings = settings("");
    String table = "bank." + row.substring(0, row.indexOf(' '));
    adapter.claim(settings, NEEDS);
    adapter.release(settings);
    Sql.execute(administrator, "INSERT INTO " + table + " VALUES (2, '100')");
    Sql.execute(administrator, "INSERT INTO bank." + row);

    assertThatThrownBy(() -> adapter.claim(settings, NEEDS))
        .hasMessageContainingAll("did not write", table);
    adapter.remove(settings);
    assertThat(Sql.list(administrator, left -> left.getLong(1), "SELECT id FROM " + table))
        .singleElement()
        .isNotEqualTo(2L);
    assertThat(adapter.remains(settings)).singleElement().asString().contains(table);

    Sql.execute(administrator, "DELETE FROM " + table);
    claimTwiceAndRemove();
    assertThat(schema()).isEmpty();
  }

  @Test
  void aBacklogIsMovedInPartsThatStayMovedIfTheHeartbeatFails() throws Exception {
    StoreSettings settings = settings("");
    adapter.claim(settings, NEEDS);
    for (int commit = 1; commit <= 4_500; commit++) {
      Sql.update(administrator, "INSERT INTO bank.journal (body) VALUES (?)", "0,~," + commit);
    }
    Sql.execute(administrator, "ALTER TABLE bank.cut ADD CONSTRAINT early CHECK (id < 4000)");
    try (Store store = adapter.open(settings)) {
      Transactions heartbeat = insert(Keys.of(Keys.MARKERS, 0), "1");
      assertThat(store.commit(heartbeat).join().status(0)).isEqualTo(Commits.Status.REFUSED);
      assertThat(store.newest("primary").join()).isEqualTo(2_001);

      Sql.execute(administrator, "ALTER TABLE bank.cut DROP CONSTRAINT early");
      for (int tries = 0; tries < 3 && store.newest("primary").join() < 4_502; tries++) {
        store.commit(heartbeat).join();
      }
      List<String> values = new ArrayList<>();
      Consumer<Changes> list =
          page ->
              IntStream.range(0, page.size())
                  .forEach(i -> values.add(new String(page.after().get(i), UTF_8)));
      store.history().orElseThrow().changes("primary", KeyRange.single(0), 1, 4_502, list).join();
      assertThat(values)
          .isEqualTo(IntStream.rangeClosed(1, 4_500).mapToObj(Integer::toString).toList());
    }
  }

  @Test
  void aSchemaThatAnEarlierRunMadeIsRemoved() throws Exception {
    claimTwiceAndRemove();
    assertThat(schema()).isEmpty();
  }

  @Test
  void aDialectWithWhichNoTransferCouldCommitIsRefusedWithTheDatabasesReason() throws Exception {
    StoreSettings settings = settings("number_type = INTEGER");
    assertThatThrownBy(() -> adapter.claim(settings, NEEDS))
        .hasMessageContaining("numeric value out of range");
    assertThat(schema()).isEmpty();
  }

  @Test
  void oneRefusalNamesEveryFaultOfADialectAndLeavesNoTable() throws Exception {
    StoreSettings settings =
        settings(
            """
      identity = SELECT 'server'
      session = SET NOTHING
      missing_table = 42S02
      lock_account = SELECT nonsense FROM {account} WHERE id = ?
      limit = TOP {rows}
      begin_snapshot = SET TRANSACTION ISOLATION LEVEL READ COMMITTED
      """);
    assertThatThrownBy(() -> adapter.claim(settings, NEEDS))
        .hasMessageContainingAll(
            "key identity",
            "key session",
            "key missing_table",
            "key lock_account",
            "key limit",
            "begin_snapshot");
    assertThat(schema()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "number_type",
        "text_type",
        "long_text_type",
        "journal_id",
        "primary_key",
        "table_options"
      })
  void theRefusalOfATableNamesTheKeyThatSpoiltIt(String key) throws IOException {
    StoreSettings settings = settings(key + " = NO SUCH THING");
    assertThatThrownBy(() -> adapter.claim(settings, NEEDS)).hasMessageContaining(" " + key);
  }

  @Test
  void aDialectWithNoStatementForASnapshotAsksTheDriverAndIsStillTried() throws IOException {
    StoreSettings still = settings("begin_snapshot =");
    adapter.claim(still, NEEDS);
    adapter.remove(still);

    StoreSettings moving = h2("begin_snapshot =\nmissing_table = 42S02, 42S04");
    assertThatThrownBy(() -> adapter.claim(moving, NEEDS))
        .hasMessageContaining("begin_snapshot must");
  }

  @Test
  void aSnapshotThatHoldsEachTableOnlyFromItsFirstReadIsRefused() throws IOException {
    assertThatThrownBy(() -> adapter.claim(h2("missing_table = 42S02, 42S04"), NEEDS))
        .hasMessageContaining("begin_snapshot must");
    StoreSettings manuals =
        h2(
            """
            begin_snapshot = SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SNAPSHOT
            missing_table = 42S02, 42S04
            """);
    adapter.claim(manuals, NEEDS);
    adapter.remove(manuals);
  }

  @Test
  void theRefusalGivesTheWholeLineForAMissingTableWithItsSqlstate() {
    assertThatThrownBy(() -> adapter.claim(h2(""), NEEDS))
        .hasMessageContaining("key missing_table to 42S02, 42S04");
  }

  @Test
  void aSparseTableIsPagedAndComparedInStandardSql() throws IOException {
    StoreSettings settings = settings("");
    adapter.claim(settings, NEEDS);
    try (Store store = adapter.open(settings)) {
      store.fill(new KeyRange(100_000, 102_500), "100".getBytes(UTF_8)).join();
      try (Snapshots.Snapshot snapshot = store.snapshots().orElseThrow().open("primary").join()) {
        AtomicInteger rows = new AtomicInteger();
        snapshot.scan(KeyRange.ALL, page -> rows.addAndGet(page.size())).join();
        assertThat(rows).hasValue(2_500);
        assertThat(
                snapshot
                    .read(LongStream.range(100_000, 102_500).toArray())
                    .join()
                    .values()
                    .get(2_499))
            .asString()
            .isEqualTo("100");
        assertThat(snapshot.comparePaths().join()).isEmpty();
      }
    }
  }

  @Test
  void gatewaysAreOneCopyThatOutlivesADeadOne() throws IOException {
    StoreSettings settings =
        settings("driver.ifexists = true")
            .withOptions(Map.of("gateways", "true"))
            .at(List.of("dead:1", ENDPOINT));
    adapter.claim(settings, NEEDS);
    try (Store store = adapter.open(settings)) {
      store.fill(new KeyRange(0, 3), "100".getBytes(UTF_8)).join();
      assertThat(store.copies()).containsExactly("primary");
      assertThat(store.newest("primary").join()).isEqualTo(1);
      assertThat(store.blindSpots())
          .anyMatch(note -> note.contains("The replicas behind them were not checked"));
    }
    assertThat(adapter.members(settings))
        .extracting(MemberInfo::identity)
        .containsExactly("a gateway at " + ENDPOINT);
  }

  @Test
  void idsByTheClockAreDrawnOnlyOnTheMachineThatMadeTheClaim() throws Exception {
    StoreSettings settings = settings("journal_id = BIGINT\nids_by_clock = true");
    adapter.claim(settings, NEEDS);
    try (Store here = adapter.open(settings);
        Store elsewhere = adapter.open(settings)) {
      assertThat(here.commit(insert(0, "1")).join().status(0)).isEqualTo(Commits.Status.COMMITTED);
      Sql.execute(administrator, "UPDATE bank.ledgerwatch_owner SET body = 'another' WHERE id = 2");
      assertThat(elsewhere.commit(insert(1, "1")).join().errors())
          .singleElement()
          .asString()
          .contains("only the machine that began the run");
    }
  }

  @Test
  void aWriteThatTheDatabaseRejectsIsRefusedWithItsReason() throws Exception {
    StoreSettings settings = settings("");
    adapter.claim(settings, NEEDS);
    Sql.execute(
        administrator, "ALTER TABLE bank.account ADD CONSTRAINT small CHECK (balance < 10)");
    try (Store store = adapter.open(settings)) {
      Commits answers = store.commit(insert(0, "11")).join();
      assertThat(answers.status(0)).isEqualTo(Commits.Status.REFUSED);
      assertThat(answers.errors()).singleElement().asString().contains("check constraint", "SMALL");
    }
  }

  private static Transactions insert(long key, String value) {
    Transactions batch = new Transactions(1);
    batch.keys().add(key);
    batch.stamps().add(0);
    batch.expected().add(null);
    batch.values().add(value.getBytes(UTF_8));
    batch.end();
    return batch;
  }

  private void claimTwiceAndRemove() throws IOException {
    StoreSettings settings = settings("");
    adapter.claim(settings, NEEDS);
    adapter.release(settings);
    adapter.claim(settings, NEEDS);
    adapter.remove(settings);
  }

  private Optional<String> schema() throws SQLException {
    return Sql.text(
        administrator,
        "SELECT schema_name FROM information_schema.schemata WHERE schema_name = 'BANK'");
  }

  private StoreSettings h2(String lines) throws IOException {
    Path dialect = Files.writeString(dir.resolve("h2.properties"), lines);
    String h2 = "jdbc:h2:mem:" + UUID.randomUUID() + "{endpoint};DB_CLOSE_DELAY=-1";
    return settings("").withOptions(Map.of("dialect", dialect.toString(), "url", h2));
  }

  private StoreSettings settings(String line) throws IOException {
    Path dialect = Files.writeString(dir.resolve("hsqldb.properties"), DIALECT + line);
    return new StoreSettings(
        List.of(ENDPOINT), "bank/", false, Map.of("dialect", dialect.toString(), "url", url));
  }
}
