package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TrickleTest {
  /** While one shard is down, most tries hang, and only the rest can show that others commit. */
  @Test
  void triesThatHangOnOneShardDoNotSlowTheNextTries() {
    Trickle trickle = new Trickle(1, true, 0);
    long hanging = Duration.ofMinutes(1).toNanos();
    int ticks = (int) Duration.ofSeconds(3).dividedBy(Workers.TICK);
    int open = 0;

    for (int tick = 0; tick < ticks; tick++) {
      long now = hanging + tick * Workers.TICK.toNanos();
      if (trickle.isDue(true, now, now) && trickle.hasRoom(open)) {
        open++;
      }
    }

    assertThat(open).as("tries in three seconds").isEqualTo(ticks);
  }
}
