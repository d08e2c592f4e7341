package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatsTest {
  private int probes;

  @ParameterizedTest
  @CsvSource({"10, 145, 151", "3000, 25, 35", "60000, 16, 16"})
  void aSlowStoreIsProbedLessOftenButStillProbed(int answerMillis, int least, int most) {
    World world = new World(1);
    SimNode node = world.start("auditor-2");
    Store slow =
        new ForwardingStore(null) {
          @Override
          public CompletableFuture<LatestRows> readLatest(long[] keys) {
            probes++;
            CompletableFuture<LatestRows> answer = new CompletableFuture<>();
            node.schedule(
                Duration.ofMillis(answerMillis),
                () -> answer.completeExceptionally(new TimeoutException()));
            return answer;
          }
        };
    Heartbeats heartbeats = new Heartbeats(node, slow, new Close().keeper, 1, world.random());

    node.every(Duration.ofMillis(200), heartbeats::probeWithCare);
    world.run(Duration.ofSeconds(30));

    assertThat(probes).isBetween(least, most);
  }
}
