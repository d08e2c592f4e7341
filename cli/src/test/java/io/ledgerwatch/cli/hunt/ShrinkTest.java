package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search of a shrink, with a rule in place of the runs. No server is needed. */
class ShrinkTest {
  private static final PlanFile BASE =
      PlanFile.of(
          "plan",
          """
          duration = "15s"
          faults = [{ at = "2s", action = "kill", target = "log-1", for = "1s" }]
          [ingredients.define]
          large = { kind = "setting", group = "size", needs = { "bank.accounts" = 9000 } }
          hot = { kind = "setting", needs = { "load.skew" = 1.5 } }
          dear = { kind = "setting", needs = { "load.max_amount" = 50 } }
          """);
  private static final PlanFile POSTGRESQL = PlanFile.of("plan", "store.kind = 'postgresql'");

  private final List<Plan> tried = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void twoOfFortyIngredientsAreFoundInFewerRunsThanThereAreIngredients(int jobs) throws Exception {
    PlanFile file = BASE.set("bank.accounts=10");
    List<String> all = IntStream.range(0, 40).mapToObj(i -> "one-" + i).toList();
    for (String name : all) {
      file = file.set("ingredients.define." + name + "={kind='setting', needs={'load.skew'=1}}");
    }
    Plan plan = file.set("ingredients.use=['" + String.join("', '", all) + "']").plan();

    Plan small = shrink(plan, jobs, one -> names(one).containsAll(List.of("one-7", "one-31")));

    assertThat(names(small)).containsExactly("one-7", "one-31");
    assertThat(small.faults()).isEmpty();
    assertThat(small.duration()).hasSeconds(15);
    assertThat(tried).hasSizeLessThan(all.size());
  }

  @Test
  void aFailureThatNeedsItsFaultKeepsItAndLosesTheIngredients() throws Exception {
    Plan plan = BASE.set("ingredients.use=['hot', 'dear']").plan();

    Plan small = shrink(plan, 2, one -> !one.faults().isEmpty());

    assertThat(small.faults()).hasSize(1);
    assertThat(names(small)).isEmpty();
  }

  @Test
  void aRaceThatStrikesOnlyInEachPlansSecondRunIsStillShrunk() throws Exception {
    Plan plan = BASE.set("ingredients.use=['hot', 'dear']").plan();

    Plan small =
        shrink(plan, 1, one -> names(one).contains("hot") && Collections.frequency(tried, one) > 1);

    assertThat(names(small)).containsExactly("hot");
  }

  @Test
  void aSettingGoesWithItsKeysAndTheBankNeverGrows() throws Exception {
    Plan plan = BASE.set("ingredients.use=['large', 'hot', 'dear']").plan();

    Plan small = shrink(plan, 1, one -> names(one).contains("dear"));

    assertThat(names(PlanFile.of("small", small.toToml()).plan())).containsExactly("dear");
    assertThat(tried)
        .allMatch(one -> one.bank().accounts() <= 9000)
        .allMatch(one -> one.bank().skew() == (names(one).contains("hot") ? 1.5 : 0.9));
  }

  @Test
  void whatRequiresAnotherIsDroppedWithIt() throws Exception {
    Plan plan =
        BASE.set("ingredients.define.dear.requires=['hot']")
            .set("ingredients.use=['hot', 'dear']")
            .plan();

    assertThat(names(shrink(plan, 1, one -> names(one).contains("dear"))))
        .containsExactly("hot", "dear");
    assertThat(tried).map(ShrinkTest::names).doesNotContain(List.of("dear"));
  }

  @Test
  void theFirstTryHasOnlyWhatTheFindingPointsTo() {
    Plan plan =
        POSTGRESQL
            .set("ingredients.use=['merge', 'upsert', 'small-cache', 'wallets', 'purses']")
            .plan();

    assertThat(names(fewer(plan, "wrong-statement-each-deposit-has-its-wallet", "").focused()))
        .containsExactly("small-cache", "wallets");
    Plan ofTheBank = fewer(plan, "missing-leg-7-primary", "upsert").focused();
    assertThat(names(ofTheBank)).containsExactly("upsert", "small-cache");
    assertThat(ofTheBank.toToml()).doesNotContain("wallet");
  }

  @Test
  void noRunIsSpentOnAPlanWithoutTheTableWhoseRuleIsBroken() {
    Plan plan =
        POSTGRESQL.set("ingredients.use=['small-cache', 'wallets', 'vacuum-wallets']").plan();

    assertThat(
            fewer(plan, "wrong-statement-each-deposit-has-its-wallet", "")
                .next(List.of(), List.of(), 2))
        .isNotEmpty()
        .allMatch(one -> names(one).contains("wallets"));
  }

  private Plan shrink(Plan plan, int jobs, Predicate<Plan> fails) throws Exception {
    Shrink.Trial trial = one -> tried.add(one) && fails.test(one);
    return new Shrink(
            symptom(plan, "missing-leg", ""), trial, Runnable::run, jobs, 2, Duration.ofHours(1))
        .smallest(plan, plan)
        .orElseThrow();
  }

  private static FewerIngredients fewer(Plan plan, String finding, String spelling) {
    return new FewerIngredients(plan, symptom(plan, finding, spelling));
  }

  private static Symptom symptom(Plan plan, String finding, String spelling) {
    return Symptom.of(
        plan.store().ingredients().known(plan.store().kind()),
        finding,
        Optional.of(spelling).filter(name -> !name.isEmpty()));
  }

  private static List<String> names(Plan plan) {
    return plan.store().ingredients().names();
  }
}
