package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.testing.Link;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BalancedFollowerTest {
  @TempDir Path dir;

  @Test
  void anAtomicFollowerThatBalancesOverTwoServersHasOneLifeInWhichItMayNotGoBack()
      throws Exception {
    try (TestCluster cluster = new TestCluster(dir, "ledgerwatch/", Map.of());
        Link balancer = new Link(cluster.settings.endpoints().get(0));
        Store follower = follower(cluster, balancer.endpoint())) {
      List<String> servers = new ArrayList<>(cluster.settings.endpoints().subList(0, 2));
      List<String> ownLives = servers.stream().map(server -> lifeOf(cluster, server)).toList();

      // The follower opens a connection every 100 ms at most, so each turn lasts longer than that.
      soon()
          .pollInterval(Duration.ofMillis(250))
          .untilAsserted(
              () -> {
                Collections.reverse(servers);
                balancer.leadTo(servers.get(0));
                CopyState state = follower.state("primary").join();
                assertThat(state.life()).isNotEmpty().isNotIn(ownLives);
                assertThat(state.mayGoBack()).isFalse();
              });
    }
  }

  private static String lifeOf(TestCluster cluster, String server) {
    try (Store alone = follower(cluster, server)) {
      return soon().until(() -> alone.state("primary").join().life(), life -> !life.isEmpty());
    }
  }

  private static Store follower(TestCluster cluster, String endpoint) {
    Map<String, String> options = Map.of("atomic", "true", "history", "false");
    return ADAPTER.openFollower(cluster.follower().at(List.of(endpoint)).withOptions(options));
  }
}
