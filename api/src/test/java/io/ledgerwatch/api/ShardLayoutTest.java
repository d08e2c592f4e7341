package io.ledgerwatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardLayoutTest {
  private static final ShardLayout LAYOUT =
      new ShardLayout(
          List.of(
              new ShardLayout.Shard("east", List.of("a:1", "a:2")),
              new ShardLayout.Shard("west", List.of("b:1"))),
          List.of("config:1"));

  @Test
  void aShardStaysTheSameWhileMembersComeAndGo() {
    assertThat(changeTo("b:2 b:1", "a:2 a:3")).isEmpty();
  }

  @Test
  void anotherShardInThePlaceOfOneIsNoticed() {
    assertThat(changeTo("a:1 a:2", "c:1"))
        .contains("the shard west was removed or replaced during the run");
  }

  @Test
  void oneMoreIsNoticed() {
    assertThat(changeTo("a:1 a:2", "b:1", "c:1")).contains("a shard was added during the run");
  }

  @Test
  void aShardThatIsAddedComesLastAndOneThatIsRemovedStays() {
    List<ShardLayout.Shard> now =
        List.of(
            new ShardLayout.Shard("arctic", List.of("c:1")),
            new ShardLayout.Shard("east", List.of("a:2", "a:3")));

    assertThat(LAYOUT.withAdded(now).withAdded(now).copy(0)).containsExactly("a:1", "b:1", "c:1");
  }

  private static Optional<String> changeTo(String... shards) {
    return LAYOUT.changeTo(Stream.of(shards).map(members -> List.of(members.split(" "))).toList());
  }
}
