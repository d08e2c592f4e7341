package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Pause;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class RunClockTest {
  private static final Reason WHY = new Reason(ReasonCode.LOAD_LOST, "");

  private final RunClock resumed =
      RunClock.ZERO.started(Instant.EPOCH).paused(19_000, 0, WHY).loaded(5000, 60_000);

  @Test
  void twoPausesWithNoCommitBetweenThemAreOne() {
    assertThat(resumed.sawCommits(0, false).paused(18_000, 0, WHY).pauses())
        .extracting(Pause::millis)
        .containsExactly(37_000L);
  }

  @Test
  void aCommitThatTheLogOrAWorkerTellsOfPartsThem() {
    assertThat(resumed.sawCommits(1, false).paused(18_000, 0, WHY).pauses()).hasSize(2);
    assertThat(resumed.sawCommits(0, true).paused(18_000, 0, WHY).pauses()).hasSize(2);
  }

  @Test
  void anOlderRivalThatIsStillOpeningDoesNotUndoTheStartOfLoad() {
    RunClock started = RunClock.ZERO.waited(5000, 0, true).started(Instant.EPOCH);
    RunClock rival = RunClock.ZERO.waited(6000, 0, true);
    assertThat(started.later(rival)).isEqualTo(started);
    assertThat(rival.later(started)).isEqualTo(started);
  }
}
