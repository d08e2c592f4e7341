package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class RunClockTest {
  @Test
  void anOlderRivalThatIsStillOpeningDoesNotUndoTheStartOfLoad() {
    RunClock started = RunClock.ZERO.waited(5000, 0, true).started(Instant.EPOCH);
    RunClock rival = RunClock.ZERO.waited(6000, 0, true);
    assertThat(started.later(rival)).isEqualTo(started);
    assertThat(rival.later(started)).isEqualTo(started);
  }
}
