package io.ledgerwatch.report.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.RunFigures;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CampaignIngredientsTest {
  private static final List<RunResult> RUNS =
      List.of(
          run(1, Verdict.FAIL, Map.of("common", 1L, "merge", 900L)),
          run(2, Verdict.FAIL, Map.of("common", 1L, "merge", 800L, "broken", 0L)),
          run(3, Verdict.FAIL, Map.of("rare", 1L)),
          run(4, Verdict.PASS, Map.of("common", 1L)),
          run(5, Verdict.PASS, Map.of("common", 1L)));
  private static final CampaignPage PAGE =
      CampaignPage.of(RUNS, List.of("broken", "common", "merge", "rare", "undrawn"), List.of());

  @Test
  void failuresComeUnderTheIngredientThatTheOtherRunsLack() {
    assertThat(PAGE.byIngredient(PAGE.with(Verdict.FAIL)))
        .isEqualTo(Map.of("merge", RUNS.subList(0, 2), "", RUNS.subList(2, 3)));
    assertThat(PAGE.html()).contains("With <strong>merge</strong>, in 2 of the 2 runs");
  }

  @Test
  void anIngredientThatNeverWorkedIsNoCoverage() {
    assertThat(PAGE.html()).contains("they never worked: broken, undrawn.");
  }

  private static RunResult run(long seed, Verdict verdict, Map<String, Long> ingredients) {
    String failure = verdict == Verdict.FAIL ? "missing-leg" : null;
    return new RunResult(
        "seed-" + seed,
        verdict,
        seed,
        failure,
        "",
        List.of(),
        Map.of(),
        ingredients,
        Map.of(),
        null,
        0,
        0,
        0,
        RunFigures.NONE);
  }
}
