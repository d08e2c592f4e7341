package io.ledgerwatch.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ledgerwatch.cli.store.Adapters;
import io.ledgerwatch.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class SharedLimitsTest {
  @Test
  @KnownIssue(
      value = "shared limits are accepted at a level that allows write skew",
      failsWith = "the refusal.*not to be null")
  void theyAreRefusedAtReadCommitted() {
    Plan plan =
        PlanFile.of(
                "plan",
                """
                load = {holds = 0.5, shared_limits = true}
                store = {kind = 'postgresql', endpoints = ['db:5432'], options.isolation = 'read-committed'}
                """)
            .plan();

    assertThat(catchThrowable(() -> Adapters.validate(plan, false)))
        .as("the refusal")
        .isNotNull()
        .hasMessageContaining("serializable");
  }
}
