package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs against real PostgreSQL servers. */
class PostgresIT {
  private static final String EDIT =
      "UPDATE ledgerwatch.account SET balance = balance + 5 WHERE id = 7 RETURNING xmin";

  @TempDir Path dir;

  @BeforeAll
  static void installed() {
    Program.assumeInstalled("psql", "pg_config");
  }

  @Test
  void passesThroughAFailover() throws Exception {
    String kill = "faults=[{at='1s',action='kill',target='store-leader',for='3s'}]";
    try (Run run = Run.light(dir, "postgresql-faults.toml", "duration=5s", kill)) {
      run.expectPassAfterFaults(1);
    }
  }

  @Test
  void namesAnOutsideEditAsTheWalHasIt() throws Exception {
    try (Run run = Run.light(dir, "postgresql.toml")) {
      run.awaitLoad();
      String xid = edit(run.member(1));
      JsonNode violation = run.expectViolation();
      assertThat(Run.texts(violation.get("copies"))).contains("primary", "replica-1", "replica-2");
      assertCommitOf(xid, violation, run.member(1), "2");
    }
  }

  @Test
  void blamesTheSubscriberAloneForAnEditThere() throws Exception {
    try (Run run = Run.light(dir, "postgresql.toml")) {
      run.awaitLoad();
      String xid = edit(run.node("follower-1"));
      JsonNode violation = run.expectViolation();
      assertThat(Run.texts(violation.get("copies"))).containsExactly("follower");
      assertCommitOf(xid, violation, run.node("follower-1"), "1");
    }
  }

  @Test
  void printsTheBalancesOfAStandbyAsTheyAreNow() throws Exception {
    try (Run run = Run.openEnded(dir, "postgresql.toml", "bank.accounts=50", "bank.total=5000")) {
      run.awaitLoad();
      String lines =
          Program.ledgerwatch(dir, Map.of(), "balances", "run", "--copy", "replica-1").expect(0);
      assertThat(
              lines
                  .lines()
                  .filter(line -> line.matches("[0-9]+,[0-9]+"))
                  .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(',') + 1)))
                  .summaryStatistics())
          .returns(50L, LongSummaryStatistics::getCount)
          .returns(5000L, LongSummaryStatistics::getSum);
    }
  }

  /** Returns the id of the edit's transaction. */
  private String edit(JsonNode node) throws Exception {
    String url = "postgresql://postgres@" + node.get("address").asString() + "/postgres";
    return Program.start(dir, "psql", "-XAtq", url, "-c", EDIT).expect(0).strip();
  }

  private void assertCommitOf(String xid, JsonNode violation, JsonNode node, String timeline)
      throws Exception {
    assertThat(violation.get("accounts").findValuesAsString("account")).containsExactly("7");
    String label = violation.get("commit_label").asString();
    String waldump = Program.start(dir, "pg_config", "--bindir").expect(0).strip() + "/pg_waldump";
    String wal = node.get("data_dir").asString() + "/data/pg_wal";
    assertThat(Program.start(dir, waldump, "-p", wal, "-t", timeline, "-n1", "-s", label).expect(0))
        .containsPattern("tx: +" + xid + ", lsn: " + label + ", .* desc: COMMIT");
  }
}
