package io.ledgerwatch.api.kit;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HoldersFeedTest {
  /** The version from which the second shard is known to hold rows. */
  private final AtomicLong movedAt = new AtomicLong(Long.MAX_VALUE);

  @Test
  void aNewHolderIsReadThoughItsMoveIsDatedBackToAVersionThatWasPassed()
      throws InterruptedException {
    Changes read = new Changes(4);
    try (Feed feed =
        new HoldersFeed(
            version -> name -> Ownership.ANY,
            version -> version < movedAt.get() ? List.of(0) : List.of(0, 1),
            HoldersFeedTest::oneChangeOnEach,
            0)) {
      assertThat(feed.next(read)).isEqualTo(10);
      movedAt.set(9);
      for (long through = 10; through < 20; ) {
        through = feed.next(read);
      }
    }

    assertThat(read.versions().toArray()).containsExactly(10, 20, 20);
    assertThat(read.keys().toArray()).containsExactly(0, 0, 1);
  }

  /** At every tenth version, each shard changes the row that has its index. */
  private static Feed oneChangeOnEach(List<Integer> shards, long after) {
    return new Feed() {
      private long version = after;

      @Override
      public long next(Changes into) {
        version += 10;
        shards.forEach(shard -> into.add(version, shard, null, new byte[1]));
        return version;
      }

      @Override
      public void close() {}
    };
  }
}
