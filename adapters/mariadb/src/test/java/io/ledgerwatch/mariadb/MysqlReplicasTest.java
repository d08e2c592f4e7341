package io.ledgerwatch.mariadb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.mariadb.cluster.TendedCluster;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MysqlReplicasTest extends LedgersOnServers {
  MysqlReplicasTest() {
    super(Product.MYSQL, new MysqlAdapter());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "binlog_transaction_compression = ON",
        "gtid_next = 'AUTOMATIC:mend'",
        "binlog_rows_query_log_events = ON"
      })
  void aSessionsOwnWayOfLoggingIsRead(String setting) {
    long before = newest(0);
    sql(
        0,
        "SET SESSION " + setting,
        "CREATE TABLE IF NOT EXISTS mysql.others (id serial PRIMARY KEY, doc json)",
        "INSERT INTO mysql.others (doc) VALUES ('[1]')");
    String gtid = sql(0, "SET SESSION " + setting, EDIT);

    assertThat(history(0, before)).containsExactly(gtid + " 100 101");
    assertThat(history(1, before)).containsExactly(gtid + " 100 101");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SET GLOBAL replica_preserve_commit_order = OFF|SET GLOBAL replica_preserve_commit_order = ON|needs replica_preserve_commit_order = ON",
        "CHANGE REPLICATION FILTER REPLICATE_IGNORE_DB = (ledgerwatch)|CHANGE REPLICATION FILTER REPLICATE_IGNORE_DB = ()|by its replicate_ignore_db"
      })
  void aReplicaThatCannotBeAuditedIsRefused(String change, String undo, String words) {
    sql(2, "STOP REPLICA SQL_THREAD", change);
    try {
      assertThatThrownBy(() -> adapter.claim(settings, NEEDS)).hasMessageContaining(words);
    } finally {
      sql(2, "STOP REPLICA SQL_THREAD", undo, "START REPLICA");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 3})
  void aSnapshotThatWaitsForASwapOfTablesShowsTheCopiedRows(int copied) throws SQLException {
    Database database = Database.of(product, settings);
    try (Connection reader = cluster.admin(0).connections(LIMIT).take();
        Connection tool = cluster.admin(0).connections(LIMIT).take()) {
      Sql.execute(reader, "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ");
      database.beginSnapshot(reader);
      Sql.execute(reader, "ROLLBACK");
      Sql.execute(tool, "USE ledgerwatch");
      Sql.execute(tool, "CREATE TABLE next LIKE account");
      Sql.execute(tool, "LOCK TABLES account WRITE, next WRITE");
      FutureTask<Optional<String>> count =
          new FutureTask<>(
              () -> {
                database.beginSnapshot(reader);
                return Sql.text(reader, "SELECT count(balance) FROM ledgerwatch.account");
              });
      new Thread(count).start();
      String waiting =
          "SELECT 1 FROM information_schema.processlist WHERE state LIKE '%metadata lock'";
      TendedCluster.await(
          "the reader",
          () -> cluster.admin(0).once(LIMIT, on -> Sql.text(on, waiting)).isPresent());
      Sql.execute(tool, "INSERT INTO next SELECT * FROM account WHERE id < " + copied);
      Sql.execute(tool, "RENAME TABLE account TO former, next TO account");
      Sql.execute(tool, "DROP TABLE former");
      Sql.execute(tool, "UNLOCK TABLES");

      assertThat(count).succeedsWithin(LIMIT).isEqualTo(Optional.of(Integer.toString(copied)));
      assertThat(Stream.of(0, 1, 2).map(this::accountsShown)).containsOnly(copied);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gtidsThatAreOnlyDeclaredPurgedMoveNoPosition(boolean clonedSince) throws IOException {
    if (clonedSince) {
      cluster.wipe(1);
      cluster.start(1);
      cluster.awaitWell();
    }
    UUID gone = UUID.randomUUID();
    long before = newest(1);
    String history = store.state("replica-1").join().history();
    String first = sql(0, EDIT);
    long between = newest(1);
    for (int member = 2; member >= 0; member--) {
      sql(member, "SET GLOBAL gtid_purged = '+" + gone + ":1-3'", "FLUSH LOCAL BINARY LOGS");
    }
    store.close();
    store = adapter.open(settings);

    assertThat(newest(1)).isEqualTo(between);
    assertThat(store.state("replica-1").join().history()).isEqualTo(history);
    String second = sql(0, EDIT);
    assertThat(history(1, before)).containsExactly(first + " 100 101", second + " 101 102");
  }

  /**
   * A process that starts after the declaration cannot tell those GTIDs from the dump's, and counts
   * them. The audit finds its heartbeats again under a new history token, so it is enough that the
   * token changes, and that no process goes on with the old positions.
   */
  @Test
  void gtidsThatAreDeclaredAfterADumpNeverGiveOneHistoryTwoNumberings() throws Exception {
    try {
      cluster.untended(this::declareGtidsOfTheSourceAfterADump);
    } finally {
      cluster.wipe(1);
      cluster.start(1);
      cluster.awaitWell();
    }
  }

  private boolean declareGtidsOfTheSourceAfterADump() {
    sql(0, EDIT);
    newest(1);
    sql(
        1,
        "STOP REPLICA SQL_THREAD",
        "SET @dumped = @@global.gtid_executed",
        "RESET BINARY LOGS AND GTIDS",
        "SET GLOBAL gtid_purged = @dumped",
        "START REPLICA SQL_THREAD");
    String first = sql(0, EDIT);
    newest(1);
    CopyState loaded = store.state("replica-1").join();
    assertThat(history(1, loaded.historyStart())).containsExactly(first + " 101 102");

    String source = first.substring(0, first.indexOf(':'));
    sql(1, "SET GLOBAL gtid_purged = '+" + source + ":900001-900003'", "FLUSH LOCAL BINARY LOGS");
    long start = loaded.historyStart();
    RowHistory cached = store.history().orElseThrow();
    assertThat(
            List.of(
                store.newest("replica-1"),
                store.state("replica-1"),
                cached.changes("replica-1", KeyRange.ALL, start, start + 1, page -> {})))
        .allSatisfy(
            answer -> assertThatThrownBy(answer::join).hasMessageContaining("cannot be numbered"));

    store.close();
    store = adapter.open(settings);
    String second = sql(0, EDIT);
    CopyState renumbered = store.state("replica-1").join();
    assertThat(renumbered.history()).isNotEqualTo(loaded.history());
    assertThat(history(1, renumbered.historyStart()))
        .containsExactly(first + " 101 102", second + " 102 103");
    return true;
  }

  @Test
  @KnownIssue(
      value =
          "a throwaway replica drops what it acknowledged when it restarts, so it cannot help to choose a source",
      failsWith = "keeps its relay log")
  void aReplicaKeepsWhatItHasAcknowledgedThroughACrash() {
    String keeps = "SELECT 1 FROM dual WHERE @@sync_relay_log = 1 AND NOT @@relay_log_recovery";
    Optional<String> answer = cluster.admin(1).once(LIMIT, on -> Sql.text(on, keeps));

    assertThat(answer).as("keeps its relay log").isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTransferWhosePrepareOneMemberLacksGetsItsRowsFromAnother(boolean cloned) throws Exception {
    long prepared = commitWithoutItsPrepareOnTheReplica(cloned);

    assertThat(history(1, prepared)).containsExactly(sql(0) + " 100 101");
  }

  @Test
  void soItDoesWhileThatMembersBinlogNeverRests() throws Exception {
    long prepared = commitWithoutItsPrepareOnTheReplica(false);
    long committed = newest(1);
    AtomicBoolean read = new AtomicBoolean();
    FutureTask<Void> writer =
        new FutureTask<>(
            () -> {
              while (!read.get()) {
                sql(0, "DROP DATABASE IF EXISTS never_made", "DO SLEEP(0.1)");
              }
            },
            null);
    new Thread(writer).start();
    List<String> changes;
    try {
      changes = history(1, prepared, committed);
    } finally {
      read.set(true);
      writer.get();
    }

    assertThat(changes).singleElement().asString().endsWith(" 100 101");
  }

  /** Returns the replica's position before the commit. */
  private long commitWithoutItsPrepareOnTheReplica(boolean cloned) throws Exception {
    String name = "'ledgerwatch-7-1'";
    long prepared;
    try (Connection session = cluster.admin(0).connections(LIMIT).take()) {
      for (String step :
          List.of("XA START " + name, EDIT, "XA END " + name, "XA PREPARE " + name)) {
        Sql.execute(session, step);
      }
      newest(1);
      if (cloned) {
        cluster.wipe(1);
        cluster.start(1);
        cluster.awaitWell();
        store.close();
        store = adapter.open(settings);
      } else {
        purge(1);
      }
      prepared = newest(1);
      Sql.execute(session, "XA COMMIT " + name);
    }
    return prepared;
  }

  @Test
  void aStatementThatOpenedOnlyOtherDatabasesIsPassedOver() {
    auditTheSourceAlone();
    long before = newest(0);
    sql(
        0,
        "SET SESSION binlog_format = STATEMENT, auto_increment_increment = 2, lc_time_names = de_DE",
        "CREATE TABLE mysql.beats (id serial PRIMARY KEY, at datetime)",
        "INSERT INTO mysql.beats (at) VALUES (now())");
    String gtid = sql(0, EDIT);

    assertThat(history(0, before)).containsExactly(gtid + " 100 101");
  }

  @Test
  void ofSeveralChannelsTheFiltersOfThatFromAMemberCount() {
    String ignore = "CHANGE REPLICATION FILTER REPLICATE_IGNORE_DB = (%s) FOR CHANNEL '%s'";
    adapter.release(settings);
    sql(
        2,
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d FOR CHANNEL 'idle'"
            .formatted(cluster.admin(1).endpoint().port()),
        ignore.formatted("ledgerwatch", "idle"));
    try {
      assertThat(adapter.claim(settings, NEEDS)).isEmpty();
      newest(2);
      sql(2, "STOP REPLICA SQL_THREAD", ignore.formatted("ledgerwatch", ""));
      assertThatThrownBy(() -> adapter.claim(settings, NEEDS))
          .hasMessageContaining("by its replicate_ignore_db");
    } finally {
      sql(
          2,
          "STOP REPLICA",
          "RESET REPLICA ALL FOR CHANNEL 'idle'",
          ignore.formatted("", ""),
          "START REPLICA");
    }
  }

  @Test
  void noLoginIsSentToAReplicaThatThePlanDoesNotList(@TempDir Path dir) throws IOException {
    Path setup =
        Files.writeString(
            dir.resolve("bank.sql"),
            "CREATE TABLE account (id bigint PRIMARY KEY, balance bigint)");
    StoreSettings all = asAdmin("apart", dir).withOptions(Map.of("setup", setup.toString()));
    // The second member has super_read_only.
    StoreSettings two =
        new StoreSettings(all.endpoints().subList(0, 2), "apart", false, all.options());
    Connections.Work<Boolean> hasLogin =
        on -> Sql.text(on, "SELECT 1 FROM mysql.db WHERE db = 'apart'").isPresent();

    adapter.claim(two, NEEDS);
    newest(2);
    for (int member = 0; member < 3; member++) {
      assertThat(cluster.admin(member).once(LIMIT, hasLogin)).isFalse();
    }
    adapter.remove(two);
  }

  @Test
  void aSetupFromMysqldumpReachesTheReplicas(@TempDir Path dir) throws IOException {
    String dump =
        """
        SET @MYSQLDUMP_TEMP_LOG_BIN = @@SESSION.SQL_LOG_BIN;
        SET @@SESSION.SQL_LOG_BIN= 0;
        SET @@GLOBAL.GTID_PURGED=/*!80000 '+'*/ 'aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:1-9';
        CREATE TABLE account (id bigint PRIMARY KEY, balance bigint);
        """;
    StoreSettings admin =
        asAdmin("dumped", dir)
            .withOptions(
                Map.of("setup", Files.writeString(dir.resolve("dump.sql"), dump).toString()));
    adapter.claim(admin, NEEDS);
    newest(2);

    assertThat(
            cluster
                .admin(2)
                .<Optional<String>>once(LIMIT, on -> Sql.text(on, "SHOW TABLES FROM dumped")))
        .contains("account");
  }

  @Test
  void aServerThatLacksTheTablesAfterACloneHasBegunIsNotRead() {
    adapter.remove(settings);
    newest(2);
    store.snapshots().orElseThrow().open("replica-2").join().close();
    // The server counts the statement, though it refuses this donor.
    assertThatThrownBy(
            () ->
                sql(
                    2,
                    "CLONE INSTANCE FROM nobody@'127.0.0.1':"
                        + cluster.admin(2).endpoint().port()
                        + " IDENTIFIED BY ''"))
        .hasMessageContaining("clone_valid_donor_list");

    assertThatThrownBy(store.snapshots().orElseThrow().open("replica-2")::join)
        .hasMessageContaining("being replaced");
  }

  @Test
  void aPlanForAnotherKindOfClusterIsRefusedWithTheKeyToChange() {
    assertThatThrownBy(() -> new MariaAdapter().claim(settings, NEEDS))
        .hasMessageContaining("set store.kind = \"mysql\"");
    assertThatThrownBy(
            () -> adapter.claim(settings.withOptions(Map.of("replication", "group")), NEEDS))
        .hasMessageContaining("is in no group");
  }
}
