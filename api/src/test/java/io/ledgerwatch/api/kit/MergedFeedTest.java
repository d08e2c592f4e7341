package io.ledgerwatch.api.kit;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import java.util.List;
import org.junit.jupiter.api.Test;

class MergedFeedTest {
  @Test
  void itIsNotStuckWhileItsShardsMoveOneByOne() throws InterruptedException {
    Member copy = new ShardedMember(List.of(new Shard(20), new Shard(10)), version -> name -> 0);

    try (Feed feed = copy.feed(10, Feed.Purpose.HISTORY)) {
      assertThat(feed.next(new Changes(1))).isEqualTo(10);
      assertThat(feed.canStick()).as("the first shard has moved").isFalse();

      assertThat(feed.next(new Changes(1))).isEqualTo(10);
      assertThat(feed.canStick()).as("the second has not").isTrue();
    }
  }

  /** It has no rows, and its feed goes straight to its newest version. */
  private record Shard(long newest) implements Member, Feed {
    @Override
    public List<NamedRow> get(long version, List<String> names) {
      return List.of();
    }

    @Override
    public List<NamedRow> page(long version, String from, String to, int limit) {
      return List.of();
    }

    @Override
    public Feed feed(long after, Purpose purpose) {
      return this;
    }

    @Override
    public long next(Changes into) {
      return newest;
    }

    @Override
    public void close() {}
  }
}
