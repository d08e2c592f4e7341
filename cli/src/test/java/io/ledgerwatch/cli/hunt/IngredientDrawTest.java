package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.report.RunFigures;
import io.ledgerwatch.report.view.RunResult;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The ingredients that a campaign draws, and those that a shrink drops. No server is needed. */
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
  void seedsAreShortUnlessThePlanSaysHowLong() {
    assertThat(plans(BASE)).allMatch(plan -> plan.duration().toSeconds() == 15);
    assertThat(plans(BASE.set("duration=60s"))).allMatch(plan -> plan.duration().toSeconds() == 60);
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
  void aShrinkDropsEachSettingWithItsKeysAndNeverGrowsTheBank() {
    Plan plan = BASE.set("ingredients.use=['large', 'hot', 'dear']").plan();

    assertThat(FewerIngredients.of(plan, "missing-leg"))
        .allSatisfy(
            one -> {
              assertThat(one.bank().accounts()).isEqualTo(9000);
              assertThat(one.bank().skew()).isEqualTo(names(one).contains("hot") ? 1.5 : 0.9);
            })
        .extracting(IngredientDrawTest::names)
        .containsExactly(List.of("large"), List.of("large", "dear"), List.of("large", "hot"));
    assertThat(Smaller.fewerAccounts(plan))
        .isNotEmpty()
        .allSatisfy(
            one ->
                assertThat(names(PlanFile.of("smaller", one.toToml()).plan()))
                    .containsExactly("hot", "dear"));
  }

  @Test
  void whatRequiresAnotherIsDrawnOnlyWithItAndIsDroppedWithIt() {
    PlanFile file = BASE.set("ingredients.define.dear.requires=['hot']");

    assertThat(plans(file))
        .map(IngredientDrawTest::names)
        .filteredOn(names -> names.contains("dear"))
        .isNotEmpty()
        .allMatch(names -> names.contains("hot"));
    assertThat(
            FewerIngredients.of(file.set("ingredients.use=['hot', 'dear']").plan(), "missing-leg"))
        .map(IngredientDrawTest::names)
        .containsOnly(List.of(), List.of("hot"));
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

  @Test
  void aShrinkFirstDropsWhatTheFindingDoesNotPointTo() {
    Plan plan =
        PlanFile.of("plan", "store.kind = 'postgresql'")
            .set("ingredients.use=['merge', 'small-cache', 'wallets', 'vacuum-wallets', 'purses']")
            .plan();

    assertThat(
            names(FewerIngredients.of(plan, "wrong-statement-each-deposit-has-its-wallet").get(0)))
        .containsExactly("small-cache", "wallets", "vacuum-wallets");
    Plan ofTheBank = FewerIngredients.of(plan, "missing-leg-7-primary").get(0);
    assertThat(names(ofTheBank)).containsExactly("merge", "small-cache");
    assertThat(ofTheBank.toToml()).doesNotContain("wallet");
  }

  @Test
  void aShrinkSpendsNoRunOnAPlanWithoutTheTableWhoseRuleIsBroken() {
    Plan plan =
        PlanFile.of("plan", "store.kind = 'postgresql'")
            .set("ingredients.use=['small-cache', 'wallets', 'vacuum-wallets']")
            .plan();

    assertThat(FewerIngredients.of(plan, "wrong-statement-each-deposit-has-its-wallet"))
        .map(IngredientDrawTest::names)
        .containsExactly(List.of("small-cache", "wallets"), List.of("wallets", "vacuum-wallets"));
  }

  @Test
  void aShrinkTriesTheSpellingsAloneBeforeItDropsOneKindAtATime() {
    Plan plan =
        PlanFile.of("plan", "store.kind = 'postgresql'")
            .set(
                "ingredients.use=['merge', 'small-cache', 'hash-index', 'analyze', 'serializable']")
            .plan();

    assertThat(FewerIngredients.of(plan, "missing-leg").subList(1, 3))
        .map(IngredientDrawTest::names)
        .containsExactly(List.of("merge", "serializable"), List.of("analyze", "serializable"));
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
