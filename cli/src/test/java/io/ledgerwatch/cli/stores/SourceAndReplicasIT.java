package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Release;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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

  @TempDir Path dir;

  @Test
  void mysqlsOwnTimeoutLosesWhatTheOldSourceAloneHad() throws Exception {
    Path mysqlbinlog = mysqlbinlog();
    try (Run run = Run.light(dir, "mysql-timeout.toml", "store.options.in_flight=12")) {
      JsonNode violation = run.expectViolation();
      List<String> kept = transfers(mysqlbinlog, "member-[23]/data");
      List<String> undone =
          transfers(mysqlbinlog, "member-1/*").stream().filter(it -> !kept.contains(it)).toList();

      assertThat(violation.get("kind").asString()).isEqualTo("lost-history");
      assertThat(violation.get("commit_label").asString()).isEqualTo(undone.get(0));
      // Those that were open at the kill were never acknowledged.
      assertThat(violation.at("/lost/transfers").asInt())
          .isBetween(undone.size() - 12, undone.size());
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

  /** The GTIDs of the commits that move money, in the binlogs of these folders. */
  private List<String> transfers(Path mysqlbinlog, String folders) throws Exception {
    String script = "\"$0\" --no-defaults -v run/data/" + folders + "/binlog.0*";
    String binlog = Program.start(dir, "sh", "-c", script, mysqlbinlog.toString()).expect(0);
    return Stream.of(binlog.split("GTID_NEXT= '"))
        .filter(commit -> commit.contains("### UPDATE `ledgerwatch`.`account`"))
        .map(commit -> commit.substring(0, commit.indexOf('\'')))
        .toList();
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
