package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Plans that ask for far more than any machine carries. The times are in tools/bench. */
@Tag("own-cores")
class OverloadIT {
  @TempDir Path dir;

  @Test
  void onPostgresql() throws Exception {
    allThatCommitsIsVerifiedAndTheReasonSaysWhatToChange("postgresql.toml", "pg_config");
  }

  @Test
  void onMariadb() throws Exception {
    allThatCommitsIsVerifiedAndTheReasonSaysWhatToChange("mariadb.toml", "wsrep_sst_rsync");
  }

  @Test
  void onEtcd() throws Exception {
    allThatCommitsIsVerifiedAndTheReasonSaysWhatToChange("etcd.toml", "etcd");
  }

  @Test
  void onMongodb() throws Exception {
    allThatCommitsIsVerifiedAndTheReasonSaysWhatToChange("mongodb.toml", "mongod");
  }

  private void allThatCommitsIsVerifiedAndTheReasonSaysWhatToChange(String plan, String program)
      throws Exception {
    Program.assumeInstalled(program);
    try (Run run = overloaded(plan)) {
      JsonNode report = run.expectInconclusive();

      assertThat(report.get("reasons").findValuesAsString("code"))
          .containsExactly("too-little-load");
      assertThat(report.at("/reasons/0/text").asString()).contains("set the pace", "load.rate");
      assertThat(report.at("/now/pace/set_by").asString()).isIn("store", "audit");
      assertThat(report.at("/transfers/verified").asLong())
          .isPositive()
          .isEqualTo(report.at("/transfers/committed").asLong());
      assertThat(Files.readString(dir.resolve("run/metrics.prom")))
          .contains("ledgerwatch_stage_lag_seconds{stage=\"history of primary\"}");
    }
  }

  @Test
  void aBugIsNamedAtItsCommit() throws Exception {
    try (Run run = overloaded("benchmark.toml", "bugs=[{name='lost-update',at='3s'}]")) {
      String named = run.expectViolation().get("first_bad_commit").asString();

      assertThat(Files.readString(dir.resolve("run/planted.jsonl")))
          .contains("\"version\":\"" + named + "\"");
    }
  }

  private Run overloaded(String plan, String... more) throws IOException {
    List<String> settings =
        new ArrayList<>(
            List.of(
                "duration=6s",
                "load.rate=10000000",
                "load.workers=16",
                "bank.accounts=20000",
                "harness.worker_nodes=2"));
    settings.addAll(List.of(more));
    return new Run(dir, plan, settings.toArray(String[]::new));
  }
}
