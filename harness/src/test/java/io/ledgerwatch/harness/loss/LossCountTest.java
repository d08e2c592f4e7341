package io.ledgerwatch.harness.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.LostAmounts;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LossCountTest {
  /** The first member has skipped a commit in slot 0. The last keeps lost ones in slot 1. */
  private final List<Map<Long, long[]>> members =
      List.of(
          Map.of(1L, new long[] {1, 2}),
          Map.of(1L, new long[] {3, 2}),
          Map.of(1L, new long[] {3, 4}, 2L, new long[] {1, 0}));

  @Test
  void aLowerBoundOfAnAmountDoesNotWrap() {
    assertThat(LostAmounts.of(Stream.of(of(Long.MAX_VALUE - 1), of(5)))).isEqualTo(Long.MAX_VALUE);
    assertThat(LostAmounts.of(Stream.of(of(2), of(5)))).isEqualTo(7);
  }

  private static Transfer of(long amount) {
    return new Transfer(1, 0, 0, 1, amount, Outcome.COMMITTED, 0, false);
  }

  @Test
  void neitherASkipNorAKeeperChangesWhatMostMembersHave() {
    assertThat(LossCount.keptBy(2, members, 2).get(1L)).containsExactly(3, 2);
    assertThat(LossCount.keptBy(2, members, 2).get(2L)).containsExactly(0, 0);
  }

  @Test
  void whatAnyHasAndWhatAllHave() {
    assertThat(LossCount.keptBy(1, members, 2).get(1L)).containsExactly(3, 4);
    assertThat(LossCount.keptBy(3, members, 2).get(1L)).containsExactly(1, 2);
  }

  @Test
  void withNoPositionsAStreamsLatestLostTransferIsNotItsFirst() {
    Transfer early = new Transfer(1, 3, 0, 1, 5, Outcome.COMMITTED, 0, false);
    Transfer late = new Transfer(1, 40, 0, 1, 5, Outcome.COMMITTED, 0, false);
    IntentLogReader.Loss totals = new IntentLogReader.Loss(38, 190, List.of(early, late), 0, true);
    assertThat(LossCount.mayBeFirst(early, totals)).isTrue();
    assertThat(LossCount.mayBeFirst(late, totals)).isFalse();
  }
}
