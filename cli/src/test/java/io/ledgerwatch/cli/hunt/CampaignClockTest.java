package io.ledgerwatch.cli.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CampaignClockTest {
  private long nanos;

  @Test
  void theEndFollowsFromTheRunsSoFarOrFromTheLimitWhicheverComesFirst() {
    CampaignClock clock =
        new CampaignClock(
            () -> nanos, Duration.ofMinutes(50), Optional.of(Duration.ofHours(1)), () -> 2);
    assertThat(clock.left(200)).contains(Duration.ofMinutes(10));
    Duration started = clock.elapsed();
    nanos += Duration.ofMinutes(1).toNanos();
    clock.ran(started);
    assertThat(clock.left(8)).contains(Duration.ofSeconds(210));
    assertThat(clock.left(199)).contains(Duration.ofMinutes(10));
    assertThat(clock.isOver()).isFalse();
    nanos += Duration.ofMinutes(10).toNanos();
    assertThat(clock.isOver()).isTrue();
  }
}
