package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TotalWatchTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aLargeBankIsSummedForATwentiethOfTheTime() {
    assertThat(TotalWatch.restNanos(3 * SECOND, 50_000_000)).isEqualTo(60 * SECOND);
  }

  @Test
  void aCopyIsNotLeftAloneBecauseItsSumHadToWait() {
    assertThat(TotalWatch.restNanos(30 * SECOND, 2_000_000)).isEqualTo(4 * SECOND);
  }
}
