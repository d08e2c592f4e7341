package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.time.RunTime;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlackoutTest {
  @ParameterizedTest
  @CsvSource({"1300, true", "100, false"})
  void aNodeThatStuttersBlamesTheStoreOnlyIfItHasWaitedLongEnoughAwake(
      int awakeMillis, boolean blames) {
    Blackout blackout = new Blackout(Duration.ofMillis(2500).toNanos());
    RunTime time = new RunTime(() -> 0);
    time.hear(0);

    IntStream.range(0, 10_000)
        .filter(at -> at % 2000 < awakeMillis)
        .forEach(at -> blackout.tried(Duration.ofMillis(at).toNanos()));

    assertThat(!blackout.by(time).equals(Effort.NONE)).isEqualTo(blames);
  }
}
