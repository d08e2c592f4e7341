package io.ledgerwatch.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ServedTimeTest {
  private final ServedTime time = new ServedTime();

  @Test
  void callsSideBySideCountOnce() {
    time.answered(0, 10);
    time.answered(2, 14);

    assertThat(time.nanos()).isEqualTo(14);
  }

  @Test
  void theTimeInWhichTheCopyWasAwayIsLeftOut() {
    time.answered(0, 10);
    time.answered(70, 75);

    assertThat(time.nanos()).isEqualTo(15);
  }

  @Test
  void aLongCallCoversTheTimeBetweenShortOnes() {
    time.answered(1, 2);
    time.answered(8, 9);
    time.answered(0, 12);

    assertThat(time.nanos()).isEqualTo(12);
  }
}
