package io.ledgerwatch.harness.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.reads.AreaReading;
import io.ledgerwatch.harness.reads.Reading;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaderWatchTest {
  private final ReaderWatch watch = new ReaderWatch(false);

  @Test
  void loadPausesWhileNobodyAsksACopyAndNotWhileACopyGivesNoAnswer() {
    for (int second = 0; second <= 6; second++) {
      assertThat(watch.hindrance()).isEmpty();
      see(second, 0);
    }
    assertThat(watch.hindrance().orElseThrow().text()).endsWith("of replica-1.");

    see(7, 7);
    assertThat(watch.hindrance()).isEmpty();
  }

  private void see(int second, int replicaAskedAt) {
    watch.see(
        Duration.ofSeconds(second).toNanos(),
        new Reading(List.of(asked("primary", second), asked("replica-1", replicaAskedAt)), 0, 0));
  }

  private static AreaReading asked(String copy, int second) {
    return new AreaReading(copy, List.of(), 0, 1000L * second, 0, 0, 0, 0, 0, 0, 0, 0, 0, null, 0);
  }
}
