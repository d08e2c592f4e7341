package io.ledgerwatch.harness.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RunTimeTest {
  private long ageMillis;
  private final RunTime time = new RunTime(() -> TimeUnit.MILLISECONDS.toNanos(ageMillis));

  @Test
  void aProcessThatIsOlderThanTheLoadGoesByItsFirstWord() {
    hear(5_000, 20);

    assertThat(time.isSettled()).isTrue();
  }

  @Test
  void aRestartedOneWaitsUntilNoWordHasMovedItsTimeForASecond() {
    hear(4_000, 14_000);
    assertThat(time.isSettled()).isFalse();

    hear(5_500, 18_500);
    hear(6_400, 19_410);
    assertThat(time.isSettled()).isFalse();

    hear(6_500, 19_490);
    assertThat(time.isSettled()).isTrue();
    assertThat(time.now()).isEqualTo(19_510);
  }

  @Test
  void silenceBearsNothingOut() {
    hear(4_000, 14_000);
    hear(9_000, RunTime.UNKNOWN);

    assertThat(time.isSettled()).isFalse();
  }

  private void hear(long atAgeMillis, long millis) {
    ageMillis = atAgeMillis;
    time.hear(millis);
  }
}
