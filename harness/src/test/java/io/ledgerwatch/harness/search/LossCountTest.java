package io.ledgerwatch.harness.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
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
    assertThat(LossCount.plus(Long.MAX_VALUE - 1, 5)).isEqualTo(Long.MAX_VALUE);
    assertThat(LossCount.plus(2, 5)).isEqualTo(7);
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
}
