package io.ledgerwatch.mariadb.cluster;

import static io.ledgerwatch.mariadb.cluster.TendedCluster.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.HaltNote;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.mariadb.MariaAdapter;
import io.ledgerwatch.mariadb.MysqlAdapter;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The operators on real servers, with no harness. */
class FailoverTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource
  void aSourceIsReplacedWithNoLossAndItsOwnCommitsAreNeverSeen(Product product) throws IOException {
    try (TendedCluster cluster = started(product, "semi-sync")) {
      int old = cluster.leader();
      execute(cluster.admin((old + 1) % 3), "STOP REPLICA IO_THREAD");
      insert(cluster, 1);
      execute(cluster.admin((old + 2) % 3), "STOP REPLICA IO_THREAD");
      assertThatThrownBy(
              () ->
                  cluster
                      .servers()
                      .get(old)
                      .once(Duration.ofSeconds(3), on -> Sql.update(on, insert(99))))
          .isInstanceOf(StoreException.class);
      cluster.kill(old);
      await("a new source", () -> cluster.leader() != old);
      assertThat(cluster.leader()).isEqualTo((old + 2) % 3);
      insert(cluster, 2);

      cluster.start(old);

      assertThat(firstAnswer(cluster, old)).containsExactly(1, 2);
      assertThat(cluster.folder(old).resolve("abandoned")).isNotEmptyDirectory();
      survivesTheRest(cluster);
      String history = "SELECT @@" + product.either("gtid_binlog_state", "gtid_executed");
      await(
          "the same sources in every binlog, cloned or not",
          () ->
              cluster.servers().stream()
                      .map(
                          one ->
                              one.once(LIMIT, on -> Sql.list(on, row -> row.getString(1), history)))
                      .map(state -> Set.of(state.get(0).split(",")))
                      .distinct()
                      .count()
                  == 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"MYSQL, semi-sync", "MYSQL, group", "MARIADB, semi-sync"})
  void aMemberThatStopsAtARowTooManyIsReported(Product product, String replication)
      throws IOException {
    try (TendedCluster cluster = started(product, replication)) {
      insert(cluster, 1);
      int other = (cluster.leader() + 1) % 3;
      await("the first row", () -> firstAnswer(cluster, other).contains(1));
      String unlock = product.either("DO 0", "SET GLOBAL super_read_only = OFF");
      cluster
          .admin(other)
          .once(
              LIMIT,
              on ->
                  Sql.update(on, unlock)
                      + Sql.update(on, "SET sql_log_bin = OFF")
                      + Sql.update(on, insert(2)));

      insert(cluster, 2);

      HaltNote note = HaltNote.of(cluster.folder(other));
      await("a note", () -> note.read().isPresent());
      assertThat(note.read().orElseThrow()).contains("error 1062", "ledgerwatch.t");
    }
  }

  @Test
  void aGroupGetsItsMembersBack() throws IOException {
    try (TendedCluster cluster = started(Product.MYSQL, "group")) {
      insert(cluster, 1);
      int old = cluster.leader();
      cluster.kill(old);
      insert(cluster, 2);

      cluster.start(old);

      assertThat(firstAnswer(cluster, old)).containsExactly(1, 2);
      survivesTheRest(cluster);
    }
  }

  @Test
  void aGroupInWhichAllWriteIsFoundedAgainThoughNoneHadAppliedAll() throws IOException {
    try (TendedCluster cluster =
        new TendedCluster(
            dir,
            Product.MYSQL,
            Map.of("replication", "group"),
            Map.of("group_replication_single_primary_mode", "OFF"))) {
      execute(cluster.admin(0), "CREATE DATABASE ledgerwatch");
      execute(cluster.admin(0), "CREATE TABLE ledgerwatch.a (id INT PRIMARY KEY)");
      execute(cluster.admin(0), "CREATE TABLE ledgerwatch.b (id INT PRIMARY KEY)");
      execute(
          cluster.admin(0),
          "CREATE VIEW ledgerwatch.t AS TABLE ledgerwatch.a UNION TABLE ledgerwatch.b");
      List<Connections> locks = new ArrayList<>();
      for (int member = 0; member < 3; member++) {
        assertThat(firstAnswer(cluster, member)).isEmpty();
        String lock = "LOCK TABLES ledgerwatch." + (member == 0 ? "b" : "a") + " READ";
        locks.add(cluster.admin(member).connections(LIMIT));
        locks.get(member).call(on -> Sql.update(on, lock));
      }
      execute(cluster.admin(0), "INSERT INTO ledgerwatch.a VALUES (1)");
      execute(cluster.admin(1), "INSERT INTO ledgerwatch.b VALUES (2)");

      cluster.kill(0, 1, 2);
      locks.forEach(Connections::close);
      cluster.start(0, 1, 2);

      assertThat(firstAnswer(cluster, cluster.leader())).containsExactly(1, 2);
    }
  }

  @Test
  void aMemberStartsThoughALossOfPowerHasEmptiedTheKeysThatItMade(@TempDir Path folder)
      throws IOException {
    try (TendedCluster cluster = new TendedCluster(folder, Product.MYSQL, Map.of(), Map.of())) {
      int replica = (cluster.leader() + 1) % 3;
      Path key = cluster.folder(replica).resolve("data/private_key.pem");
      cluster.kill(replica);
      Files.write(key, new byte[0]);
      cluster.start(replica);

      TendedCluster.await("a new key", () -> key.toFile().length() > 0);
      cluster.awaitWell();
    }
  }

  /** An ordered failover, the loss of the leader's disk, and a crash of all with one behind. */
  private static void survivesTheRest(TendedCluster cluster) throws IOException {
    cluster.awaitWell();
    int before = cluster.leader();
    cluster.local.failover(cluster.settings);
    int next = cluster.leader();
    assertThat(next).isNotEqualTo(before);
    insert(cluster, 3);

    cluster.awaitWell();
    cluster.wipe(next);
    cluster.start(next);
    assertThat(firstAnswer(cluster, next)).containsExactly(1, 2, 3);

    cluster.awaitWell();
    int behind = (cluster.leader() + 1) % 3;
    cluster.kill(behind);
    insert(cluster, 4);
    cluster.kill(0, 1, 2);
    cluster.start(0, 1, 2);
    for (int member = 0; member < 3; member++) {
      assertThat(firstAnswer(cluster, member)).containsExactly(1, 2, 3, 4);
      assertThat(HaltNote.of(cluster.folder(member)).read()).isEmpty();
    }
  }

  /** No member that is left has a commit of the lost one's origin. */
  @ParameterizedTest
  @EnumSource
  void aLostCommitIsReadAndNamedFromTheOldSourcesFiles(Product product) throws IOException {
    StoreAdapter adapter = product.either(new MariaAdapter(), new MysqlAdapter());
    try (TendedCluster cluster =
            new TendedCluster(dir, product, Map.of("replication", "async"), Map.of());
        Store store = adapter.open(cluster.settings)) {
      cluster.awaitWell();
      adapter.claim(cluster.settings, new StoreAdapter.Needs(4, 1, LIMIT, LIMIT));
      int old = cluster.leader();
      long start = store.newest(store.copies().get(old)).join();
      execute(cluster.admin(old), "INSERT INTO ledgerwatch.marker VALUES (0, 'beat')");
      for (int replica : List.of((old + 1) % 3, (old + 2) % 3)) {
        await("the marker", () -> store.newest(store.copies().get(replica)).join() > start);
        cluster.kill(replica);
      }
      execute(cluster.admin(old), "FLUSH LOCAL BINARY LOGS");
      String gtid = product.either("7-77-1", "77777777-7777-7777-7777-777777777777:1");
      String asAnother =
          product.either(
              "SET gtid_domain_id = 7, server_id = 77", "SET gtid_next = '" + gtid + "'");
      cluster
          .admin(old)
          .once(
              LIMIT,
              on ->
                  Sql.update(on, asAnother)
                      + Sql.update(on, "INSERT INTO ledgerwatch.account VALUES (1, 5)"));
      String copy = store.copies().get(old);
      List<Long> lost = new ArrayList<>();
      store
          .history()
          .orElseThrow()
          .changes(copy, KeyRange.single(1), start, store.newest(copy).join(), versionsInto(lost))
          .join();
      cluster.kill(old);
      cluster.start((old + 1) % 3, (old + 2) % 3);
      await("a new source", () -> cluster.leader() != old);
      cluster.start(old);
      cluster.awaitWell();

      List<Long> found = new ArrayList<>();
      AbandonedLogs logs = store.abandonedLogs().orElseThrow();
      logs.changes(KeyRange.single(1), start, versionsInto(found)).join();

      assertThat(cluster.folder(old).resolve("abandoned")).isNotEmptyDirectory();
      assertThat(found).hasSize(1).isEqualTo(lost);
      assertThat(adapter.label(cluster.settings, found.get(0))).isEqualTo(gtid);

      // An earlier cluster's files may have the same GTIDs, with other heartbeats.
      try (Stream<Path> files = Files.list(cluster.folder(old).resolve("abandoned"))) {
        for (Path file : files.toList()) {
          Files.writeString(
              file, Files.readString(file, ISO_8859_1).replace("beat", "BEAT"), ISO_8859_1);
        }
      }
      found.clear();
      logs.changes(KeyRange.single(1), start, versionsInto(found)).join();
      assertThat(found).isEmpty();
    }
  }

  private static Consumer<Changes> versionsInto(List<Long> versions) {
    return page -> Arrays.stream(page.versions().toArray()).forEach(versions::add);
  }

  private TendedCluster started(Product product, String replication) throws IOException {
    Map<String, String> options =
        replication.equals("group")
            ? Map.of("replication", replication)
            : Map.of("replication", replication, "failover_after", "6s");
    TendedCluster cluster = new TendedCluster(dir, product, options, Map.of());
    try {
      execute(cluster.admin(cluster.leader()), "CREATE DATABASE ledgerwatch");
      execute(cluster.admin(cluster.leader()), "CREATE TABLE ledgerwatch.t (id INT PRIMARY KEY)");
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  private static List<Integer> firstAnswer(TendedCluster cluster, int member) {
    String query = "SELECT id FROM ledgerwatch.t ORDER BY id";
    MariaServer server = cluster.servers().get(member);
    return Retry.until(
        LIMIT,
        "no answer",
        () -> server.once(LIMIT, on -> Sql.list(on, row -> row.getInt(1), query)));
  }

  private static void insert(TendedCluster cluster, int id) {
    execute(cluster.servers().get(cluster.leader()), insert(id));
  }

  private static String insert(int id) {
    return "INSERT INTO ledgerwatch.t VALUES (" + id + ")";
  }

  private static void execute(MariaServer server, String statement) {
    server.once(LIMIT, on -> Sql.update(on, statement));
  }
}
