package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TotalWatchTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aLargeBankIsSummedForATwentiethOfTheTime() {
    assertThat(TotalWatch.restNanos(30 * SECOND, 50_000_000)).isEqualTo(600 * SECOND);
  }

  @Test
  void aSmallOneIsNotLeftAloneBecauseItsSumHadToWait() {
    assertThat(TotalWatch.restNanos(30 * SECOND, 1000)).isLessThan(SECOND);
  }
}
