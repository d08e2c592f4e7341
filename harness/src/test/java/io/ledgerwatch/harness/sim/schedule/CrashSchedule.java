package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Cluster;
import java.util.List;

/**
 * The log nodes, the workers and the store crash in any order, up to 500 ms apart. The store mostly
 * loses its last commits, and otherwise must pass.
 */
public final class CrashSchedule extends LossSchedule {
  public CrashSchedule(long seed) {
    super(seed);
    troubled = false;
  }

  @Override
  public void plan() {
    List<String> logNodes = spec.logGroups().stream().flatMap(List::stream).toList();
    List<Runnable> crashes =
        List.of(() -> kill(logNodes), () -> kill(spec.workerNodes()), this::crashStore);
    long apart = world.chance(0.5) ? 30 : 500;
    underLoad(
        300,
        Specs.LOAD.toMillis() - 600,
        () -> crashes.forEach(crash -> world.after(world.nanosBetween(0, apart), crash)));
  }

  private void kill(List<String> nodes) {
    nodes.forEach(node -> faults.kill(node, world.nanosBetween(1000, 3000)));
  }

  private void crashStore() {
    if (world.chance(0.7)) {
      goBack("tail lost", cluster.versionBefore(world.random().nextInt(1, 6)));
    } else {
      world.mark("tail kept");
    }
    long lasts = world.nanosBetween(1000, 3000);
    Cluster.COPIES.forEach(copy -> cluster.copy(copy).goDown(lasts));
  }
}
