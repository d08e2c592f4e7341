package io.ledgerwatch.refstore.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TakersTest {
  private static final long MILLISECOND = 1_000_000;

  private final Takers takers = new Takers(4, -1);
  private long now;

  @Test
  void groupsOfAboutOneSpeedTakeTurns() {
    assertThat(batchesOfEach(100, 110, 90, 100)).containsOnly(250);
  }

  @Test
  void aSlowGroupGetsFewBatchesUntilItIsQuickAgain() {
    assertThat(batchesOfEach(100, 400, 100, 100)[1]).isBetween(5, 15);
    assertThat(batchesOfEach(100, 100, 100, 100)[1]).isGreaterThan(150);
  }

  /** Sends a batch every 10 ms for 10 s, to groups that take so many milliseconds. */
  private int[] batchesOfEach(long... millis) {
    int[] batches = new int[millis.length];
    for (int i = 0; i < 1000; i++) {
      now += 10 * MILLISECOND;
      int group = takers.next(now);
      takers.answered(group, now - millis[group] * MILLISECOND, now);
      batches[group]++;
    }
    return batches;
  }
}
