package io.ledgerwatch.harness.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LooksTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slowLooksThatTheCloseWaitsForNeedNotRestForLong(boolean hurried) {
    World world = new World(1);
    SimNode node = world.start("auditor-1");
    Looks looks = new Looks(node);
    looks.hurry(hurried);
    node.every(
        Duration.ofMillis(50),
        () -> looks.start(true, () -> Futures.after(node, Duration.ofSeconds(2))));

    world.run(Duration.ofSeconds(17));

    assertThat(looks.isOwed(() -> false)).isEqualTo(!hurried);
  }
}
