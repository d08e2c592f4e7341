package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.stores.OrdinaryLogin.PRIMARY;
import static io.ledgerwatch.cli.stores.OrdinaryLogin.REPLICA;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.testing.Link;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The adapter {@code sql}, call by call, on real servers. */
abstract class JournalOnServers {
  static final long HEARTBEAT = Keys.of(Keys.MARKERS, 0);
  static final StoreAdapter.Needs NEEDS =
      new StoreAdapter.Needs(8, 1, Duration.ZERO, Duration.ZERO);
  private static final KeyRange ACCOUNTS = KeyRange.table(Keys.ACCOUNTS);

  @TempDir static Path folder;
  static OrdinaryLogin servers;
  private static String dialect;

  @TempDir Path dir;
  Store store;
  private int heartbeats;

  static void start(String bundledDialect) throws Exception {
    dialect = bundledDialect;
    servers = new OrdinaryLogin(folder, dialect);
    servers.start();
  }

  @AfterAll
  static void stop() throws Exception {
    servers.stop();
  }

  @AfterEach
  void release() {
    if (store != null) {
      store.close();
    }
    servers.adapter.release(servers.settings(Style.CONDITIONAL, dialect));
  }

  @Test
  void aTransferBetweenColdAccountsIsListedAfterEarlierOnesBetweenHotAccounts() {
    open(Style.CONDITIONAL);
    commit("0:100:99");
    commit("0:99:98");
    commit("2:100:101");
    heartbeat();
    assertThat(changes("primary", 1, 5)).containsExactly("2 0:100:99", "3 0:99:98", "4 2:100:101");
  }

  @Test
  void aReplicasSnapshotLacksTheUpdatesInsertsAndDeletesThatHaveNoPositionYet() throws Exception {
    open(Style.CONDITIONAL);
    commit("0:100:90");
    heartbeat();
    commit("0:90:80", "1:100:", "7::110");
    awaitOnReplica("SELECT 1 FROM ledgerwatch.account WHERE id = 7");
    try (Snapshots.Snapshot snapshot = snapshot("replica-1")) {
      assertThat(snapshot.isPrefix()).isTrue();
      assertThat(accounts(snapshot)).containsExactly("0:90", "1:100", "2:100");
    }
  }

  @Test
  void aBalanceThatIsWrongOnAReplicaStaysWrongByAsMuchWhenCommitsAreUndone() throws Exception {
    open(Style.CONDITIONAL);
    commit("0:100:90");
    servers.sql(PRIMARY, "UPDATE ledgerwatch.account SET balance = 95 WHERE id = 0");
    awaitOnReplica("SELECT 1 FROM ledgerwatch.account WHERE balance = 95");
    try (Snapshots.Snapshot snapshot = snapshot("replica-1")) {
      assertThat(accounts(snapshot)).containsExactly("0:105", "1:100", "2:100");
    }
  }

  @Test
  void aCommitThatSlipsPastAHeartbeatIsStillUndoneOnAReplica() throws Exception {
    open(Style.CONDITIONAL, dialectWith("session ="));
    try (Connection blocker = servers.connect(PRIMARY)) {
      blocker.setAutoCommit(false);
      OrdinaryLogin.sql(blocker, "INSERT INTO ledgerwatch.cut VALUES (2, 1, '-')");
      CompletableFuture<Commits> heartbeat = store.commit(transaction(HEARTBEAT + "::1"));
      await().atMost(Duration.ofMinutes(1)).until(() -> servers.waitersForLocks() == 1);
      commit("0:100:90");
      awaitOnReplica("SELECT 1 FROM ledgerwatch.account WHERE balance = 90");
      try (Snapshots.Snapshot snapshot = snapshot("replica-1")) {
        blocker.rollback();
        assertThat(heartbeat.join().status(0)).isEqualTo(Commits.Status.COMMITTED);
        awaitPosition("replica-1", 2);
        assertThat(accounts(snapshot)).containsExactly("0:100", "1:100", "2:100");
      }
    }
  }

  @Test
  void aBalancersReaderGivesNoHistoryWhileItHasAnEarlierRunsTables() throws Exception {
    open(Style.CONDITIONAL);
    commit("0:100:90");
    heartbeat();
    awaitPosition("replica-1", 3);
    store.close();
    boolean postgres = dialect.equals("postgresql");
    servers.sql(REPLICA, postgres ? "SELECT pg_wal_replay_pause()" : "STOP REPLICA");
    try {
      StoreSettings both = servers.settings(Style.CONDITIONAL, dialect);
      servers.adapter.release(both);
      servers.adapter.claim(both.at(List.of(servers.endpoint(PRIMARY))), NEEDS);
      store =
          servers.adapter.open(
              both.withOptions(Map.of("balanced_readers", servers.endpoint(REPLICA))));
      assertThatThrownBy(store.newest("replica-1")::join).hasMessageContaining("earlier run");
      assertThatThrownBy(store.state("replica-1")::join).hasMessageContaining("earlier run");
      assertThatThrownBy(() -> changes("replica-1", 1, 3)).hasMessageContaining("earlier run");
    } finally {
      servers.sql(REPLICA, postgres ? "SELECT pg_wal_replay_resume()" : "START REPLICA");
    }
    awaitPosition("replica-1", 1);
  }

  @Test
  void aReadOfAReplicaHoldsOnlyItsOwnRowsChangesAndFailsIfEvenThoseAreTooMany() throws Exception {
    open(Style.CONDITIONAL);
    commit("0:100:90");
    servers.sql(
        PRIMARY,
        "INSERT INTO ledgerwatch.journal (body) VALUES (concat(repeat('1,100,100;', 50000), '1,100,100'))");
    awaitOnReplica("SELECT 1 FROM ledgerwatch.journal WHERE body LIKE '1,%'");
    try (Snapshots.Snapshot snapshot = snapshot("replica-1")) {
      assertThat(text(snapshot.read(new long[] {0}).join().values(), 0)).isEqualTo("100");
      assertThatThrownBy(snapshot.read(new long[] {1})::join)
          .hasMessageContaining("too many commits");
    }
  }

  @Test
  void aWritersSnapshotShowsCommitsThatNoHeartbeatHasCutSoThatASecondWriterIsSeen() {
    open(Style.CONDITIONAL);
    commit("0:100:90");
    try (Snapshots.Snapshot snapshot = snapshot("primary")) {
      assertThat(snapshot.isPrefix()).isFalse();
      assertThat(accounts(snapshot)).containsExactly("0:90", "1:100", "2:100");
    }
  }

  @Test
  void aSnapshotThatStraysToAnotherServerNeverLiesBetweenTwoEqualStates() throws Exception {
    open(Style.CONDITIONAL);
    awaitOnReplica("SELECT 1 FROM ledgerwatch.account");
    try (Link name = new Link(servers.endpoint(PRIMARY));
        Store alone = openAt(name.endpoint());
        Store beside = openAt(name.endpoint(), servers.endpoint(REPLICA))) {
      for (Store behind : List.of(beside, alone)) {
        CopyState before = behind.state("primary").join();
        Snapshots snapshots = behind.snapshots().orElseThrow();
        try (Snapshots.Snapshot unused = snapshots.open("primary").join()) {
          name.leadTo(servers.endpoint(REPLICA));
          try (Snapshots.Snapshot stray = snapshots.open("primary").join()) {
            assertThat(stray.isPrefix()).as("it is the replica's").isTrue();
            name.leadTo(servers.endpoint(PRIMARY));
            CopyState after = behind.state("primary").join();
            assertThat(after.life()).isNotEqualTo(before.life());
            assertThat(after.tail()).isNotEqualTo(before.tail());
            assertThat(after.mayGoBack()).isTrue();
          }
        }
        await("the writer to be held to its past again")
            .atMost(Duration.ofMinutes(1))
            .until(() -> behind.state("primary").join().equals(before));
        assertThat(before.mayGoBack()).isFalse();
      }
    }
  }

  @Test
  void twoAddressesOfOneWriterAreNotTwoWriters() throws Exception {
    open(Style.CONDITIONAL);
    try (Link readers = new Link(servers.endpoint(PRIMARY));
        Store both = openAt(servers.endpoint(PRIMARY), readers.endpoint())) {
      assertThat(both.commit(transaction("0:100:90")).join().status(0))
          .isEqualTo(Commits.Status.COMMITTED);
    }
  }

  @Test
  void aLostUpdateIsListedWithTheBalanceThatItOverwroteAndNotTheOneThatItRead() throws Exception {
    open(Style.READ_WRITE, dialectWith("session ="));
    try (Connection rival = lockAccount(0)) {
      CompletableFuture<Commits> loser = store.commit(transaction("0:100:99"));
      await().atMost(Duration.ofMinutes(1)).until(() -> servers.waitersForLocks() > 0);
      OrdinaryLogin.sql(rival, "UPDATE ledgerwatch.account SET balance = 150 WHERE id = 0");
      rival.commit();
      assertThat(loser.join().status(0)).isEqualTo(Commits.Status.COMMITTED);
    }
    heartbeat();
    assertThat(changes("primary", 1, 3)).containsExactly("2 0:150:99");
  }

  @Test
  void aLegThatTheDatabaseDropsIsListedAsItWasStoredAndNotAsItWasSent() throws Exception {
    open(Style.CONDITIONAL);
    servers.dropWritesTo(1);
    commit("0:100:90", "1:100:110");
    heartbeat();
    assertThat(changes("primary", 1, 3)).containsExactly("2 0:100:90", "2 1:100:100");
  }

  @Test
  void aTransferThatTimesOutOnItsSecondLegIsRefusedAndItsFirstLegNeverCommits() throws Exception {
    open(Style.RELATIVE);
    try (Connection unused = lockAccount(1)) {
      assertThat(store.commit(transaction("0:100:90", "1:100:110")).join().status(0))
          .isEqualTo(Commits.Status.REFUSED);
    }
    commit("2:100:101");
    assertThat(servers.sql(PRIMARY, "SELECT balance FROM ledgerwatch.account ORDER BY id"))
        .containsExactly("100", "100", "101");
  }

  @Test
  void aTransferWhoseSecondConditionFailsLeavesNothingForTheNextOneToCommit() throws Exception {
    open(Style.CONDITIONAL);
    assertThat(store.commit(transaction("0:100:90", "1:55:65")).join().status(0))
        .isEqualTo(Commits.Status.REFUSED);
    commit("2:100:101");
    assertThat(servers.sql(PRIMARY, "SELECT balance FROM ledgerwatch.account ORDER BY id"))
        .containsExactly("100", "100", "101");
  }

  @Test
  void withFollowersNoCommitSlipsInBetweenAHeartbeatsReadingAndItsCommit() throws Exception {
    StoreSettings patient = servers.settings(Style.CONDITIONAL, dialectWith("session ="));
    open(servers.adapter.withFollowers(patient));
    try (Connection blocker = servers.connect(PRIMARY)) {
      blocker.setAutoCommit(false);
      OrdinaryLogin.sql(blocker, "INSERT INTO ledgerwatch.cut VALUES (2, 1, '-')");
      CompletableFuture<Commits> heartbeat = store.commit(transaction(HEARTBEAT + "::1"));
      await().atMost(Duration.ofMinutes(1)).until(() -> servers.waitersForLocks() == 1);
      CompletableFuture<Commits> transfer = store.commit(transaction("0:100:99"));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> transfer.isDone() || servers.waitersForLocks() == 2);
      assertThat(transfer).isNotDone();
      blocker.rollback();
      assertThat(List.of(heartbeat.join().status(0), transfer.join().status(0)))
          .containsOnly(Commits.Status.COMMITTED);
    }
    heartbeats++;
    heartbeat();
    assertThat(changes("primary", 1, 4)).containsExactly("3 0:100:99");
  }

  @Test
  void aPinLeavesOnlyTheHistoryAboveItAndAGapIsNeverPassedOver() throws Exception {
    open(Style.CONDITIONAL);
    for (int balance = 100; balance > 96; balance--) {
      commit("0:" + balance + ":" + (balance - 1));
      heartbeat();
    }
    store.pins().orElseThrow().pin(Pins.AUDIT, 5, Duration.ofMinutes(1)).join();
    assertThat(servers.sql(PRIMARY, "SELECT id FROM ledgerwatch.journal")).isEmpty();
    assertThat(servers.sql(PRIMARY, "SELECT id FROM ledgerwatch.cut ORDER BY id"))
        .containsExactly("5", "7", "9");
    assertThat(changes("primary", 5, 9)).containsExactly("6 0:98:97", "8 0:97:96");
    assertFails(1, 9, StoreException.Kind.COLLECTED);
    assertFails(5, 10, StoreException.Kind.NOT_YET);
    servers.sql(PRIMARY, "DELETE FROM ledgerwatch.cut WHERE id = 7");
    assertFails(5, 9, StoreException.Kind.COLLECTED);
  }

  @Test
  void aDialectIsRefusedWithAllOfItsMistakesAndLeavesNoTable() throws Exception {
    String careless =
        dialectWith(
            "begin_snapshot = SET TRANSACTION ISOLATION LEVEL READ COMMITTED\nlock_account = SELECT nonsense FROM {account} WHERE id = ?");
    assertThatThrownBy(() -> open(Style.CONDITIONAL, careless))
        .hasMessageContainingAll("begin_snapshot", "nonsense");
    assertThat(
            servers.sql(
                PRIMARY,
                "SELECT 1 FROM information_schema.tables WHERE table_schema = 'ledgerwatch'"))
        .isEmpty();
  }

  @Test
  void tablesThatARunHoldsOrThatSomeoneElseMadeAreRefusedAndKept() throws Exception {
    open(Style.CONDITIONAL);
    StoreSettings settings = servers.settings(Style.CONDITIONAL, dialect);
    assertThatThrownBy(() -> servers.adapter.claim(settings, NEEDS))
        .hasMessageContaining("another run holds");
    servers.sql(
        PRIMARY,
        "ALTER TABLE ledgerwatch.ledgerwatch_owner RENAME TO "
            + (dialect.equals("mariadb") ? "ledgerwatch." : "")
            + "other");
    assertThatThrownBy(() -> servers.adapter.claim(settings, NEEDS))
        .hasMessageContaining("ledgerwatch.account is there already");
    servers.adapter.remove(settings);
    assertThat(servers.number(PRIMARY, "SELECT count(*) FROM ledgerwatch.account")).isEqualTo(3);
    servers.sql(
        PRIMARY,
        "ALTER TABLE ledgerwatch.other RENAME TO "
            + (dialect.equals("mariadb") ? "ledgerwatch." : "")
            + "ledgerwatch_owner");
  }

  void open(Style style) {
    open(style, dialect);
  }

  private void open(Style style, String dialectOrFile) {
    open(servers.settings(style, dialectOrFile));
  }

  private void open(StoreSettings settings) {
    servers.adapter.claim(settings, NEEDS);
    store = servers.adapter.open(settings);
    store.fill(new KeyRange(0, 3), "100".getBytes(UTF_8)).join();
  }

  /** The same store, for a plan with these endpoints. */
  private static Store openAt(String... endpoints) {
    return servers.adapter.open(
        servers.settings(Style.CONDITIONAL, dialect).at(List.of(endpoints)));
  }

  private String dialectWith(String lines) throws IOException {
    return Files.writeString(dir.resolve("own.properties"), "extends = " + dialect + "\n" + lines)
        .toString();
  }

  private static Connection lockAccount(long id) throws SQLException {
    Connection connection = servers.connect(PRIMARY);
    connection.setAutoCommit(false);
    OrdinaryLogin.sql(
        connection, "SELECT 1 FROM ledgerwatch.account WHERE id = " + id + " FOR UPDATE");
    return connection;
  }

  void awaitPosition(String copy, long position) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> store.newest(copy).join() == position);
  }

  static void awaitOnReplica(String query) {
    await().atMost(Duration.ofMinutes(1)).until(() -> !servers.sql(REPLICA, query).isEmpty());
  }

  /** Each write is {@code key:expected:value}, where an empty value is no row. */
  static Transactions transaction(String... writes) {
    Transactions batch = new Transactions(writes.length);
    for (String write : writes) {
      String[] parts = write.split(":", -1);
      batch.keys().add(Long.parseLong(parts[0]));
      batch.stamps().add(0);
      batch.expected().add(parts[1].isEmpty() ? null : parts[1].getBytes(UTF_8));
      batch.values().add(parts[2].isEmpty() ? null : parts[2].getBytes(UTF_8));
    }
    batch.end();
    return batch;
  }

  void commit(String... writes) {
    assertThat(store.commit(transaction(writes)).join().status(0))
        .isEqualTo(Commits.Status.COMMITTED);
  }

  void heartbeat() {
    commit(HEARTBEAT + ":" + (heartbeats == 0 ? "" : heartbeats) + ":" + ++heartbeats);
  }

  Snapshots.Snapshot snapshot(String copy) {
    return store.snapshots().orElseThrow().open(copy).join();
  }

  static List<String> accounts(Snapshots.Snapshot snapshot) {
    List<String> rows = new ArrayList<>();
    snapshot
        .scan(
            ACCOUNTS,
            page ->
                IntStream.range(0, page.size())
                    .forEach(i -> rows.add(page.keys().get(i) + ":" + text(page.values(), i))))
        .join();
    return rows;
  }

  private List<String> changes(String copy, long after, long through) {
    List<String> lines = new ArrayList<>();
    Consumer<Changes> list =
        page ->
            IntStream.range(0, page.size())
                .forEach(
                    i ->
                        lines.add(
                            "%d %d:%s:%s"
                                .formatted(
                                    page.versions().get(i),
                                    page.keys().get(i),
                                    text(page.before(), i),
                                    text(page.after(), i))));
    store.history().orElseThrow().changes(copy, ACCOUNTS, after, through, list).join();
    return lines;
  }

  private void assertFails(long after, long through, StoreException.Kind kind) {
    assertThatThrownBy(() -> changes("primary", after, through))
        .extracting(failure -> StoreException.of(failure).kind())
        .isEqualTo(kind);
  }

  private static String text(Values values, int i) {
    return values.isAbsent(i) ? "" : new String(values.get(i), UTF_8);
  }
}
