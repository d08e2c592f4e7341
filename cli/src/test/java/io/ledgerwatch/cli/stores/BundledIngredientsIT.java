package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Ingredient.Kind;
import io.ledgerwatch.cli.plan.IngredientDefinition;
import io.ledgerwatch.cli.plan.Ingredients;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs with the ingredients of MySQL, etcd and MongoDB. {@link IngredientsIT} has PostgreSQL's. */
class BundledIngredientsIT {
  @TempDir Path dir;

  @Test
  void everySpellingAndStatementOfMysqlWorksAndKeepsTheBooks() throws Exception {
    Program.assumeInstalled("mysql_migrate_keyring");
    expectAllWork("mysql", Set.of(Kind.SPELLING, Kind.STATEMENT));
  }

  @Test
  void transfersThatAKilledWorkerLeavesPreparedAreRolledBackAndSettled() throws Exception {
    Program.assumeInstalled("mysql_migrate_keyring");
    String kill = "faults=[{at='2s', action='kill', target='worker', for='1s'}]";
    try (Run run =
        Run.light(
            dir,
            "mysql.toml",
            "store.options.two_phase=true",
            "duration=6s",
            "load.rate=max",
            "pass.min_load=0",
            kill)) {
      assertThat(run.expectPass().at("/transfers/were_unknown").asLong()).isPositive();
    }
  }

  @Test
  void everySpellingOfEtcdWorksAndKeepsTheBooks() throws Exception {
    Program.assumeInstalled("etcd");
    expectAllWork("etcd", Set.of(Kind.SPELLING));
  }

  @Test
  void everySpellingOfMongodbWorksUnderEveryShapeAndKeepsTheBooks() throws Exception {
    Program.assumeInstalled("mongod");
    expectAllWork("mongodb", Set.of(Kind.SPELLING, Kind.SHAPE, Kind.STATEMENT));
  }

  @Test
  void holdsCommitBesideASpellingOnMongodbAndACompanionIsOneTransaction() throws Exception {
    Program.assumeInstalled("mongod");
    try (Run run =
        Run.openEnded(
            dir,
            "mongodb.toml",
            "ingredients.use=['increment', 'holds', 'orders']",
            "bank.accounts=100",
            "load.skew=0",
            "pass.min_load=0")) {
      run.awaitLoad();

      assertThat(run.finishAfter(800).expectPass().at("/coverage/ingredients"))
          .allMatch(one -> one.get("worked").asLong() > 0);
    }
  }

  @Test
  void aLegThatMatchesNoDocumentIsCommittedAndFound() throws Exception {
    Program.assumeInstalled("mongod");
    String careless =
        """
        ingredients={use=['careless'], define.careless={kind='spelling', sql=['{update: "{rows}", \
        updates: [{q: {_id: "{id}", $expr: {$lt: [{change}, 0]}}, u: {$inc: {value: {change}}}}]}']}}""";
    try (Run run = Run.openEnded(dir, "mongodb.toml", careless)) {
      assertThat(run.expectViolation().get("kind").asString()).isEqualTo("missing-leg");
    }
  }

  private void expectAllWork(String store, Set<Kind> kinds) throws Exception {
    String use =
        Ingredients.NONE.known(store).values().stream()
            .filter(one -> kinds.contains(one.kind()) && one.requires().isEmpty())
            .map(IngredientDefinition::name)
            .collect(Collectors.joining("', '", "ingredients.use=['", "']"));
    try (Run run = Run.openEnded(dir, store + ".toml", use, "load.skew=0", "pass.min_load=0")) {
      run.awaitLoad();
      JsonNode report = run.finishAfter(300).expectPass();

      assertThat(report.at("/coverage/ingredients"))
          .hasSizeGreaterThan(10)
          .allMatch(one -> one.get("worked").asLong() > 0);
    }
  }
}
