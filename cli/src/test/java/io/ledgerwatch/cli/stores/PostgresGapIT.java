package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A server that the user runs loses the history that the audit was reading. */
class PostgresGapIT {
  private static final String PLAN = "postgresql-own-cluster.toml";
  private static final String PASSWORD = UUID.randomUUID().toString();

  /** One more than the sequence number of the last transfer in a slot. */
  private static final String REACHED =
      "CASE WHEN body LIKE '% 0' THEN split_part(body, ' ', 2)::int ELSE split_part(body, ' ', 1)::int + 1 END";

  private static final Pattern COMMIT =
      Pattern.compile("tx: +(\\d+), lsn: (\\S+), .* desc: COMMIT");

  private static final String SHADOW =
      "CREATE TABLE ledgerwatch.shadow (LIKE ledgerwatch.account INCLUDING ALL);"
          + " INSERT INTO ledgerwatch.shadow TABLE ledgerwatch.account;";

  private static final String SWAP =
      "ALTER TABLE ledgerwatch.account RENAME TO old; ALTER TABLE ledgerwatch.shadow RENAME TO account;";

  @TempDir Path dir;
  private final Ports free = new Ports();
  private final List<Integer> ports = IntStream.generate(free).limit(2).boxed().toList();
  private ServerFolder folder;
  private String bin;

  @BeforeEach
  void startPrimary() throws Exception {
    Program.assumeInstalled("psql", "pg_config");
    bin = Program.start(dir, "pg_config", "--bindir").expect(0).strip() + "/";
    folder = new ServerFolder(dir);
    folder.write("password", PASSWORD);
    tool("initdb", "-NUpostgres", "-Ascram-sha-256", "--pwfile=password", "0");
    start(0);
  }

  @AfterEach
  void stopServers() throws Exception {
    for (int server = 0; folder != null && server < ports.size(); server++) {
      if (Files.exists(Path.of(folder.path(server + "/postmaster.pid")))) {
        tool("pg_ctl", "stop", "-mimmediate", "-D", "" + server);
      }
    }
    free.close();
  }

  @Test
  void aResetWalIsNamedAndCountedAsTheOldWalHasIt() throws Exception {
    try (Run run = run(1)) {
      run.awaitLoad();
      sql(0, "CHECKPOINT");
      goOn(run);
      expectTheResetAsTheServersShowIt(run, Optional.empty());
    }
  }

  @Test
  void aResetWalThatLeavesWholeCommitsIsCountedExactly() throws Exception {
    try (Run run = run(1)) {
      run.awaitLoad();
      checkpointWholeCommits();
      goOn(run);
      JsonNode violation = expectTheResetAsTheServersShowIt(run, Optional.empty());
      assertThat(violation.at("/lost/exact").asBoolean()).isTrue();
    }
  }

  /** A checkpoint under load writes each table at another moment. Here they are far apart. */
  @Test
  void aResetWalThatLeavesReceiptsWithoutTheirLegsIsPlacedAtTheFirstOfThose() throws Exception {
    try (Run run = run(1)) {
      run.awaitLoad();
      String accounts = "0/" + sql(0, "SELECT pg_relation_filepath('ledgerwatch.account')");
      checkpointWholeCommits();
      folder.start(List.of("cp", accounts, "earlier")).expect(0);
      goOn(run);
      long receiptsKeptThrough = checkpointWholeCommits();
      goOn(run);
      // Only receipts that the audit has read have a place.
      awaitVerified(run, receiptsKeptThrough);

      JsonNode violation = expectTheResetAsTheServersShowIt(run, Optional.of(accounts));
      assertThat(Long.parseLong(violation.get("bad_at").asString()))
          .isLessThan(receiptsKeptThrough);
    }
  }

  /**
   * Crashes the server and resets its WAL. Holds the finding against what that left, before any
   * client writes again, and against what recovery would have kept.
   *
   * @param older a file that goes back to its earlier copy
   */
  private JsonNode expectTheResetAsTheServersShowIt(Run run, Optional<String> older)
      throws Exception {
    tool("pg_ctl", "stop", "-mimmediate", "-D", "0");
    folder.start(List.of("cp", "-a", "0", "recovered")).expect(0);
    if (older.isPresent()) {
      folder.start(List.of("cp", "earlier", older.get())).expect(0);
    }
    tool("pg_resetwal", "-f", "0");
    folder.start(List.of("mv", "0", "1")).expect(0);
    start(1);
    // Rows that were written during the checkpoint show once their transaction ids come again.
    sql(1, "DO $$ BEGIN FOR n IN 1..5000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$");
    String receipts = "SELECT id || ' ' || " + REACHED;
    List<String> left = sql(1, receipts + " FROM ledgerwatch.receipt").lines().toList();
    Map<String, Long> leftBalances = balances(1);
    tool("pg_ctl", "stop", "-mfast", "-D", "1");
    folder.start(List.of("mv", "1", "0")).expect(0);
    start(0);

    JsonNode violation = run.expectViolation();
    folder.start(List.of("mv", "recovered", "1")).expect(0);
    String dump = bin + "pg_waldump -r Transaction 1/pg_wal/000000010000000000000001; :";
    String wal = folder.start(List.of("sh", "-c", dump)).expect(0);
    start(1);
    List<String[]> all =
        sql(1, receipts + ", xmin, body FROM ledgerwatch.receipt WHERE body NOT LIKE '% 0'")
            .lines()
            .map(row -> row.split("\\|", -1))
            .toList();
    List<String> lost =
        all.stream().filter(row -> !left.contains(row[0])).map(row -> row[1]).toList();
    Map<String, Long> right = balances(1);
    for (String[] row : all) {
      String[] receipt = row[2].split(" ", -1);
      long undone = lost.contains(row[1]) ? Long.parseLong(receipt[3]) : 0;
      right.merge(receipt[1], undone, Long::sum);
      right.merge(receipt[2], -undone, Long::sum);
    }
    right.entrySet().removeAll(leftBalances.entrySet());
    Set<String> wrong = right.keySet();
    List<String> ofWrongAccounts =
        all.stream()
            .filter(
                row -> Stream.of(row[2].split(" ", -1)).skip(1).limit(2).anyMatch(wrong::contains))
            .map(row -> row[1])
            .toList();
    List<MatchResult> commits = COMMIT.matcher(wal).results().toList();
    List<String> mayBeFirst = new ArrayList<>();
    for (MatchResult commit : commits) {
      if (lost.contains(commit.group(1)) || ofWrongAccounts.contains(commit.group(1))) {
        mayBeFirst.add(commit.group(2));
      }
      if (lost.contains(commit.group(1))) {
        break;
      }
    }
    assertThat(violation.get("kind").asString()).isEqualTo("lost-history");
    // With whole commits, that is the first whose receipt is gone.
    assertThat(mayBeFirst).contains(violation.get("commit_label").asString());
    assertThat(violation.at("/lost/exact").asBoolean()).isEqualTo(wrong.isEmpty());
    assertThat(violation.get("first_proven").asBoolean() && !wrong.isEmpty()).isFalse();
    int unanswered = run.report().at("/transfers/unanswered").asInt();
    assertThat(violation.at("/lost/transfers").asInt())
        .isBetween(lost.size() - unanswered, lost.size());
    return violation;
  }

  @Test
  void moneyMovedInTheGapAfterAPromotionIsNamedByItsAccounts() throws Exception {
    tool("pg_basebackup", "-NRcfast", "-d", link(0), "-D", "1");
    start(1);
    // With no free slot, the gap lasts until the money has moved.
    sql(
        1,
        "SELECT pg_create_physical_replication_slot('taken' || n) FROM generate_series(1, 10) n");
    try (Run run = run(2)) {
      run.awaitLoad();
      tool("pg_ctl", "stop", "-mfast", "-D", "0");
      sql(1, "SELECT pg_promote()");
      sql(
          1,
          "UPDATE ledgerwatch.account SET balance = balance + (CASE id WHEN 7 THEN 5 ELSE -5 END) WHERE id IN (7, 9)");
      sql(1, "SELECT pg_drop_replication_slot('taken' || n) FROM generate_series(1, 10) n");
      folder.write("0/standby.signal", "");
      start(0);

      JsonNode violation = run.expectViolation();
      assertThat(run.report().get("violations")).hasSize(1);
      assertThat(violation.get("kind").asString()).isEqualTo("stray-write");
      assertThat(Run.texts(violation.get("copies"))).containsExactly("primary", "replica-1");
      assertThat(
              violation
                  .get("accounts")
                  .valueStream()
                  .map(
                      one ->
                          one.get("account")
                              + " "
                              + (one.get("actual").asLong() - one.get("expected").asLong())))
          .containsExactly("7 5", "9 -5");
    }
  }

  @Test
  void aSoundSwapOfTheTableIsVerifiedAndPgUpgradeLosesHistory() throws Exception {
    tool(
        "initdb",
        "-NUpostgres",
        "-Ascram-sha-256",
        "--auth-local=trust",
        "--pwfile=password",
        "new");
    try (Run run = Run.openEnded(dir, PLAN, settings(1))) {
      run.awaitLoad();
      sql(0, "BEGIN; LOCK ledgerwatch.account;" + SHADOW + SWAP + "COMMIT");
      long swapped = Long.parseLong(sql(0, "SELECT pg_current_wal_lsn() - '0/0'"));
      awaitVerified(run, swapped);
      tool("pg_ctl", "stop", "-mfast", "-D", "0");
      folder.write("0/pg_hba.conf", "local all all trust");
      tool("pg_upgrade", "-NUpostgres", "-b", bin, "-d", "0", "-D", "new");
      folder.start(List.of("sh", "-c", "mv 0 old && mv new 0")).expect(0);
      start(0);
      goOn(run);

      run.finish().expectLostHistory();
      assertThat(run.report().get("violations")).isEmpty();
      assertThat(run.report().get("reasons").toString()).containsOnlyOnce("no member's history");
      assertThat(run.report().at("/verified_through/primary").asLong())
          .isGreaterThanOrEqualTo(swapped);
    }
  }

  @Test
  void aSwapThatLosesWritesIsTheFirstBadCommit() throws Exception {
    try (Run run = run(1)) {
      run.awaitLoad();
      sql(0, SHADOW);
      goOn(run);
      String xid = sql(0, SWAP + "SELECT txid_current()");

      String label = run.expectViolation().get("commit_label").asString();
      assertThat(tool("pg_waldump", "-p0/pg_wal", "-n1", "-s", label))
          .containsPattern("tx: +" + xid + ", .* desc: COMMIT");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TERM", "KILL"})
  void aRunThatEndsWhileItsServerIsDownLeavesNoSlot(String signal) throws Exception {
    String slots = "SELECT count(*) FROM pg_replication_slots WHERE NOT temporary";
    try (Run run = run(1)) {
      run.awaitLoad();
      tool("pg_ctl", "stop", "-mimmediate", "-D", "0");
      run.signalLauncher(signal);
    }
    assertThat(folder.start(List.of("ls", "0/pg_replslot")).expect(0)).contains("ledgerwatch_");
    start(0);
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> sql(0, slots).equals("0"));
  }

  /** Writers are held off, so that it has whole commits. Gives its place in the WAL. */
  private long checkpointWholeCommits() throws Exception {
    String place =
        sql(
            0,
            "BEGIN; LOCK ledgerwatch.account, ledgerwatch.receipt, ledgerwatch.marker IN SHARE MODE;"
                + " CHECKPOINT; COMMIT; SELECT redo_lsn - '0/0' FROM pg_control_checkpoint()");
    return Long.parseLong(place);
  }

  private Map<String, Long> balances(int server) throws Exception {
    Map<String, Long> balances = new HashMap<>();
    sql(server, "SELECT id, balance FROM ledgerwatch.account")
        .lines()
        .map(row -> row.split("\\|", -1))
        .forEach(row -> balances.put(row[0], Long.parseLong(row[1])));
    return balances;
  }

  private static void awaitVerified(Run run, long version) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> run.report().at("/verified_through/primary").asLong(0) > version);
  }

  private static void goOn(Run run) throws Exception {
    long committed = run.report().at("/transfers/committed").asLong();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> run.report().at("/transfers/committed").asLong() > committed + 250);
  }

  private Run run(int servers) throws IOException {
    return Run.light(dir, PLAN, settings(servers));
  }

  private String[] settings(int servers) throws IOException {
    return new String[] {
      ports.stream()
          .limit(servers)
          .map(port -> "'127.0.0.1:" + port + "'")
          .collect(Collectors.joining(",", "store.endpoints=[", "]")),
      // So many slots that none is used twice, and the receipts list every transfer.
      "load.workers=256",
      "store.options.user_file=" + Files.writeString(dir.resolve("user"), "postgres"),
      "store.options.password_file=" + Files.writeString(dir.resolve("password"), PASSWORD)
    };
  }

  private void start(int server) throws Exception {
    folder.write(
        server + "/postgresql.auto.conf",
        """
        listen_addresses = '127.0.0.1'
        port = %d
        unix_socket_directories = ''
        wal_level = logical
        max_connections = 200
        hot_standby_feedback = on
        primary_conninfo = '%s'
        """
            .formatted(ports.get(server), link(1 - server)));
    tool("pg_ctl", "start", "-D", "" + server, "-l", server + ".log");
  }

  private String sql(int server, String statement) throws Exception {
    return tool("psql", "-XAtq", "-d", link(server), "-c", statement).strip();
  }

  private String link(int server) {
    return "host=127.0.0.1 port=%d user=postgres password=%s"
        .formatted(ports.get(server), PASSWORD);
  }

  private String tool(String name, String... arguments) throws Exception {
    return folder
        .start(Stream.concat(Stream.of(bin + name), Stream.of(arguments)).toList())
        .expect(0);
  }
}
