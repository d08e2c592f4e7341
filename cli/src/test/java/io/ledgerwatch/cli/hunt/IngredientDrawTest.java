package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.report.RunFigures;
import io.ledgerwatch.report.view.RunResult;
import io.ledgerwatch.testing.KnownIssue;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ingredients that a campaign draws. No server is needed. */
class IngredientDrawTest {
  private static final PlanFile BASE =
      PlanFile.of(
          "plan",
          """
          [ingredients.define]
          small = { kind = "setting", group = "size", needs = { "bank.accounts" = 100 } }
          large = { kind = "setting", group = "size", needs = { "bank.accounts" = 9000 } }
          hot = { kind = "setting", needs = { "load.skew" = 1.5 } }
          even = { kind = "setting", needs = { "load.skew" = 0 } }
          dear = { kind = "setting", needs = { "load.max_amount" = 50 } }
          """);

  @Test
  void eachSeedHasOneOfAGroupAndIsAPlanThatReadsBackTheSame() {
    assertThat(plans(BASE))
        .isEqualTo(plans(BASE))
        .allSatisfy(
            plan -> {
              assertThat(plan.bank().accounts())
                  .isEqualTo(names(plan).contains("small") ? 100 : 9000);
              assertThat(PlanFile.of("seed", plan.toToml()).plan()).isEqualTo(plan);
            })
        .noneMatch(plan -> names(plan).containsAll(List.of("hot", "even")))
        .flatExtracting(IngredientDrawTest::names)
        .containsOnly("small", "large", "hot", "even", "dear");
  }

  @Test
  void whatThePlanSetsItselfIsNotDrawnOver() {
    PlanFile file = BASE.set("bank.accounts=100").set("load.skew=0.9");

    assertThat(plans(file)).flatExtracting(IngredientDrawTest::names).containsOnly("dear");
    assertThat(new IngredientDraw(file).leftOut())
        .contains("large, small: the plan sets bank.accounts itself");
  }

  @Test
  void anIngredientOfWeightZeroIsNeverDrawn() {
    PlanFile file = BASE.set("ingredients.define.dear.weight=0");

    assertThat(new IngredientDraw(file).names()).contains("hot").doesNotContain("dear");
  }

  @Test
  void aSeedNeedsATenthOfTheTransfersThatThePlanNames() {
    assertThat(plans(BASE.set("load.rate=500")))
        .allMatch(plan -> plan.pass().minTransfers() == 750)
        .allMatch(plan -> PlanFile.of("seed", plan.toToml()).plan().equals(plan));
  }

  @Test
  @KnownIssue(
      value = "a seed whose plan sets no rate needs no number of transfers",
      failsWith = "the transfers that seeds need")
  void soDoesOneWhosePlanSetsNoRate() {
    assertThat(plans(BASE))
        .as("the transfers that seeds need")
        .anyMatch(plan -> plan.pass().minTransfers() > 0);
  }

  @Test
  void seedsAreShortUnlessThePlanSaysHowLong() {
    assertThat(plans(BASE)).allMatch(plan -> plan.duration().toSeconds() == 15);
    assertThat(plans(BASE.set("duration=60s"))).allMatch(plan -> plan.duration().toSeconds() == 60);
  }

  @Test
  void halfOfTheSeedsAreCalmAndSixteenStillHaveEachMoveThatIsTakenInTurn() {
    PlanFile file = PlanFile.of("plan", "store.kind = 'etcd'").set("ingredients.draw=['holds']");
    IngredientDraw draw = new IngredientDraw(file);

    assertThat(draw.plan(2).duration()).as("the first").hasSeconds(15);
    assertThat(draw.plan(4).duration()).hasSeconds(10);
    assertThat(LongStream.range(21, 37).filter(seed -> !draw.isCalm(seed)).map(seed -> seed % 8))
        .containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L);
    for (String key : List.of("duration=15s", "ingredients.draw=[]")) {
      assertThat(LongStream.range(1, 9)).noneMatch(new IngredientDraw(file.set(key))::isCalm);
    }
  }

  @Test
  void aReasonThatLeavesManyOutGivesOnlyTheirNumber() {
    PlanFile own = PlanFile.of("plan", "store = {kind = 'postgresql', endpoints = ['db:5432']}");

    assertThat(new IngredientDraw(own).leftOut())
        .singleElement()
        .asString()
        .matches("[0-9]+ ingredients: on your own cluster.*");
  }

  @Test
  void oneFailureThatNamesItsSpellingKeepsThatOutAndNoOther() {
    IngredientDraw draw =
        new IngredientDraw(
            PlanFile.of("plan", "store.kind = 'etcd'")
                .set("ingredients.draw=['put', 'nested', 'with-a-note']"));
    List<String> all = List.of("put", "nested", "with-a-note");
    draw.learn(result(1, all, "missing-leg, written as nested"));

    List<String> drawn =
        LongStream.range(2, 102).mapToObj(draw::plan).flatMap(one -> names(one).stream()).toList();

    assertThat(drawn).filteredOn("nested"::equals).hasSizeLessThan(10);
    assertThat(drawn).filteredOn("put"::equals).hasSizeGreaterThan(30);
  }

  @Test
  void aTableIsKeptOutOnlyOnceItsRuleHasFailedOften() {
    IngredientDraw draw =
        new IngredientDraw(
            PlanFile.of("plan", "store.kind = 'postgresql'")
                .set("ingredients.draw=['wallets', 'vacuum-wallets']"));
    String failure = "wrong-statement-each-deposit-has-its-wallet";
    LongSupplier seedsWithIt =
        () ->
            LongStream.range(100, 140)
                .filter(seed -> names(draw.plan(seed)).contains("wallets"))
                .count();

    draw.learn(result(1, List.of("wallets", "vacuum-wallets"), failure));
    draw.learn(result(2, List.of("wallets", "vacuum-wallets"), failure));
    assertThat(seedsWithIt.getAsLong()).isGreaterThan(25);

    LongStream.range(3, 9).forEach(seed -> draw.learn(result(seed, List.of("wallets"), failure)));
    assertThat(seedsWithIt.getAsLong()).isLessThan(10);
  }

  @Test
  void aPlanCanForbidAnIngredientOrACombination() {
    PlanFile file = BASE.set("ingredients.never=['even', 'small + hot']");

    assertThat(plans(file))
        .noneMatch(plan -> names(plan).containsAll(List.of("small", "hot")))
        .flatExtracting(IngredientDrawTest::names)
        .containsOnly("small", "large", "hot", "dear");
    assertThat(new IngredientDraw(file).leftOut()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cards", "mariadb"})
  void aTeamsLedgerRunsUnderItsOwnConditionsInEverySeed(String example) {
    PlanFile file = PlanFile.read(Path.of("../examples/ledger", example + ".toml"));
    Plan own = file.plan();
    IngredientDraw draw = new IngredientDraw(file);

    assertThat(draw.names()).contains("small-cache").doesNotContain("one-tablespace");
    assertThat(LongStream.rangeClosed(1, 6).mapToObj(draw::plan))
        .allSatisfy(
            plan -> {
              assertThat(plan.store().options()).isEqualTo(own.store().options());
              assertThat(plan.needs().legs()).isEqualTo(own.needs().legs());
              assertThat(plan.store().settings().ingredients())
                  .extracting(Ingredient::name)
                  .isSubsetOf(
                      own.store().settings().ingredients().stream().map(Ingredient::name).toList());
            });
    assertThat(new IngredientDraw(file.set("ingredients.draw=['serializable']")).names())
        .containsExactly("serializable");
  }

  @Test
  void theKindOfATeamsOwnClusterIsNotDrawn() {
    PlanFile own =
        PlanFile.of("plan", "store = {kind = 'mariadb', endpoints = ['a:1', 'b:1', 'c:1']}")
            .set("ingredients.draw=['galera', 'semi-sync', 'even-load']");

    assertThat(new IngredientDraw(own).names()).containsExactly("even-load");
  }

  @Test
  void theKindOfClusterIsNotDrawnUnderThePlansOwnQuestion() {
    PlanFile file = PlanFile.of("plan", "store.kind = 'mariadb'\ningredients.draw = ['all']");

    assertThat(new IngredientDraw(file.set("store.commands.ready=wsrep-is-synced")).names())
        .contains("even-load")
        .doesNotContain("galera", "semi-sync");
  }

  @Test
  void whatARunWouldRefuseIsNotDrawn() {
    PlanFile file =
        BASE.set(
            "ingredients.define.huge={kind='setting', needs={'load.workers'=3, 'bank.accounts'=1000000000}}");

    assertThat(new IngredientDraw(file).names()).doesNotContain("huge");
  }

  @ParameterizedTest
  @CsvSource({
    "vacuum-the-archive, the-newest-rows-are-found",
    "reindex, no-standby-feedback",
    "vacuum, totals"
  })
  void aCombinationIsForbiddenAlsoWithWhatThePlanHasAndDoesNotName(String job, String other) {
    PlanFile file =
        PlanFile.of("plan", "store = {kind = 'postgresql', settings.hot_standby_feedback = 'off'}")
            .set("ingredients={use=['archive'], draw=['%s']}".formatted(job));

    assertThat(new IngredientDraw(file).names()).contains(job);
    assertThat(
            new IngredientDraw(file.set("ingredients.never=['%s + %s']".formatted(job, other)))
                .names())
        .doesNotContain(job);
  }

  @Test
  void aTeamsOwnClusterGetsOnlyWhatItsPlanTurnsOn() {
    PlanFile own = BASE.set("store={kind='etcd', endpoints=['db:2379']}");

    assertThat(plans(own)).containsOnly(own.plan());
    assertThat(plans(own.set("ingredients.draw=['hot']")))
        .flatExtracting(IngredientDrawTest::names)
        .containsOnly("hot");
  }

  @Test
  void aPlanWithObjectivesGetsNoneUnlessItAsks() {
    PlanFile timed = BASE.set("objectives.max_p99=1s");

    assertThat(new IngredientDraw(timed).names()).isEmpty();
    assertThat(new IngredientDraw(timed.set("ingredients.draw=['all']")).names()).hasSize(5);
  }

  @Test
  void whatRequiresAnotherIsDrawnOnlyWithIt() {
    PlanFile file = BASE.set("ingredients.define.dear.requires=['hot']");

    assertThat(plans(file))
        .map(IngredientDrawTest::names)
        .filteredOn(names -> names.contains("dear"))
        .isNotEmpty()
        .allMatch(names -> names.contains("hot"));
  }

  @Test
  void anIngredientWhoseRunsKeepFailingIsDrawnLessOftenButStillDrawn() {
    IngredientDraw draw = new IngredientDraw(BASE);
    LongSupplier seedsWithIt =
        () ->
            LongStream.rangeClosed(1, 200)
                .filter(seed -> names(draw.plan(seed)).contains("dear"))
                .count();
    long before = seedsWithIt.getAsLong();

    for (long seed = 201; seed <= 240; seed++) {
      List<String> names = names(draw.plan(seed));
      draw.learn(result(seed, names, names.contains("dear") ? "missing-leg" : null));
    }

    assertThat(seedsWithIt.getAsLong()).isBetween(1L, before / 3);
  }

  /** Independent draws would meet about ten. */
  @Test
  void sixteenSeedsMeetNearlyAllSixteenPairsOfTwoGroups() {
    PlanFile file = PlanFile.of("plan", "");
    for (int i = 1; i <= 4; i++) {
      String setting =
          "ingredients.define.%s-%d={kind='setting', group='%1$s', needs={'%s'=%2$d0}}";
      file = file.set(setting.formatted("size", i, "bank.accounts"));
      file = file.set(setting.formatted("amount", i, "load.max_amount"));
    }

    assertThat(plans(file).stream().limit(16).map(IngredientDrawTest::names).distinct())
        .hasSizeGreaterThan(13);
  }

  @Test
  void anIngredientThatExplainsEveryFailureClearsThoseThatWereWithIt() {
    Map<String, Double> risks =
        Suspects.risks(
            List.of(List.of("cleared"), List.of("unrelated"), List.of("unrelated")),
            List.of(
                List.of("culprit", "cleared"),
                List.of("culprit", "bystander"),
                List.of("culprit", "another")));

    assertThat(risks.remove("culprit")).isGreaterThan(0.5);
    assertThat(risks).containsOnlyKeys("cleared", "bystander", "another");
    assertThat(risks.values()).allMatch(risk -> risk < 0.1);
  }

  private static RunResult result(long seed, List<String> names, @Nullable String failure) {
    return new RunResult(
        "seed-" + seed,
        failure == null ? Verdict.PASS : Verdict.FAIL,
        seed,
        failure,
        "",
        List.of(),
        Map.of(),
        names.stream().collect(Collectors.toMap(name -> name, name -> 1L)),
        Map.of(),
        null,
        0,
        0,
        0,
        RunFigures.NONE);
  }

  private static List<Plan> plans(PlanFile file) {
    return LongStream.rangeClosed(1, 40).mapToObj(new IngredientDraw(file)::plan).toList();
  }

  private static List<String> names(Plan plan) {
    return plan.store().ingredients().names();
  }
}
