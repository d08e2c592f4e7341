package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StoreWaitTest {
  private static final long TICK = Workers.TICK.toNanos();

  private final StoreWait wait = new StoreWait();
  private long now;

  @Test
  void aProcessThatIsStillWarmingUpWaitsLongerBeforeItBlamesTheStore() {
    assertThat(ticksUntilBlamed(TICK)).isEqualTo(15);
    wait.committed();
    assertThat(ticksUntilBlamed(TICK)).isEqualTo(3);
    assertThat(wait.since()).isEqualTo(now - 3 * TICK);
  }

  @Test
  void theTimeBetweenLateTicksIsNotTheStores() {
    wait.committed();
    assertThat(ticksUntilBlamed(10 * TICK)).isEqualTo(3);
    assertThat(wait.since()).isEqualTo(now - TICK);
  }

  @Test
  void aRefusalBlamesTheStoreAtOnceAndUntilItsNextCommit() {
    wait.refused();
    assertThat(wait.isTheStores(false, TICK)).isTrue();
    assertThat(wait.isTheStores(true, 2 * TICK)).isTrue();
    wait.committed();
    assertThat(wait.isTheStores(true, 3 * TICK)).isFalse();
  }

  private int ticksUntilBlamed(long apartNanos) {
    for (int ticks = 1; ; ticks++) {
      now += apartNanos;
      if (wait.isTheStores(true, now)) {
        return ticks;
      }
    }
  }
}
