package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A Galera node leaves the cluster and still answers. Each finding is held against the binlogs. */
class GaleraOffChainIT {
  private static final Pattern RECEIPT =
      Pattern.compile("### SET\n###   @1=(\\d+)\n###   @2='(\\d+ \\d+ \\d+ [1-9]\\d*)'");

  @TempDir Path dir;

  @BeforeAll
  static void installed() {
    Program.assumeInstalled("mariadb-install-db", "wsrep_sst_rsync", "mariadb-binlog");
  }

  @Test
  void aMinorityIsNoFindingUntilItMakesItselfACluster() throws Exception {
    try (Run run = Run.light(dir, "mariadb.toml", "duration=2m")) {
      run.awaitLoad();
      sql(3, "SET GLOBAL wsrep_provider_options = 'gmcast.isolate=1'");
      long cutAt = committed(run);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  sql(3, "SHOW STATUS LIKE 'wsrep_ready'").endsWith("OFF")
                      && committed(run) > cutAt + 300);
      assertThat(run.report().get("violations")).isEmpty();
      sql(3, "SET GLOBAL wsrep_provider_options = 'pc.bootstrap=YES'");

      JsonNode violation = run.expectViolation();
      Map<String, String> own = transfers(3);
      Map<String, String> theirs = transfers(1);
      long lacked = theirs.keySet().stream().filter(one -> !own.containsKey(one)).count();
      own.keySet().removeAll(theirs.keySet());
      assertThat(run.report().get("violations")).hasSize(1);
      assertThat(violation.get("kind").asString()).isEqualTo("split-brain");
      assertThat(Run.texts(violation.get("copies"))).containsExactly("replica-2");
      // A binlog also has the few transfers whose replies the cut took.
      int unanswered = run.report().at("/transfers/unanswered").asInt();
      assertThat(own.values().stream().limit(1 + unanswered))
          .contains(violation.get("commit_label").asString());
      assertThat(violation.at("/lost/transfers").asInt())
          .isBetween(own.size() - unanswered, own.size());
      assertThat(
              Long.parseLong(
                  violation
                      .get("summary")
                      .asString()
                      .replaceAll(".*it lacks ([0-9,]+) .*", "$1")
                      .replace(",", "")))
          .isBetween(lacked - unanswered, lacked);
    }
  }

  @Test
  void aNodeThatIsVotedOutIsBlamedForItsOwnCommit() throws Exception {
    try (Run run = Run.light(dir, "mariadb.toml", "duration=2m")) {
      run.awaitLoad();
      // It may wait for a transfer that is ordered behind one which waits for it. No server sees
      // that deadlock, so it gives up soon and is sent again.
      String delete =
          "SET wsrep_on = OFF, innodb_lock_wait_timeout = 1;"
              + " DELETE FROM ledgerwatch.account WHERE id >= 1000; SELECT @@last_gtid";
      String gtid =
          await()
              .atMost(Duration.ofMinutes(1))
              .ignoreExceptionsInstanceOf(AssertionError.class)
              .until(() -> sql(3, delete), any -> true);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  sql(3, "SHOW STATUS LIKE 'wsrep_local_state_comment'").endsWith("Inconsistent"));

      JsonNode violation = run.expectViolation();
      assertThat(run.report().get("violations")).hasSize(1);
      assertThat(violation.get("kind").asString()).isEqualTo("malformed-row");
      assertThat(Run.texts(violation.get("copies"))).containsExactly("replica-2");
      assertThat(violation.get("commit_label").asString()).isEqualTo(gtid);
      assertThat(violation.get("accounts").findValuesAsString("account"))
          .startsWith("1000", "1001");
      String before = binlog(3).split("\tGTID " + gtid + " ", -1)[0];
      assertThat(before.substring(before.lastIndexOf("\tGTID ")))
          .startsWith("\tGTID 1-1-" + violation.get("good_through").asString() + " ");
    }
  }

  @Test
  void aNodeThatComesBackWithAFilterIsBlamedForTheTransfersThatItKeepsToItself() throws Exception {
    try (Run run = Run.light(dir, "mariadb.toml", "duration=2m", "--keep-store")) {
      run.awaitLoad();
      List<String> command = new ArrayList<>(Run.texts(run.member(3).get("command")));
      command.add("--binlog-ignore-db=ledgerwatch");
      run.stop(3);
      try (Program unused = new Program(dir, Map.of(), command)) {
        JsonNode violation = run.awaitOnlyViolation();
        assertThat(violation.get("kind").asString()).isEqualTo("split-brain");
        assertThat(Run.texts(violation.get("copies"))).containsExactly("replica-2");
        assertThat(violation.get("summary").asString()).contains("binlog_ignore_db");

        String receipts = "SELECT id, body FROM ledgerwatch.receipt WHERE body NOT LIKE '% 0'";
        Set<String> own = new HashSet<>(sql(3, receipts).lines().toList());
        sql(1, receipts).lines().forEach(own::remove);
        int unanswered = run.report().at("/transfers/unanswered").asInt();
        assertThat(violation.at("/lost/transfers").asInt())
            .isBetween(own.size() - unanswered, own.size());
      }
    }
  }

  private static long committed(Run run) {
    return run.report().at("/transfers/committed").asLong();
  }

  /** The GTID of each receipt in a node's binlog, in order. */
  private Map<String, String> transfers(int member) throws Exception {
    Map<String, String> gtids = new LinkedHashMap<>();
    for (String commit : binlog(member).split("\tGTID ", -1)) {
      RECEIPT
          .matcher(commit)
          .results()
          .forEach(
              row ->
                  gtids.put(
                      row.group(1) + " " + row.group(2), commit.substring(0, commit.indexOf(' '))));
    }
    return gtids;
  }

  private String binlog(int member) throws Exception {
    String files = "run/data/member-" + member + "/data/binlog.0*";
    return Program.start(dir, "sh", "-c", "mariadb-binlog --no-defaults -v " + files).expect(0);
  }

  /** As the server's owner, through its socket. */
  private String sql(int member, String statements) throws Exception {
    String socket = "--socket=run/data/member-" + member + "/data/server.sock";
    String user = "--user=" + System.getProperty("user.name");
    return Program.start(dir, "mariadb", "--no-defaults", socket, user, "-N", "-e", statements)
        .expect(0)
        .strip();
  }
}
