package io.ledgerwatch.refstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaderTimeoutTest {
  private static final long MILLI = 1_000_000;

  private final LeaderTimeout patience = new LeaderTimeout();
  private long now;

  @Test
  void growsWithAStallAndForgetsIt() {
    hear("a", 10, 20);
    assertEndsAfter(450);
    hear("a", 1, 400);
    hear("a", 100, 20);
    assertEndsAfter(1200);
    hear("a", 500, 20);
    assertEndsAfter(450);
  }

  @Test
  void electionsAndFaultsAreNoStallsAndAnOldSignIsNoNews() {
    hear("a", 10, 20);
    hear("b", 1, 900);
    hear("b", 1, 3000);
    patience.heard("b", now - 300 * MILLI);
    assertEndsAfter(450);
  }

  private void hear(String leader, int times, long gapMillis) {
    for (int i = 0; i < times; i++) {
      now += gapMillis * MILLI;
      patience.heard(leader, now);
    }
  }

  private void assertEndsAfter(long millis) {
    assertThat(patience.isOver(now + millis * MILLI)).isFalse();
    assertThat(patience.isOver(now + (millis + 1) * MILLI)).isTrue();
  }
}
