package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.stores.OrdinaryLogin.PRIMARY;
import static io.ledgerwatch.cli.stores.OrdinaryLogin.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.testing.OtherPostgresql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Whole runs whose history is a journal. Each finding is held against the servers' own tables. */
class JournalRunsIT {

  @TempDir Path dir;
  private OrdinaryLogin servers;
  private Visitor visitor;
  private String chosen;
  private String cuts;

  @AfterEach
  void stop() throws Exception {
    if (servers != null) {
      servers.stop();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb"})
  void anOrdinaryLoginPassesDoctorAndARunAndCleansUp(String dialect) throws Exception {
    start(dialect, "sql");
    visitor.doctor(0, chosen);
    passes(chosen, "load.style=locking");
    assertThat(visitor.report().get("verified_through").propertyNames())
        .containsExactlyInAnyOrder("primary", "replica-1");
    assertThat(visitor.report().get("not_checked").toString()).contains("The history is a journal");
    visitor.clean(chosen);
    assertThat(
            servers.sql(
                PRIMARY,
                "SELECT 1 FROM information_schema.tables WHERE table_schema = 'ledgerwatch'"))
        .isEmpty();
  }

  @Test
  void aLoginThatCannotReadTheWalIsRefusedUntilThePlanChoosesTheJournal() throws Exception {
    start("postgresql", "postgresql");
    assertThat(visitor.refusals()).allMatch(said -> said.contains("store.options.journal = true"));
    visitor.doctor(0, chosen);
    passes(chosen);
  }

  @Test
  void cleanWithoutTheJournalOptionRemovesAJournalsTables() throws Exception {
    start("postgresql", "postgresql");
    passes(chosen);

    assertThat(visitor.clean()).contains("Nothing of Ledgerwatch's is left").doesNotContain("stay");
    assertThat(servers.sql(PRIMARY, "SELECT 1 FROM pg_namespace WHERE nspname = 'ledgerwatch'"))
        .isEmpty();
  }

  @Test
  void aJournalThatAPublicationWouldSendOnIsRefused() throws Exception {
    start("postgresql", "postgresql");
    servers.sql(PRIMARY, "CREATE PUBLICATION everything FOR ALL TABLES");

    assertThat(visitor.doctor(2, chosen, "store.options.downstream=everything"))
        .contains("the publication everything would send the journal's tables on");
  }

  @Test
  void triggersNameAWriteByHandThatIsUndoneAtOnce() throws Exception {
    start("postgresql", "postgresql");
    try (Program run = visitor.loadedRun(chosen)) {
      String edit = "UPDATE ledgerwatch.account SET balance = balance + %d WHERE id = 321";
      servers.sql(
          PRIMARY,
          "DO 'BEGIN %s; COMMIT; %s; END'".formatted(edit.formatted(7), edit.formatted(-7)));
      run.expect(1);
      JsonNode finding = visitor.report().at("/violations/0");
      assertThat(finding.get("kind").asString()).as(run.output()).isEqualTo("stray-write");
      assertThat(moves(lines(PRIMARY).get(finding.get("first_bad_commit").asLong())))
          .isEqualTo(Map.of(321L, 7L));
    }
  }

  @Test
  void aReplicaIsAuditedAsAFollowerOfTheKindSqlAndTheReportSaysWhyTransfersAborted()
      throws Exception {
    start("mariadb", "mariadb");
    String follower =
        "followers=[{name='copy', kind='sql', endpoints=['%s'], options={dialect='mariadb', atomic=true, %s}}]"
            .formatted(servers.endpoint(REPLICA), visitor.login());
    try (Program run =
        visitor.loadedRun(
            chosen,
            "store.endpoints=['%s']".formatted(servers.endpoint(PRIMARY)),
            follower,
            "checks=[{name='none', query='SELECT id FROM account WHERE balance < 0'}]")) {
      servers.sql(
          PRIMARY,
          "CREATE TRIGGER ledgerwatch.frozen BEFORE UPDATE ON ledgerwatch.account FOR EACH ROW IF NEW.id % 4 = 0 AND NEW.balance < OLD.balance + 6 THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'frozen'; END IF");
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> visitor.report().at("/coverage/errors").toString().contains("frozen"));
      String trigger = "SELECT 1 FROM information_schema.triggers WHERE trigger_name = 'frozen'";
      await().atMost(Duration.ofMinutes(1)).until(() -> !servers.sql(REPLICA, trigger).isEmpty());
      // The account is frozen, so no transfer can write over the edit before a snapshot reads it.
      servers.sql(REPLICA, "UPDATE ledgerwatch.account SET balance = balance + 7 WHERE id = 320");
      assertThat(run.expect(1)).containsPattern("error +[0-9,]+ of the store's replies: .*frozen");
      JsonNode finding = visitor.report().at("/violations/0");
      assertThat(Run.texts(finding.get("copies"))).containsExactly("copy");
      assertThat(finding.at("/accounts/0/account").asLong()).isEqualTo(320);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb"})
  void aCommitThatTheJournalLosesIsNamedAndNoBalanceIsCalledWrong(String kind) throws Exception {
    start(kind, kind);
    try (Program run = visitor.loadedRun(chosen)) {
      Map<Long, Long> lost =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(() -> loseATransfer(kind), moves -> !moves.isEmpty());
      run.expect(1);
      assertThat(visitor.report().get("violations")).as(run.output()).hasSize(1);
      JsonNode finding = visitor.report().at("/violations/0");
      assertThat(finding.get("kind").asString()).as(run.output()).isEqualTo("unlisted-commit");
      assertThat(legs(finding)).isEqualTo(lost);
      assertThat(finding.get("accounts")).isEmpty();
    }
  }

  @Test
  void aThrowawayPostgresql12PassesWithASpellingWhileItsPrimaryIsKilled() throws Exception {
    String binary = "store.options.binary=" + OtherPostgresql.bin(12).resolve("postgres");
    try (Run run =
        Run.light(dir, "journal-faults.toml", binary, "ingredients.use=['savepoints', 'vacuum']")) {
      assertThat(run.expectPass().get("faults")).hasSize(3);
    }
  }

  @Test
  void theRefusalOfALoginThatMayNotReadTheBinlogNamesTheJournal() throws Exception {
    start("mariadb", "mariadb");
    assertThat(visitor.doctor(2, "store.options.replication=async"))
        .contains("Access denied", "store.options.journal = true");
  }

  @Test
  void aThrowawayMariadbPassesWhileItsPrimaryIsKilled() throws Exception {
    Program.assumeInstalled("mariadb-install-db");
    String[] settings = {
      "store.kind=mariadb",
      "store.options.replication=semi-sync",
      "ingredients.use=['savepoints']",
      // This stops InnoDB's purge, which can abort MariaDB 10.11 after a kill. It still recovers.
      "store.settings.innodb_force_recovery=2"
    };
    try (Run run = Run.light(dir, "journal-faults.toml", settings)) {
      JsonNode report = run.expectPass();
      assertThat(report.get("faults")).hasSize(3);
      assertThat(report.get("not_checked").toString()).contains("The history is a journal");
    }
  }

  /** Old reads that the adapter made up gave bounds that ended before the edit. */
  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb"})
  void aBalanceThatIsChangedByHandIsNamedBetweenBoundsThatHoldTheEdit(String dialect)
      throws Exception {
    start(dialect, "sql");
    try (Program run = visitor.loadedRun(chosen)) {
      long before = servers.number(PRIMARY, "SELECT max(id) FROM " + cuts);
      servers.sql(PRIMARY, "UPDATE ledgerwatch.account SET balance = balance + 7 WHERE id = 321");
      long after =
          servers.number(
              PRIMARY,
              "SELECT max(id) + (SELECT count(*) FROM ledgerwatch.journal) + 1 FROM ledgerwatch.cut");
      run.expect(1);
      JsonNode finding = visitor.report().at("/violations/0");
      assertThat(finding.at("/accounts/0/account").asLong()).as(run.output()).isEqualTo(321);
      assertThat(finding.get("good_through").asLong()).as(run.output()).isLessThanOrEqualTo(after);
      assertThat(finding.get("bad_at").asLong()).as(run.output()).isGreaterThan(before);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb"})
  void aLostUpdateIsBlamedOnTheFirstCommitThatChangedTheTotal(String dialect) throws Exception {
    start(dialect, dialect);
    visitor
        .run(
            chosen,
            "load.style=read-write",
            // PostgreSQL takes one node's transfers of an account in turn, so a race needs two.
            "harness.worker_nodes=" + (dialect.equals("postgresql") ? 2 : 1),
            "bank.accounts=20",
            "load.workers=32",
            "load.rate=500",
            "duration=10m",
            "pass.min_load=0")
        .expect(1);
    JsonNode finding = visitor.report().at("/violations/0");
    long named = finding.get("first_bad_commit").asLong();
    assertThat(finding.get("kind").asString()).isEqualTo("wrong-amount");
    NavigableMap<Long, String> lines = lines(PRIMARY);
    assertThat(moves(lines.get(named)))
        .containsOnlyKeys(legs(finding).keySet())
        .isNotEqualTo(legs(finding));
    assertThat(lines.headMap(named).values())
        .allMatch(line -> moves(line).values().stream().mapToLong(Long::longValue).sum() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb"})
  void anAsynchronousFailoverIsBlamedOnTheFirstTransferThatOnlyTheOldPrimaryHas(String dialect)
      throws Exception {
    start(dialect, dialect);
    try (Program run = visitor.loadedRun(chosen)) {
      leaveTheReplicaBehind();
      servers.failOver();
      run.expect(1);
      NavigableMap<Long, String> survivors = lines(REPLICA);
      Map.Entry<Long, String> firstLost =
          lines(PRIMARY).tailMap(survivors.firstKey()).entrySet().stream()
              .filter(
                  line ->
                      !survivors.containsValue(line.getValue())
                          && !moves(line.getValue()).isEmpty())
              .findFirst()
              .orElseThrow();
      JsonNode finding = visitor.report().at("/violations/0");
      assertThat(finding.get("kind").asString()).as(run.output()).isEqualTo("lost-history");
      assertThat(legs(finding)).as(run.output() + firstLost).isEqualTo(moves(firstLost.getValue()));
    }
  }

  /**
   * Deletes one from the journal while no heartbeat can cut it, and gives its legs if there was
   * one.
   */
  private Map<Long, Long> loseATransfer(String kind) throws SQLException {
    String delete =
        kind.equals("postgresql")
            ? "DELETE FROM ledgerwatch.ledgerwatch_journal WHERE xid = (SELECT min(xid) FROM ledgerwatch.ledgerwatch_journal WHERE kind = 0) RETURNING CASE kind WHEN 0 THEN concat_ws(',', row_id, before, after) END"
            : "DELETE FROM ledgerwatch.journal WHERE body LIKE '%;%;%' ORDER BY id LIMIT 1 RETURNING body";
    try (Connection connection = servers.connect(PRIMARY)) {
      connection.setAutoCommit(false);
      OrdinaryLogin.sql(connection, "SELECT 1 FROM ledgerwatch.marker WHERE id = 0 FOR UPDATE");
      List<String> rows = OrdinaryLogin.sql(connection, delete);
      connection.commit();
      return moves(String.join(";", rows));
    }
  }

  private void passes(String... settings) throws Exception {
    try (Program run = visitor.loadedRun(settings)) {
      visitor.finish();
      run.expect(0);
    }
  }

  private void leaveTheReplicaBehind() throws SQLException {
    servers.stopReplicating();
    long stopped = servers.number(PRIMARY, "SELECT max(id) FROM " + cuts);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> servers.number(PRIMARY, "SELECT max(id) FROM " + cuts) > stopped + 100);
  }

  private void start(String dialect, String kind) throws Exception {
    servers = new OrdinaryLogin(dir, dialect);
    servers.start();
    visitor = servers.visitor(Files.createDirectory(dir.resolve("visitor")), kind);
    chosen = kind.equals("sql") ? "store.options.dialect=" + dialect : "store.options.journal=true";
    cuts = kind.equals("postgresql") ? "ledgerwatch.ledgerwatch_cut" : "ledgerwatch.cut";
  }

  /** The lines that a server's table of cuts still has, by their positions. */
  private NavigableMap<Long, String> lines(int server) throws SQLException {
    NavigableMap<Long, String> lines = new TreeMap<>();
    for (String cut : servers.sql(server, "SELECT concat(previous_id, ' ', body) FROM " + cuts)) {
      String[] words = cut.split("\\s", -1);
      IntStream.range(1, words.length)
          .forEach(line -> lines.put(Long.parseLong(words[0]) + line, words[line]));
    }
    return lines;
  }

  /** How far each account of a line moved. */
  private static Map<Long, Long> moves(String line) {
    return Stream.of(line.split(";", -1))
        .map(row -> row.split(",", -1))
        .filter(row -> row.length == 3 && Keys.table(Long.parseLong(row[0])) == Keys.ACCOUNTS)
        .collect(
            Collectors.toMap(
                row -> Long.parseLong(row[0]),
                row -> Long.parseLong(row[2]) - Long.parseLong(row[1])));
  }

  /** How far the transfer that a finding names should have moved its accounts. */
  private static Map<Long, Long> legs(JsonNode finding) {
    JsonNode transfer = finding.at("/transfers/0");
    long amount = transfer.get("amount").asLong();
    return Map.of(transfer.get("from").asLong(), -amount, transfer.get("to").asLong(), amount);
  }
}
