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
        .endsWith("rate=30.0 readers=0.0 answers=0.0 slots=7.0 outage=0.0");
  }

  @Test
  void attemptsThatFailWhileTheStoreIsDownAreNoSignOfAHotBank() {
    TimeSpent spent = new TimeSpent(0);
    spent.heldBy(Holdup.Cause.RATE, 0);
    spent.ended(100, 90, 0, 1000 * MILLISECOND);
    spent.ended(0, 0, 0, 1000 * MILLISECOND);
    spent.heldBy(Holdup.Cause.RATE, 1000 * MILLISECOND);
    spent.ended(5000, 0, 3900 * MILLISECOND, 4000 * MILLISECOND);
    spent.heldBy(Holdup.Cause.RATE, 4000 * MILLISECOND);

    assertThat(spent.holdup()).isEqualTo(new Holdup(Holdup.Cause.OUTAGE, 75, 0, 0, 0, 10));
  }

  @Test
  void aSlowRoundThatLosesToAnotherIsOne() {
    TimeSpent spent = new TimeSpent(0);
    spent.ended(100, 100, 0, 3000 * MILLISECOND);
    spent.ended(100, 0, 3100 * MILLISECOND, 6000 * MILLISECOND);

    assertThat(spent.holdup().abortedPercent()).isEqualTo(50);
  }
}
