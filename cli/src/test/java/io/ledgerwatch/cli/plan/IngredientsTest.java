package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.cli.store.IngredientChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IngredientsTest {
  private static final PlanFile POSTGRESQL = PlanFile.of("plan", "store.kind = 'postgresql'");

  @Test
  void whatAJobPreparesIsRunAsAShapeBeforeIt() {
    String job = "define.ours={kind='upkeep', prepare=['first'], sql=['again']}";

    assertThat(ours("use=['ours'], " + job).store().settings().ingredients())
        .filteredOn(one -> !one.routine())
        .containsExactly(
            new Ingredient("ours", Ingredient.Kind.SHAPE, List.of("first")),
            new Ingredient("ours", Ingredient.Kind.UPKEEP, List.of("again")));
  }

  @Test
  void twoIngredientsThatDoNotGoTogetherAreRefused() {
    String shape = "define.ours={kind='shape', never_with=['vacuum'], sql=['x']}";

    assertThatThrownBy(() -> validate(ours("use=['vacuum', 'ours'], " + shape)))
        .hasMessageContaining("\"ours\" does not go with \"vacuum\"");
  }

  @ParameterizedTest
  @CsvSource({
    "mysql, functional-index, add-column-in-place",
    "mysql, multi-valued-index, add-column-in-place",
    "mongodb, hide-index, move-range",
    "mariadb, hashed-unique-key, rebuild-in-place"
  })
  void aJobIsRefusedBesideAShapeUnderWhichItCannotWork(String store, String shape, String job) {
    String plan = "store.kind='%s'\ningredients.use=['%s', '%s']".formatted(store, shape, job);

    assertThatThrownBy(() -> validate(PlanFile.of("plan", plan).plan()))
        .hasMessageContaining("\"%s\" does not go with \"%s\"".formatted(shape, job));
  }

  @Test
  void whatComesAlongMustBeMarkedForATeamsOwnClusterToo() {
    PlanFile file =
        POSTGRESQL
            .set("store.endpoints=['db:5432']")
            .set("ingredients.use=['vacuum']")
            .set(
                "ingredients.define.x={kind='shape', sql=['x'], always=true, requires=['vacuum']}");

    assertThatThrownBy(() -> validate(file.plan()))
        .hasMessageContainingAll("\"x\" needs a throwaway cluster", "ingredients.never");
    validate(file.set("ingredients.never=['x']").plan());
  }

  @Test
  void theServersProgramIsLookedForFromThePlansFolder(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("plan.toml");
    Files.writeString(file, "store = {kind = 'etcd', options.binary = 'bin/etcd'}");

    assertThat(PlanFile.read(file).plan().store().options())
        .containsEntry("binary", dir.resolve("bin/etcd").toString());
  }

  private static void validate(Plan plan) {
    new IngredientChecks().validate(plan);
  }

  private static Plan ours(String keys) {
    return PlanFile.of("plan", "store.kind='postgresql'\ningredients={" + keys + "}").plan();
  }

  @Test
  void aPlanThatNamesNoneHasOnlyTheRoutineStatementsThatItDoesNotForbid() {
    assertThat(
            POSTGRESQL.set("ingredients.never=['counts']").plan().store().settings().ingredients())
        .allMatch(Ingredient::routine)
        .extracting(Ingredient::name)
        .containsExactly("read-twice", "totals");
    assertThat(POSTGRESQL.plan().toToml()).doesNotContain("ingredients");
  }

  @Test
  void keysThatThePlanLeavesOutGetAValueThatSuitsEveryIngredient() {
    Plan plan =
        POSTGRESQL.set("ingredients.use=['read-then-write', 'serializable', 'even-load']").plan();

    assertThat(plan.store().style()).isEqualTo(Style.RELATIVE);
    assertThat(plan.store().options()).containsEntry("isolation", "serializable");
    assertThat(plan.bank().skew()).isZero();
    assertThat(plan.store().settings().ingredients())
        .filteredOn(one -> !one.routine())
        .extracting(Ingredient::name)
        .containsExactly("read-then-write");
    assertThat(PlanFile.of("again", plan.toToml()).plan().toToml()).isEqualTo(plan.toToml());
  }

  @Test
  void aTableBringsItsRuleAlongWithThePhrasesFilledIn() {
    assertThat(
            POSTGRESQL.set("ingredients.use=['entries']").plan().store().settings().ingredients())
        .filteredOn(one -> one.name().equals("entries-are-whole"))
        .singleElement()
        .matches(rule -> !rule.routine() && rule.sql().get(1).startsWith("SET LOCAL"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'merge'           | load.style=locking | needs load.style = relative, but it is locking
          'read-then-write' | store.options.isolation=read-committed | repeatable-read or serializable
          'read-committed', 'read-then-write' | seed=1 | but it is read-committed
          'ten-accounts'    | bank.accounts=11 | needs bank.accounts = 10
          'balance-index'   | store.endpoints=['db:5432'] | needs a throwaway cluster
          'row-security'    | checks=[{name='all', query='SELECT 1'}] | turns on row security
          'last-keys'       | store.options.setup=bank.sql | is written for Ledgerwatch's own tables
          'merge'           | ingredients.define.x={kind='shape', sql=['x'], always=true, requires=['merge'], never_with=['totals']} | does not go with "totals"
          'long-notes'      | seed=1 | requires entries too
          'merj'            | seed=1 | did you mean "merge"
          'merge'           | ingredients.never=['merge + vacum'] | did you mean "vacuum"
          'merge'           | ingredients.define.x={kind='upkeep'} | x.sql: is missing
          'merge'           | ingredients.define.x={kind='setting', needs={'hooks.on_violation'='x'}} | expected a key of bank
          """)
  void whatIsUnsafeOrUnknownIsRefused(String use, String setting, String cause) {
    assertThatThrownBy(
            () -> validate(POSTGRESQL.set("ingredients.use=[" + use + "]").set(setting).plan()))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void aTeamsOwnFileIsWrittenIntoThePlanThatARunKeeps(@TempDir Path dir) throws IOException {
    Path ours = dir.resolve("ours.toml");
    Files.writeString(ours, "[nightly]\nkind = 'upkeep'\nsql = ['VACUUM {account}']");
    Files.writeString(
        dir.resolve("plan.toml"),
        "store.kind = 'postgresql'\ningredients = { files = ['ours.toml'], use = ['nightly'] }");
    String kept = PlanFile.read(dir.resolve("plan.toml")).plan().toToml();
    Files.delete(ours);

    assertThat(PlanFile.of("kept", kept).plan().store().settings().ingredients())
        .filteredOn(one -> !one.routine())
        .flatExtracting(Ingredient::sql)
        .containsExactly("VACUUM {account}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mysql", "mariadb", "etcd", "mongodb"})
  void everyBundledIngredientIsOneThatItsAdapterTakes(String store) {
    for (IngredientDefinition one : IngredientReader.bundled(store).values()) {
      if (one.requires().isEmpty()) {
        String plan = "store.kind='%s'\ningredients.use=['%s']".formatted(store, one.name());
        Plan.Store read = PlanFile.of("plan", plan).plan().store();

        assertThatCode(() -> new IngredientChecks().validate(read)).doesNotThrowAnyException();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          mysql   | spelling | ALTER TABLE t FORCE     | has a statement that commits
          mariadb | spelling | set autocommit = 1      | has a statement that commits
          etcd    | spelling | failure {}              | has a failure branch
          etcd    | spelling | sucess {}               | is no request of etcd's
          etcd    | upkeep   | Defrag                  | names the unknown call Defrag
          mongodb | spelling | {commitTransaction: 1}  | ends its transaction
          mongodb | upkeep   | db.rows.drop()          | is no JSON object
          etcd    | statement | Status                 | takes no statement
          """)
  void anAdapterRefusesStatementsThatItCannotRunSafely(
      String store, String kind, String statement, String cause) {
    String plan =
        "store.kind='%s'\ningredients={use=['x'], define.x={kind='%s', sql=['%s']}}"
            .formatted(store, kind, statement);

    assertThatThrownBy(
            () -> new IngredientChecks().validate(PlanFile.of("plan", plan).plan().store()))
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mysql", "mariadb", "etcd", "mongodb"})
  void everyBundledIngredientThatTouchesTheServerCitesItsManual(String store) {
    assertThat(IngredientReader.bundled(store).values())
        .filteredOn(one -> one.kind() != Ingredient.Kind.SETTING || one.group().isEmpty())
        .isNotEmpty()
        .allMatch(one -> one.source().path("manual").asString("").startsWith("https://"));
  }
}
