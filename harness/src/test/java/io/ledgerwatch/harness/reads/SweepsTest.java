package io.ledgerwatch.harness.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A copy is down for 14 s, and two nodes read it as soon as it is back. */
class SweepsTest {
  private static final long DOWN_AT = 1_000;
  private static final long BACK_AT = 15_000;

  @Test
  void theTimeUnreadIsThatBetweenTheSweepsOfAllReaders() {
    assertThat(unreadIfOneReaderIsBehindBy(0)).isEqualTo(BACK_AT - DOWN_AT);
  }

  @Test
  @KnownIssue(
      value = "a reader dates its sweep by the last word of the time that it has heard",
      failsWith = "an upper bound")
  void aReaderWhoseWordOfTheTimeIsOldDoesNotShortenIt() {
    assertThat(unreadIfOneReaderIsBehindBy(3_000))
        .as("an upper bound")
        .isGreaterThanOrEqualTo(BACK_AT - DOWN_AT);
  }

  private static long unreadIfOneReaderIsBehindBy(long millis) {
    return sweptAt(DOWN_AT)
        .merge(sweptAt(BACK_AT))
        .merge(sweptAt(BACK_AT - millis))
        .longestUnreadMillis(DOWN_AT);
  }

  private static AreaReading sweptAt(long millis) {
    Clock clock = Clock.fixed(Instant.ofEpochMilli(millis), ZoneOffset.UTC);
    Area area = new Area("a", List.of(KeyRange.ALL), 0, 1, Map.of());
    Sweeps sweeps = new Sweeps(area, "node", clock, () -> 0, () -> true);
    sweeps.covered(0);
    sweeps.read(0, 1);
    return sweeps.known();
  }
}
