package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Ingredient.Kind;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Ingredients;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs with ingredients, against real PostgreSQL servers. */
class IngredientsIT {
  /** Each try asks another query, so it could meet a bug of the server's planner by chance. */
  private static final String DRAWS_ITS_QUERY = "reports-agree";

  @TempDir Path dir;

  @BeforeAll
  static void installed() {
    Program.assumeInstalled("psql", "pg_config");
  }

  /** At repeatable read every spelling is safe, and no statement is tried again after a wait. */
  @Test
  void everyBundledSpellingCommitsUnderEveryShapeAndKeepsTheBooks() throws Exception {
    String use =
        Ingredients.NONE.known("postgresql").values().stream()
            .filter(one -> one.kind() == Kind.SPELLING || one.kind() == Kind.SHAPE)
            .filter(one -> one.requires().isEmpty())
            .filter(one -> one.leastRelease().isBelow(new Release(16, 0, 0)))
            .map(IngredientDefinition::name)
            .collect(Collectors.joining("', '", "ingredients.use=['", "']"));
    try (Run run =
        Run.openEnded(
            dir,
            "postgresql.toml",
            use,
            "store.options.isolation=repeatable-read",
            "load.fee=1",
            "load.fee_accounts=1000")) {
      run.awaitLoad();
      JsonNode report = run.finishOnceAllHaveWorked(500, any -> true).expectPass();

      assertThat(report.at("/coverage/ingredients"))
          .hasSizeGreaterThan(30)
          .allMatch(one -> one.get("worked").asLong() > 0);
    }
  }

  /**
   * The tables stay at rest, with no companion and no job that is not essential, since some of
   * those meet real bugs in some releases. So each rule and statement is tried, on the copies that
   * it is for.
   */
  @Test
  void everyBundledTableKeepsItsRuleAndEveryStatementIsAnswered() throws Exception {
    Collection<IngredientDefinition> all = Ingredients.NONE.known("postgresql").values();
    String use =
        names(
            all,
            one ->
                (one.kind() == Kind.TABLE
                        || (one.kind() == Kind.STATEMENT
                            && (!one.always() || one.requires().isEmpty()))
                        || (one.kind() == Kind.SHAPE && !one.requires().isEmpty()))
                    && one.leastRelease().isBelow(new Release(16, 0, 0)));
    String never =
        names(all, one -> one.kind() == Kind.COMPANION || one.name().equals(DRAWS_ITS_QUERY));
    try (Run run =
        Run.openEnded(
            dir, "postgresql.toml", "ingredients.use=" + use, "ingredients.never=" + never)) {
      run.awaitLoad();
      Predicate<JsonNode> asked =
          one ->
              one.get("kind").asString().equals("statement")
                  && !one.get("name").asString().matches("(periods|published).*");
      JsonNode report = run.finishOnceAllHaveWorked(3000, asked).expectPass();

      assertThat(report.at("/coverage/ingredients"))
          .filteredOn(asked)
          .hasSizeGreaterThan(15)
          .allMatch(one -> one.get("worked").asLong() > 0);
    }
  }

  @Test
  void aCompanionThatBreaksItsTablesRuleFailsTheRun() throws Exception {
    String use =
        "ingredients={use=['wallets', 'careless'], define.careless={kind='companion', requires=['wallets'],"
            + " sql=['INSERT INTO {schema}.deposit VALUES (99, 5)']}}";
    try (Run run = Run.openEnded(dir, "postgresql.toml", use)) {
      assertThat(run.expectViolation().get("id").asString())
          .isEqualTo("wrong-statement-each-deposit-has-its-wallet");
    }
  }

  @Test
  void aSpellingThatDropsALegFailsTheRunAndIsNamed() throws Exception {
    String careless =
        "ingredients={use=['update', 'careless', 'upsert', 'savepoints', 'returning'], define.careless={kind='spelling', sql=["
            + "'UPDATE {account} SET balance = balance + {change} WHERE id = {id} AND {change} < 0']}}";
    try (Run run = Run.openEnded(dir, "postgresql.toml", careless)) {
      assertThat(run.expectViolation().get("kind").asString()).isEqualTo("missing-leg");
      assertThat(dir.resolve("run/report.html")).content().contains("was written as careless");
    }
  }

  @Test
  void aSpellingThatFailsOnlyItsFirstTryDoesNotRefuseTheRun() throws Exception {
    String late =
        """
        ingredients={use=['late'], define.late={kind='spelling', prepare=['CREATE SEQUENCE {schema}.tries'], \
        sql=["SELECT 1 / (nextval('{schema}.tries') - 1)", \
        'UPDATE {account} SET balance = balance + {change} WHERE id = {id}']}}""";
    try (Run run = Run.openEnded(dir, "postgresql.toml", late)) {
      run.awaitLoad();

      assertThat(run.finishAfter(100).expectPass().at("/coverage/ingredients/0/worked").asLong())
          .isPositive();
    }
  }

  @Test
  void aSpellingNeverOverdrawsAndAJobThatAlwaysFailsBarsAPass() throws Exception {
    String use =
        "ingredients={use=['upsert', 'broken', 'quick'],"
            + " define.broken={kind='upkeep', rest='10ms', sql=['SELECT 1 / 0']},"
            + " define.quick={kind='upkeep', rest='10ms', sql=['VACUUM {account}']}}";
    try (Run run =
        Run.openEnded(dir, "postgresql.toml", use, "bank.accounts=10", "bank.total=50")) {
      run.awaitLoad();
      JsonNode report = run.finishAfter(500).expectInconclusive();
      JsonNode uses = report.at("/coverage/ingredients");

      assertThat(report.get("reasons"))
          .singleElement()
          .asString()
          .contains("too-little-load", "broken", "failed every time");
      assertThat(report.at("/transfers/verified")).isEqualTo(report.at("/transfers/committed"));
      assertThat(uses.at("/1/worked").asLong()).isZero();
      assertThat(uses.at("/1/error").asString()).contains("division by zero");
      assertThat(uses.at("/2/worked").asLong()).isPositive();
      assertThat(dir.resolve("run/report.html")).content().contains("broken failed every time");
    }
  }

  /** Here the store is well only once the job's counter has stood still for a second. */
  @Test
  void jobsRestWhileTheStoreIsSlowToRecover() throws Exception {
    Path unwell = dir.resolve("unwell");
    String busy =
        """
        ingredients={use=['busy'], define.busy={kind='upkeep', rest='10ms', \
        prepare=['CREATE SEQUENCE {schema}.turns'], sql=["SELECT nextval('{schema}.turns')"]}}""";
    try (Run run =
        Run.openEnded(
            dir,
            "postgresql.toml",
            busy,
            "store.commands.ready='test ! -e " + unwell + "'",
            "faults=[{after='ready', at='2s', action='pause', target='member-3', for='100ms'}]")) {
      run.awaitLoad();
      Files.createFile(unwell);
      String url = "postgresql://admin:%s@%s/postgres".formatted(run.password(), run.address(1));
      String query = "SELECT last_value FROM ledgerwatch.turns";
      Callable<Long> turns =
          () ->
              Long.valueOf(Program.start(dir, "psql", "-XAtq", url, "-c", query).expect(0).strip());
      AtomicLong last = new AtomicLong();
      await()
          .atMost(Duration.ofSeconds(25))
          .pollInterval(Duration.ofSeconds(1))
          .until(turns, now -> last.getAndSet(now) == now && now > 1);
      Files.delete(unwell);

      await().atMost(Duration.ofMinutes(1)).until(turns, now -> now > last.get());
      run.finishAfter(100).expectPass();
    }
  }

  /** The index is built with a function that leaves one row out, and which is then replaced. */
  @Test
  void aRoutineStatementFindsAnIndexThatLacksRows() throws Exception {
    Path file =
        Files.writeString(
            dir.resolve("lie.toml"),
            """
            [lying-index]
            kind = "table"
            sql = ['''
            CREATE TABLE {schema}.line AS SELECT generate_series(1, 100) AS amount;
            CREATE FUNCTION {schema}.same(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN nullif($1, 7); END';
            CREATE INDEX ON {schema}.line ({schema}.same(amount));
            CREATE OR REPLACE FUNCTION {schema}.same(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'
            ''']
            """);
    String use = "ingredients={use=['lying-index'], files=['" + file + "']}";
    try (Run run = Run.openEnded(dir, "postgresql.toml", use)) {
      JsonNode violation = run.expectViolation();

      assertThat(violation.get("kind").asString()).isEqualTo("wrong-statement");
      assertThat(violation.get("summary").asString()).contains("ledgerwatch.line");
    }
  }

  @Test
  void anIngredientOfALaterReleaseIsRefused() throws Exception {
    String use =
        "ingredients={use=['new'], define.new={kind='upkeep', least_release='99', sql=['x']}}";
    String plan = Program.ROOT.resolve("examples/postgresql.toml").toString();

    assertThat(Program.ledgerwatch(dir, Map.of(), "check", plan, "--set", use).expect(2))
        .contains("\"new\" needs release 99.0 or later");
  }

  private static String names(
      Collection<IngredientDefinition> all, Predicate<IngredientDefinition> which) {
    return all.stream()
        .filter(which)
        .map(IngredientDefinition::name)
        .collect(Collectors.joining("', '", "['", "']"));
  }
}
