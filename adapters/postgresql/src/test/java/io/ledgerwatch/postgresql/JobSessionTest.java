package io.ledgerwatch.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobSessionTest extends OnASharedServer {
  @Test
  void theServerEndsAJobsTransactionThatStaysIdle() {
    String failsWithNoLimit =
        "SELECT 1 / setting::int FROM pg_settings WHERE name = 'idle_in_transaction_session_timeout'";
    Ingredient job = new Ingredient("job", Ingredient.Kind.UPKEEP, List.of(failsWithNoLimit));
    try (IngredientSupport.Session jobs = new PostgresIngredients().open(server.settings("jobs"))) {
      assertThat(jobs.apply(job)).isTrue();
    }
  }
}
