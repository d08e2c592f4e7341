package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.report.LostPayments;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Throwaway MySQL, and MariaDB with replicas. The truth is taken from {@code mysqlbinlog}. */
class SourceAndReplicasIT {
  private static final String ISOLATE =
      "{after=\"ready\",at=\"2s\",action=\"isolate\",target=\"store-leader\",until=\"leader-changed\"}";
  private static final String CRASH =
      "{after=\"ready\",at=\"1s\",action=\"kill\",target=\"member\",for=\"1s\"}";

  private static final Pattern RECEIPT = Pattern.compile("@1=(\\d+)\\s+###\\s+@2='(\\d+) ");

  @TempDir Path dir;

  @Test
  void mysqlsOwnTimeoutLosesWhatTheOldSourceAloneHad() throws Exception {
    Path mysqlbinlog = mysqlbinlog();
    try (Run run = Run.light(dir, "mysql-timeout.toml", "store.options.in_flight=12")) {
      JsonNode violation = run.expectViolation();
      Map<String, String> onlyOnTheOld = transfers(mysqlbinlog, "member-1/*");
      onlyOnTheOld.keySet().removeAll(transfers(mysqlbinlog, "member-[23]/data").keySet());
      List<String> undone = List.copyOf(onlyOnTheOld.keySet());

      assertThat(violation.get("kind").asString()).isEqualTo("lost-history");
      assertThat(violation.get("commit_label").asString()).isEqualTo(undone.get(0));
      // Those that were open at the kill were never acknowledged.
      assertThat(violation.at("/lost/transfers").asInt())
          .isBetween(undone.size() - 12, undone.size());
      Set<String> listed = LostPayments.ids(dir.resolve("run"));
      assertThat(listed)
          .hasSize(violation.at("/lost/transfers").asInt())
          .isSubsetOf(onlyOnTheOld.values());
      String history = Program.ledgerwatch(dir, Map.of(), "history", "run").expect(0);
      assertThat(history.lines().filter(line -> line.contains("\"lost\":true")))
          .map(line -> line.split("\"", -1)[3])
          .containsExactlyInAnyOrderElementsOf(listed);
    }
  }

  @Test
  void aGroupPassesThoughItsPrimaryIsIsolatedAndAllCrash() throws Exception {
    mysqlbinlog();
    passes("mysql.toml", "store.options.replication=group");
  }

  @Test
  void soDoesMariadbWithSemiSynchronousReplicas() throws Exception {
    Program.assumeInstalled("mariadb-install-db", "mariadb-dump");
    passes("mariadb-replicas.toml", "store.options.replication=semi-sync");
  }

  private void passes(String example, String replication) throws Exception {
    try (Run run =
        Run.light(
            Files.createDirectory(dir.resolve("it's 03:00")),
            example,
            replication,
            "duration=8s",
            "pass.min_load=0.1",
            "faults=[" + ISOLATE + "," + CRASH + "]")) {
      JsonNode report = run.expectPass();
      assertThat(report.get("faults").findValuesAsString("detail")).containsExactly("", "");
      assertThat(report.get("verified_through").propertyNames()).hasSize(3);
    }
  }

  /** By their GTIDs, the ids of the transfers in the binlogs of these folders, in order. */
  private Map<String, String> transfers(Path mysqlbinlog, String folders) throws Exception {
    String script = "\"$0\" --no-defaults -v run/data/" + folders + "/binlog.0*";
    String binlog = Program.start(dir, "sh", "-c", script, mysqlbinlog.toString()).expect(0);
    return Stream.of(binlog.split("GTID_NEXT= '"))
        .filter(commit -> commit.contains("### UPDATE `ledgerwatch`.`account`"))
        .collect(
            Collectors.toMap(
                commit -> commit.substring(0, commit.indexOf('\'')),
                SourceAndReplicasIT::transferId,
                (one, same) -> one,
                LinkedHashMap::new));
  }

  /** A commit's last row is its receipt. */
  private static String transferId(String commit) {
    MatchResult receipt =
        RECEIPT.matcher(commit).results().reduce((earlier, later) -> later).orElseThrow();
    return new TransferId(
            Streams.ofSlotKey(Long.parseLong(receipt.group(1))), Long.parseLong(receipt.group(2)))
        .toString();
  }

  /** MariaDB has a program of that name too. */
  private static Path mysqlbinlog() {
    Optional<Path> found =
        Options.allOnPath("mysqlbinlog")
            .filter(
                each ->
                    Release.ask(each.toString(), "--version")
                        .matches("(?s).* Ver ([89]|\\d\\d)\\..*"))
            .findFirst();
    assumeTrue(System.getenv("CI") != null || found.isPresent(), "MySQL is not installed");
    return found.orElseThrow();
  }
}
