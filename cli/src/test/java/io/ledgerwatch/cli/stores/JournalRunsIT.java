package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.stores.OrdinaryLogin.PRIMARY;
import static io.ledgerwatch.cli.stores.OrdinaryLogin.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Keys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Whole runs whose history is a journal. Each finding is held against the servers' own tables. */
class JournalRunsIT {
  private static final String NEWEST = "SELECT max(id) FROM ledgerwatch.cut";

  @TempDir Path dir;
  private OrdinaryLogin servers;
  private Visitor visitor;
  private String chosen;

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
    visitor.run(chosen, "load.style=locking").expect(0);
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
    visitor.run("store.options.journal=true").expect(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb"})
  void aThrowawayClusterPassesWhileItsPrimaryIsKilled(String kind) throws Exception {
    Program.assumeInstalled(kind.equals("postgresql") ? "pg_config" : "mariadb-install-db");
    String[] settings =
        kind.equals("postgresql")
            ? new String[0]
            : new String[] {"store.kind=mariadb", "store.options.replication=semi-sync"};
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
      long before = servers.number(PRIMARY, NEWEST);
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
    start(dialect, "sql");
    visitor
        .run(
            chosen,
            "load.style=read-write",
            "bank.accounts=20",
            "load.workers=32",
            "load.rate=500",
            "duration=10m",
            "pass.min_load=0")
        .expect(1);
    JsonNode finding = visitor.report().at("/violations/0");
    long amount = finding.at("/transfers/0/amount").asLong();
    long named = finding.get("first_bad_commit").asLong();
    assertThat(finding.get("kind").asString()).isEqualTo("wrong-amount");
    NavigableMap<Long, List<Long>> moves = moves(PRIMARY);
    assertThat(moves.get(named).stream().sorted()).isNotEqualTo(List.of(-amount, amount));
    assertThat(moves.headMap(named).values())
        .allMatch(legs -> legs.stream().mapToLong(Long::longValue).sum() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb"})
  void anAsynchronousFailoverIsBlamedOnACommitThatOnlyTheOldPrimaryHas(String dialect)
      throws Exception {
    start(dialect, "sql");
    try (Program run = visitor.loadedRun(chosen)) {
      servers.stopReplicating();
      long stopped = servers.number(PRIMARY, NEWEST);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> servers.number(PRIMARY, NEWEST) > stopped + 50);
      long kept = servers.number(REPLICA, NEWEST);
      servers.promoteReplica();
      run.expect(1);
      JsonNode finding = visitor.report().at("/violations/0");
      assertThat(finding.get("kind").asString()).as(run.output()).isEqualTo("lost-history");
      assertThat(finding.get("bad_at").asLong())
          .as(run.output())
          .isGreaterThan(kept)
          .isLessThanOrEqualTo(servers.number(PRIMARY, NEWEST));
      assertThat(finding.at("/lost/transfers").asLong()).isPositive();
    }
  }

  private void start(String dialect, String kind) throws Exception {
    servers = new OrdinaryLogin(dir, dialect);
    servers.start();
    visitor = servers.visitor(Files.createDirectory(dir.resolve("visitor")), kind);
    chosen = "store.options.dialect=" + dialect;
  }

  /** For each position that a server's table of cuts still has, how far each balance moved. */
  private NavigableMap<Long, List<Long>> moves(int server) throws SQLException {
    NavigableMap<Long, List<Long>> moves = new TreeMap<>();
    for (String cut :
        servers.sql(server, "SELECT concat(previous_id, ' ', body) FROM ledgerwatch.cut")) {
      String[] words = cut.split("\\s", -1);
      for (int line = 1; line < words.length; line++) {
        moves.put(
            Long.parseLong(words[0]) + line,
            Stream.of(words[line].split(";", -1))
                .map(row -> row.split(",", -1))
                .filter(
                    row -> row.length == 3 && Keys.table(Long.parseLong(row[0])) == Keys.ACCOUNTS)
                .map(row -> Long.parseLong(row[2]) - Long.parseLong(row[1]))
                .toList());
      }
    }
    return moves;
  }
}
