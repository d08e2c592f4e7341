package io.ledgerwatch.mvstore;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareBlocksTest {
  @Test
  void afterAStallItKeepsOnlyTheBlocksThatTheLoadGoesOnUsing() {
    SpareBlocks spare = new SpareBlocks();
    for (int stalled = 0; stalled < 100; stalled++) {
      spare.add(new ChangeBlock(ChangeBlock.ROWS));
    }
    ChangeBlock inUse = spare.take();
    spare.add(inUse);

    for (int i = 0; i < 2 * SpareBlocks.COLLECTIONS_KEPT; i++) {
      assertThat(spare.take()).isSameAs(inUse);
      spare.add(inUse);
      spare.countACollection();
    }

    assertThat(spare.bytes()).isEqualTo(inUse.heapBytes());
  }
}
