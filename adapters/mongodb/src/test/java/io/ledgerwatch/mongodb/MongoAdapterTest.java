package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Ports;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a store declares decides which checks a run makes. No server is needed for that. */
class MongoAdapterTest {
  @AutoClose private final Ports ports = new Ports();
  private final List<String> unused =
      List.of("127.0.0.1:" + ports.getAsInt(), "127.0.0.1:" + ports.getAsInt());
  private final MongoAdapter adapter = new MongoAdapter();

  @ParameterizedTest
  @CsvSource({
    "linearizable, majority, true",
    "linearizable, 1, false",
    "majority, majority, false"
  })
  void linearizableReadsAreFreshOnShardsToo(String reads, String writes, boolean fresh) {
    try (Store store =
        adapter.open(sharded(Map.of("read_concern", reads, "write_concern", writes)))) {
      assertThat(store.promises().contains(Promise.FRESH_READS)).isEqualTo(fresh);
    }
  }

  @Test
  void eachMemberOfASetAndAnAtomicFollowerOweASum() {
    try (Store set = adapter.open(settings(Map.of()));
        Store follower = adapter.openFollower(settings(Map.of("atomic", "true")));
        Store shards = adapter.open(sharded(Map.of()))) {
      assertThat(OwnTotal.promisedBy(set))
          .map(OwnTotal::copy)
          .containsExactly(null, "primary", "replica-1");
      assertThat(OwnTotal.promisedBy(follower)).map(OwnTotal::copy).containsExactly("primary");
      assertThat(OwnTotal.promisedBy(shards)).map(OwnTotal::copy).containsOnlyNulls();
    }
  }

  private StoreSettings settings(Map<String, String> options) {
    return new StoreSettings(unused, "test/", false, options);
  }

  private StoreSettings sharded(Map<String, String> options) {
    return settings(options)
        .with(new ShardLayout(List.of(new ShardLayout.Shard("a", unused)), unused));
  }
}
