package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Many legs, currencies, holds and shared limits, on each real store. */
class OperationsIT {
  private static final String WRITE_SKEW = "postgresql-write-skew.toml";
  private static final String CARDS = "ledger/cards.toml";
  private static final String BANK = "bank={accounts=500,total=500000,currencies=2}";
  private static final String LOAD = "load={workers=8,rate=150,skew=0.5,legs=5,holds=0.5%s}";
  private static final String LIMITS = LOAD.formatted(",shared_limits=true");
  private static final Path LEDGERS = Program.ROOT.resolve("examples/ledger");

  @TempDir Path dir;

  @Test
  void postgresqlBreaksASharedLimitAtRepeatableRead() throws Exception {
    Program.assumeInstalled("psql");
    JsonNode violation = violationOf(WRITE_SKEW);

    assertThat(violation.get("kind").asString()).isEqualTo("broken-limit");
    assertThat(violation.get("transfers").get(0).get("version"))
        .isEqualTo(violation.get("first_bad_commit"));
  }

  @Test
  void postgresqlKeepsEverySharedLimitAtSerializable() throws Exception {
    Program.assumeInstalled("psql");
    expectPass(WRITE_SKEW, "store.options.isolation=serializable");
  }

  @Test
  void mysqlTakesThemAllAtSerializable() throws Exception {
    Program.assumeInstalled("mysqld");
    expectPass("mysql.toml", BANK, LIMITS, "store.options.isolation=serializable");
  }

  @Test
  void etcdTakesThemAll() throws Exception {
    Program.assumeInstalled("etcd");
    expectPass("etcd.toml", BANK, LIMITS);
  }

  @Test
  void mongodbTakesAllButSharedLimits() throws Exception {
    Program.assumeInstalled("mongod");
    expectPass("mongodb.toml", BANK, LOAD.formatted(""));
  }

  @Test
  void aSoundLedgerWithUuidKeysPasses() throws Exception {
    Program.assumeInstalled("psql");
    expectPass(CARDS);
  }

  @Test
  void doctorPaysWithinOneCurrencyAndUpToTheOverdraftLimit() throws Exception {
    Program.assumeInstalled("psql");
    String plan = LEDGERS.resolve("cards.toml").toString();

    assertThat(Program.ledgerwatch(dir, Map.of(), "doctor", plan).expect(0))
        .contains("refuses an overdraft only beyond 50");
  }

  @Test
  void aSoundLedgerOnMariadbPasses() throws Exception {
    Program.assumeInstalled("mariadbd");
    expectPass("ledger/mysql-cards.toml", "store.kind=mariadb");
  }

  @ParameterizedTest
  @CsvSource({"double-capture, wrong-amount", "unlocked-limit, broken-limit"})
  void aLedgersMistakeIsNamedAtItsCommit(String mistake, String kind) throws Exception {
    Program.assumeInstalled("psql");
    String script = LEDGERS.resolve("cards-" + mistake + ".sed").toString();
    String broken = Program.start(dir, "sed", "-f", script, LEDGERS + "/cards.sql").expect(0);

    JsonNode violation =
        violationOf(
            CARDS, "store.options.setup=" + Files.writeString(dir.resolve("broken.sql"), broken));

    assertThat(violation.get("kind").asString()).isEqualTo(kind);
    assertThat(violation.get("first_bad_commit").isNull()).isFalse();
  }

  private void expectPass(String plan, String... overrides) throws Exception {
    try (Run run = Run.openEnded(dir, plan, overrides)) {
      run.awaitLoad();
      run.finishAfter(600).expectPass();
    }
  }

  private JsonNode violationOf(String plan, String... overrides) throws Exception {
    try (Run run = Run.openEnded(dir, plan, overrides)) {
      run.awaitLoad();
      return run.finishAfter(3000).expectViolation();
    }
  }
}
