package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.testing.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** No server listens. */
class KnownShardsTest {
  private final Ports ports = new Ports();
  private final ShardLayout.Shard first = shard("a", 2);
  private final KnownShards shards =
      new KnownShards(
          new StoreSettings(List.of(), "test/", false, Map.of())
              .with(new ShardLayout(List.of(first), List.of())),
          listed -> listed);

  @AfterEach
  void close() {
    shards.close();
    ports.close();
  }

  @Test
  void aShardIsKnownByItsMembersThoughAnotherTakesItsName() {
    ShardLayout.Shard shrunk = new ShardLayout.Shard("a", first.members().subList(0, 1));
    ShardLayout.Shard namesake = shard("a", 1);

    assertThat(Stream.of(shrunk, namesake, namesake).map(shards::indexOf)).containsExactly(0, 1, 1);
    assertThat(shards.copies()).map(List::size).containsExactly(2, 2);
  }

  @Test
  @KnownIssue(
      value = "a run's copies are fixed at its start",
      failsWith = "but caught.*has only 2 copies")
  void aLargerShardThatIsAddedIsRead() {
    assertThatCode(() -> shards.indexOf(shard("b", 3))).doesNotThrowAnyException();
  }

  private ShardLayout.Shard shard(String name, int members) {
    return new ShardLayout.Shard(
        name, Stream.generate(() -> "127.0.0.1:" + ports.getAsInt()).limit(members).toList());
  }
}
