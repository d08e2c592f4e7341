package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimeSpentTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void eachWaitCountsUntilTheNextAndAPauseCountsForNothing() {
    TimeSpent spent = new TimeSpent(0);
    spent.heldBy(Holdup.Cause.RATE, 100 * MILLISECOND);
    spent.heldBy(Holdup.Cause.SLOTS, 130 * MILLISECOND);
    spent.heldBy(Holdup.Cause.PAUSE, 137 * MILLISECOND);
    spent.took(TimeSpent.Step.READ, 2 * MILLISECOND);
    spent.took(TimeSpent.Step.READ, 4 * MILLISECOND);

    assertThat(spent.describe())
        .contains("log=0.0 read=3.0 commit=0.0")
        .endsWith("rate=30.0 readers=0.0 answers=0.0 slots=7.0");
  }
}
