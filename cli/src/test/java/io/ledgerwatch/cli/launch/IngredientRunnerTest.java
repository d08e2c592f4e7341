package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Owed;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.Saved;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IngredientRunnerTest {
  private static final Plan PLAN =
      PlanFile.of("plan", "store.kind = 'postgresql'\ningredients.use = ['vacuum']").plan();

  private static final Setting SETTING = new Setting(PLAN.bank(), List.of("primary"), false, true);

  @TempDir Path dir;

  private Saved run = new Saved(SETTING, Facts.NONE, null, Instant.EPOCH);

  @Test
  void aPassNeedsAHostThatRepeatedTheJobsUntilTheLoadEnded() {
    try (IngredientRunner first = withJobs();
        IngredientRunner tooLate = withJobs();
        IngredientRunner other = new IngredientRunner(PLAN)) {
      tell(first, Phase.LOAD);
      tell(other, Phase.LOAD);
      tell(other, Phase.CLOSING);
      tell(tooLate, Phase.CLOSING);
      assertThat(Owed.undone(SETTING, run.facts()))
          .extracting(Reason::code)
          .containsExactly(ReasonCode.LOAD_LOST);

      tell(first, Phase.CLOSING);
      assertThat(Owed.undone(SETTING, run.facts())).isEmpty();
    }
  }

  private void tell(IngredientRunner host, Phase phase) {
    run = run.learn(Facts.of(phase, RunClock.ZERO));
    host.tell(new RunFolder(dir), run.facts(), more -> run = run.learn(more));
  }

  private static IngredientRunner withJobs() {
    IngredientRunner runner = new IngredientRunner(PLAN);
    runner.startJobs(
        job ->
            new IngredientSupport.Session() {
              @Override
              public boolean apply(Ingredient ingredient) {
                return true;
              }

              @Override
              public void close() {}
            });
    return runner;
  }
}
