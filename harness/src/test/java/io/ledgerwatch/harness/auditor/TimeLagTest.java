package io.ledgerwatch.harness.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.time.RunTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeLagTest {
  private static final List<String> CANDIDATES = List.of("leader", "second");

  private final World world = new World(1);

  @Test
  void wordThatIsAlwaysLateShowsInARoundTrip() {
    start("leader", 0);
    TimeLag late = start("late", 2000);
    world.run(Duration.ofSeconds(1));

    assertThat(late.millis().orElseThrow()).isBetween(1999L, 2010L);
  }

  @Test
  void aNodeThatCannotReachTheLeaderAsksOneThatHas() {
    start("leader", 0);
    start("second", 500);
    TimeLag late = start("late", 2000);
    world.cut("late", "leader");
    world.run(Duration.ofSeconds(3));

    assertThat(late.millis().orElseThrow()).isBetween(1999L, 2010L);
  }

  @Test
  void nodesWhoseWordIsEquallyLateDoNotVouchForEachOther() {
    start("second", 2000);
    TimeLag late = start("late", 2000);
    world.run(Duration.ofSeconds(3));

    assertThat(late.millis()).isEmpty();
  }

  private TimeLag start(String name, long lateMillis) {
    SimNode node = world.start(name);
    RunTime time = new RunTime(node::nanoTime);
    time.hear(10_000 - lateMillis);
    time.confirm();
    TimeLag lag = new TimeLag(node, node, time, CANDIDATES, () -> name.equals("leader"));
    node.every(Duration.ofMillis(50), () -> lag.tick("leader"));
    return lag;
  }
}
