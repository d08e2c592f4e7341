package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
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

    plans(BASE).forEach(plan -> draw.learn(plan, names(plan).contains("dear")));

    assertThat(seedsWithIt.getAsLong()).isBetween(1L, before / 3);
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

  private static List<Plan> plans(PlanFile file) {
    return LongStream.rangeClosed(1, 40).mapToObj(new IngredientDraw(file)::plan).toList();
  }

  private static List<String> names(Plan plan) {
    return plan.store().ingredients().names();
  }
}
