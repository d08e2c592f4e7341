package io.ledgerwatch.mvstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNodesTest {
  private static final long MILLISECOND = 1_000_000;

  private final SlowNodes nodes = new SlowNodes();

  @Test
  void aNodeThatIsMuchSlowerThanMostIsRelievedForAWhile() {
    answer(10, 20, 200);
    assertThat(relieved(10, 0)).containsExactly(0);
    assertThat(relieved(10, 6000)).isEmpty();
  }

  @Test
  void noneIsIfAllAreSlow() {
    answer(10, 150, 200);
    assertThat(relieved(10, 0)).isEmpty();
  }

  @Test
  void norInAStoreOfFewShards() {
    answer(4, 20, 200);
    assertThat(relieved(4, 0)).isEmpty();
  }

  private void answer(int count, long usualMillis, long millisOfTheFirst) {
    for (int i = 0; i < 10 * count; i++) {
      long millis = i % count == 0 ? millisOfTheFirst : usualMillis;
      nodes.answered("node-" + i % count, -millis * MILLISECOND, 0);
    }
  }

  private List<Integer> relieved(int count, long millis) {
    return IntStream.range(0, count)
        .filter(node -> nodes.isRelieved("node-" + node, millis * MILLISECOND))
        .boxed()
        .toList();
  }
}
