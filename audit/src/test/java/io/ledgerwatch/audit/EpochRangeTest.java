package io.ledgerwatch.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EpochRangeTest {
  @Test
  void runAfterRunGetsEpochsThatNoEarlierOneUsed() {
    SplittableRandom random = new SplittableRandom(1);
    BitSet taken = new BitSet();
    taken.set(0, 4);
    taken.set(Streams.MAX_EPOCH);
    for (int run = 0; run < 1000; run++) {
      EpochRange range = EpochRange.avoiding(taken, random.nextLong());
      assertThat(range.size()).isGreaterThan(1000);
      assertThat(taken.nextSetBit(range.above() + 1)).isGreaterThan(range.through());
      taken.set(range.above() + 1, range.above() + 30);
    }
  }
}
