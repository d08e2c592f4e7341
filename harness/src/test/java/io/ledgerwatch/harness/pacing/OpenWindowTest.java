package io.ledgerwatch.harness.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.harness.facts.Facts;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OpenWindowTest {
  private final OpenWindow window = new OpenWindow(0);

  @Test
  void loadWaitsOnceManyCommitsHaveHadNoHeartbeatForSecondsAndGoesOnWithTheNext() {
    assertThat(isOvergrown(1, 1, 500_000)).isFalse();
    assertThat(isOvergrown(4, 1, 900_000)).as("a high rate alone").isFalse();
    assertThat(isOvergrown(5, 1, 900_000)).isTrue();
    assertThat(isOvergrown(6, 2, 900_000)).isFalse();
  }

  @Test
  void aLowRateGoesOnHoweverLateTheHeartbeatIs() {
    assertThat(isOvergrown(1, 1, 500_000)).isFalse();
    assertThat(isOvergrown(100, 1, 530_000)).isFalse();
    assertThat(isOvergrown(101, 1, 530_001)).isTrue();
  }

  private boolean isOvergrown(int second, int heartbeat, long committed) {
    Facts facts = Facts.of(new Heartbeat(heartbeat, 7, 1), SearchExtent.NONE);
    window.see(Duration.ofSeconds(second).toNanos(), facts, committed);
    return window.isOvergrown();
  }
}
