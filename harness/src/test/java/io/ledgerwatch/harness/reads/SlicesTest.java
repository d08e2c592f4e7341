package io.ledgerwatch.harness.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlicesTest {
  private static final KeyRange ACCOUNTS = new KeyRange(0, 1000);
  private static final long STEP_NANOS = 40_000_000;

  private long now;
  private final Slices slices = new Slices(ACCOUNTS, false, () -> now);

  /** Two seconds of steps under so many transfers a second. */
  private int countUnder(long rate, long stepNanos) {
    for (long end = now + 2_000_000_000L; now < end; ) {
      long transfers = rate * stepNanos / 1_000_000_000;
      now += stepNanos;
      slices.stepped(slices.count(), 2 * transfers / slices.count(), transfers, now - stepNanos);
    }
    return slices.count();
  }

  @Test
  void theCountFollowsTheLoadThatIsMeasured() {
    assertThat(slices.count()).isOne();
    assertThat(countUnder(60_000, STEP_NANOS)).isOne();
    assertThat(countUnder(100_000, STEP_NANOS)).isEqualTo(4);
    assertThat(countUnder(1_000_000, STEP_NANOS)).isEqualTo(16);
    assertThat(countUnder(500, STEP_NANOS)).isOne();
  }

  @Test
  void aReaderThatCannotKeepUpAsksForLessLoadAndOnlyThenTakesSlicesForAWhile() {
    for (int seconds = 2; seconds <= 6; seconds += 2) {
      assertThat(countUnder(30_000, 10 * STEP_NANOS)).isOne();
      assertThat(slices.isBehind()).isTrue();
    }
    assertThat(countUnder(30_000, 15 * STEP_NANOS)).isEqualTo(16);
    assertThat(countUnder(30_000, STEP_NANOS)).isOne();
    assertThat(slices.isBehind()).isFalse();
  }

  @Test
  void aSlowStoreIsNotTheLoadsDoing() {
    for (int seconds = 2; seconds <= 12; seconds += 2) {
      assertThat(countUnder(500, 10 * STEP_NANOS)).isOne();
      assertThat(slices.isBehind()).isFalse();
    }
  }

  @Test
  void aReaderMayBeBehindWithTheThinnestSlicesToo() {
    countUnder(1_000_000, STEP_NANOS);
    countUnder(1_000_000, 5 * STEP_NANOS);
    assertThat(slices.isBehind()).isFalse();
    countUnder(1_000_000, 15 * STEP_NANOS);
    assertThat(slices.isBehind()).isTrue();
  }

  @Test
  void everyStepTakesAllReceiptsAndAnySixteenInARowAllAccounts() {
    for (long first = 0; first < 20; first++) {
      List<List<KeyRange>> steps =
          LongStream.range(first, first + 16)
              .mapToObj(step -> slices.of(KeyRange.ALL, 16, step))
              .toList();
      assertThat(steps)
          .allMatch(
              ranges ->
                  ranges
                      .get(1)
                      .intersect(KeyRange.table(Keys.RECEIPTS))
                      .equals(Optional.of(KeyRange.table(Keys.RECEIPTS))));
      assertThat(LongStream.range(0, 1000))
          .allMatch(key -> steps.stream().anyMatch(ranges -> ranges.get(0).contains(key)));
    }
  }
}
