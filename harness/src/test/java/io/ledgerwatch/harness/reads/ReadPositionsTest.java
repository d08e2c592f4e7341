package io.ledgerwatch.harness.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.reads.ReadPositions.Span;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReadPositionsTest {
  @Test
  void noPositionIsEverCalledReadThatNobodyHasRead() {
    Random random = new Random(1);
    for (int trial = 0; trial < 100; trial++) {
      BitSet read = new BitSet();
      ReadPositions all = ReadPositions.NONE;
      for (int span = 0; span < 20; span++) {
        int after = random.nextInt(1000);
        int through = after + random.nextInt(40);
        read.set(after, through);
        ReadPositions one = ReadPositions.NONE.and(after, through);
        all = ReadPositions.merge(all, one);
        assertThat(ReadPositions.merge(one, all)).isEqualTo(all);
      }
      assertThat(all.spans())
          .hasSizeLessThan(5)
          .allMatch(span -> read.nextClearBit((int) span.after()) >= span.through());
    }
  }

  @Test
  void whatWasReadBeforeACopyWentBackCoversNoneOfItsNewCommits() {
    ReadPositions before = ReadPositions.NONE.and(10, 100);
    ReadPositions after = before.setBackTo(40).and(70, 80);

    assertThat(ReadPositions.merge(before, after).oldestGap()).contains(new Span(40, 70));
  }

  @Test
  void onlyAGapInTheLastBacklogIsDue() {
    ReadPositions older = ReadPositions.NONE.and(10, 20).and(30, 40).due(40);

    assertThat(older.hasAGapThatIsDue()).isFalse();
    assertThat(older.and(50, 60).hasAGapThatIsDue()).isTrue();
  }
}
