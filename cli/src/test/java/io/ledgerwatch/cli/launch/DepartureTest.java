package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.wire.Json;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DepartureTest {
  private static final int HOSTS = 1000;

  private final Departure departure =
      new Departure(HOSTS, Duration.ofSeconds(10), Duration.ofMillis(200), 0);

  private static FaultRecords lastWordsOf(int hosts) {
    return FaultRecords.merged(
        IntStream.range(0, hosts).mapToObj(FaultRecords::lastWordOf).toList());
  }

  private boolean isDue(FaultRecords known, boolean owed, long millis) {
    departure.told(0);
    return departure.isDue(known, () -> owed, Duration.ofMillis(millis).toNanos());
  }

  @Test
  void onceEveryHostHasSaidItsLastWordAHostStaysOnlyUntilTheOthersKnowThat() {
    assertThat(isDue(lastWordsOf(HOSTS), false, 500)).isFalse();
    assertThat(isDue(lastWordsOf(HOSTS), false, 1400)).isFalse();
    assertThat(isDue(lastWordsOf(HOSTS), false, 1600)).isTrue();
  }

  @Test
  void theLastHostToSpeakStaysUntilAnAuditorHasTakenItsWord() {
    FaultRecords all = lastWordsOf(HOSTS);
    long second = Duration.ofSeconds(1).toNanos();
    assertThat(departure.isDue(all, () -> false, 0)).isFalse();
    assertThat(departure.isDue(all, () -> false, 3 * second)).isFalse();
    departure.told(3 * second);
    assertThat(departure.isDue(all, () -> false, 4 * second)).isFalse();
    departure.told(4 * second);
    assertThat(departure.isDue(all, () -> false, 4 * second + 1)).isTrue();
  }

  @Test
  void oneSilentHostIsWaitedForThoughAnotherHasSpokenTwice() {
    FaultRecords known = lastWordsOf(HOSTS - 1).merge(FaultRecords.lastWordOf(0));
    assertThat(isDue(known, false, 500)).isFalse();
    assertThat(isDue(known, false, 10_400)).isFalse();
    assertThat(isDue(known, false, 10_600)).isTrue();
  }

  @Test
  void aFaultThatIsNotKnownToHaveEndedIsWaitedForThoughEveryHostHasSpoken() {
    assertThat(isDue(lastWordsOf(HOSTS), true, 0)).isFalse();
    assertThat(isDue(lastWordsOf(HOSTS), true, 19_900)).isFalse();
    assertThat(isDue(lastWordsOf(HOSTS), true, 20_100)).isTrue();
  }

  @Test
  void aLastWordNeverTravelsWithoutItsHostsReasons() {
    Reason reason = new Reason(ReasonCode.FAULT_FAILED, "It failed.");
    assertThat(lastWordsOf(HOSTS).merge(FaultRecords.of(reason)).beat().slices())
        .map(
            slice -> Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(slice), slice.getClass()))
        .filteredOn(slice -> slice.countLastWords() == HOSTS)
        .singleElement()
        .satisfies(slice -> assertThat(slice.reasons()).containsExactly(reason));
  }
}
