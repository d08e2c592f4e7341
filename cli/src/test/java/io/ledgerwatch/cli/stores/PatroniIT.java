package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.Program.processesOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.wire.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs against real PostgreSQL servers under real Patroni. */
class PatroniIT {
  private static final String PLAN = "postgresql-patroni.toml";
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Pattern RECORD =
      Pattern.compile("tx: +([0-9]+), lsn: (\\S+), .* desc: (\\w+)(.*)");

  private static final long SEGMENT_BYTES = 16 << 20;

  @TempDir Path dir;

  @BeforeEach
  void installed() {
    Program.assumeInstalled("psql", "pg_config", "patroni", "patronictl", "etcd", "curl");
  }

  @Test
  void passesThroughAnElectionAndASwitchover() throws Exception {
    String faults =
        "faults=[{at='1s',after='ready',action='isolate',target='store-leader',"
            + "until='leader-changed',for='90s'},{at='1s',after='ready',action='failover'}]";
    try (Run run = Run.light(dir, PLAN, "duration=5s", "pass.min_load=0.1", shortLease(), faults)) {
      JsonNode report = run.expectPass();
      assertThat(report.get("faults").findValuesAsString("action"))
          .containsExactly("isolate", "failover");
      assertThat(report.get("verified_through").propertyNames())
          .containsExactlyInAnyOrder("primary", "replica-1", "replica-2");
      assertThat(log(1)).contains("DCS is not accessible", "pg_rewind exit code=0");
      assertThat(walAfter(fork(), "run/data/member-1/abandoned-wal"))
          .as("what the rewind undid")
          .contains("CHECKPOINT_SHUTDOWN");
      assertThat(log(2) + log(3)).contains("promoted self to leader", "Demoting self (graceful)");
    }
  }

  @Test
  void namesAndCountsWhatAnIsolatedLeaderLosesWithoutSynchronousMode() throws Exception {
    String isolate = "faults=[{at='2s',action='isolate',target='member-1',for='30s'}]";
    try (Run run =
        Run.light(
            dir,
            PLAN,
            "duration=35s",
            "store.options.synchronous_mode=false",
            shortLease(),
            isolate)) {
      run.awaitLoad();
      String accounts = psql(run, "SELECT pg_relation_filenode('ledgerwatch.account')");
      await().atMost(PATIENCE).until(() -> log(1).contains("database system is shut down"));
      // pg_rewind will write over it.
      Program.start(dir, "cp", "-r", "run/data/member-1/data/pg_wal", "wal").expect(0);

      JsonNode violation = run.expectViolation();
      List<String> lost = transfersAfter(fork(), accounts);
      assertThat(violation.get("kind").asString()).isEqualTo("lost-history");
      assertThat(violation.get("commit_label").asString()).isEqualTo(lost.get(0));
      assertThat(violation.at("/lost/transfers").asInt())
          .isPositive()
          .isBetween(lost.size() - run.report().at("/transfers/unanswered").asInt(), lost.size());
      assertThat(run.report().at("/story/log_lines").findValuesAsString("text"))
          .anyMatch(line -> line.contains("[patroni] INFO: promoted self to leader"))
          .anyMatch(line -> line.contains("LOG:  selected new timeline"));
    }
  }

  @Test
  void admitsNoStrangerAndLeavesNoProcessEvenOfAPausedMember() throws Exception {
    String pause = "faults=[{at='1s',action='pause',target='member-3'}]";
    try (Run run = Run.openEnded(dir, PLAN, "store.settings.work_mem=7MB", pause)) {
      run.awaitFault();
      assertThat(psql(run, "SHOW work_mem")).isEqualTo("7MB");
      assertThat(Program.start(dir, "patronictl", "show-config").expect(0))
          .contains("ttl: 20", "synchronous_mode_strict: true", "use_pg_rewind: true");
      String etcd = "https://" + run.node("manager").get("address").asString() + "/version";
      assertThat(status("GET", etcd)).isEqualTo("000");
      assertThat(status("POST", "http://" + restOfFirstMember() + "/reload")).isEqualTo("401");

      List<ProcessHandle> all =
          Stream.of(run.member(1), run.member(2), run.member(3), run.node("manager"))
              .flatMap(node -> ProcessHandle.of(node.get("pid").asLong()).stream())
              .flatMap(root -> Stream.concat(Stream.of(root), root.descendants()))
              .toList();
      String server =
          Files.readAllLines(dir.resolve("run/data/member-3/data/postmaster.pid")).get(0);
      assertThat(all).map(ProcessHandle::pid).contains(Long.valueOf(server));
      assertThat(Path.of("/proc", server, "status")).content().contains("(stopped)");
      run.signalLauncher("KILL");
      // A zombie has no program.
      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> assertThat(all).allMatch(each -> each.info().command().isEmpty()));
      await().atMost(PATIENCE).until(() -> processesOf(dir.resolve("run")).isEmpty());
    }
  }

  @Test
  void refusesAShiftedClock() throws Exception {
    String plan = Program.ROOT.resolve("examples").resolve(PLAN).toString();
    String clock = "faults=[{at='1s',action='clock',target='store-leader'}]";
    assertThat(Program.ledgerwatch(dir, Map.of(), "check", plan, "--set", clock).expect(2))
        .contains("faults[0].action", "Patroni");
  }

  /** Only Patroni before 3.2 has one. */
  private String shortLease() throws Exception {
    String release = Program.start(dir, "patroni", "--version").expect(0).strip();
    return "store.options.ttl=" + (release.matches("patroni 3\\.[01]\\..*") ? "10s" : "20s");
  }

  private String log(int member) throws Exception {
    return Files.readString(dir.resolve("run/logs/member-" + member + ".log"));
  }

  private String psql(Run run, String query) throws Exception {
    String url = "postgresql://postgres@" + run.address(1) + "/postgres";
    return Program.start(dir, "psql", "-XAtq", url, "-c", query).expect(0).strip();
  }

  private String status(String method, String url) throws Exception {
    String curl = "curl -ks --noproxy '*' -o /dev/null -w '%{http_code}' -X \"$0\" \"$1\" || true";
    return Program.start(dir, "sh", "-c", curl, method, url).expect(0);
  }

  private String restOfFirstMember() {
    return Json.MAPPER
        .readTree(dir.resolve("run/data/postgresql/member-1.yml"))
        .at("/restapi/listen")
        .asString();
  }

  /** Where the successor left the first primary's timeline. */
  private String fork() throws Exception {
    return Files.readAllLines(dir.resolve("run/data/member-2/data/pg_wal/00000003.history"))
        .stream()
        .filter(line -> line.startsWith("2\t"))
        .map(line -> line.split("\t", -1)[1])
        .findFirst()
        .orElseThrow();
  }

  private String walAfter(String lsn, String folder) throws Exception {
    String waldump = Program.start(dir, "pg_config", "--bindir").expect(0).strip() + "/pg_waldump";
    // It ends with an error where the WAL does.
    return Program.start(dir, waldump, "-p", folder, "-t", "2", "-s", lsn).expect(1);
  }

  /**
   * The commits in the copied WAL from a position on that changed an account. Their changes may
   * come before that position, so the WAL is read from the start of its segment.
   */
  private List<String> transfersAfter(String lsn, String accounts) throws Exception {
    long segment = position(lsn) & -SEGMENT_BYTES;
    Matcher record =
        RECORD.matcher(walAfter("%X/%X".formatted(segment >>> 32, (int) segment), "wal"));
    Set<String> transfers = new HashSet<>();
    List<String> commits = new ArrayList<>();
    while (record.find()) {
      if (record.group(3).endsWith("UPDATE") && record.group(4).contains("/" + accounts + " ")) {
        transfers.add(record.group(1));
      } else if (record.group(3).equals("COMMIT")
          && transfers.contains(record.group(1))
          && position(record.group(2)) >= position(lsn)) {
        commits.add(record.group(2));
      }
    }
    return commits;
  }

  private static long position(String lsn) {
    String[] halves = lsn.split("/", -1);
    return Long.parseLong(halves[0], 16) << 32 | Long.parseLong(halves[1], 16);
  }
}
