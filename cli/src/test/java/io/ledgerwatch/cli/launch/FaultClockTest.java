package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FaultClockTest {
  private long millis;
  private final FaultClock clock = new FaultClock(() -> millis * 1_000_000);

  @Test
  void afterEveryHostWasDownFaultsAreDatedWithThatTime() {
    clock.hear(50_000, 30_000);
    millis += 1000;
    clock.hear(50_900, 30_000);
    assertThat(clock.now()).isEqualTo(51_000);
    assertThat(clock.missedMillis()).isEqualTo(30_000);
  }

  @Test
  void alsoIfTheFirstWordCameFromALeadersDisk() {
    clock.hear(20_000, 0);
    millis += 1000;
    clock.hear(51_000, 30_000);
    assertThat(clock.now()).isEqualTo(51_000);
    assertThat(clock.missedMillis()).isEqualTo(30_000);
  }

  @Test
  void aLauncherThatOutlivedItsNodesHasMissedNothing() {
    clock.hear(20_000, 0);
    millis += 31_000;
    clock.hear(50_900, 30_000);
    assertThat(clock.now()).isEqualTo(51_000);
    assertThat(clock.missedMillis()).isZero();
  }
}
