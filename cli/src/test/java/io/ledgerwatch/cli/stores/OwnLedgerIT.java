package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The example of a team's own ledger, sound and broken. */
class OwnLedgerIT {
  private static final String PLAN = "ledger/ledger.toml";

  @TempDir Path dir;

  @BeforeAll
  static void installed() {
    Program.assumeInstalled("psql", "patroni", "etcd");
  }

  @Test
  void passesThroughAPoolerThatFollowsAFailover() throws Exception {
    try (Run run =
        Run.openEnded(dir, PLAN, "store.options.ttl=5s", "faults=[{at='1s',action='failover'}]")) {
      run.awaitFault();

      JsonNode report = run.finishAfter(1000).expectPass();

      assertThat(report.get("faults")).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"lost-entry, failed-check", "pays-twice, repeated-commit", "lost-fee, missing-leg"})
  void findsWhatIsBroken(String variant, String kind) throws Exception {
    Path example = Program.ROOT.resolve("examples/ledger");
    String broken =
        Program.start(dir, "sed", "-f", example + "/" + variant + ".sed", example + "/bank.sql")
            .expect(0);
    String options =
        "store.options={setup='%s',account_table='wallet',account_id='number',account_balance='funds'}"
            .formatted(Files.writeString(dir.resolve("broken.sql"), broken));

    try (Run run = Run.openEnded(dir, PLAN, options, "faults=[]")) {
      run.awaitLoad();
      assertThat(run.finishAfter(500).expectViolation().get("kind").asString()).isEqualTo(kind);
    }
  }
}
