package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.harness.sim.store.SimCopy;

/**
 * A copy comes back with no history, and at once swaps two commits that share no row. Only their
 * positions show it, in what is left of a window.
 */
public final class SwapSchedule extends BugSchedule {
  public SwapSchedule(long seed) {
    super(seed);
  }

  @Override
  public void plan() {
    String name = oneOf(Cluster.COPIES.subList(1, 3));
    if (!cluster.isNumbered(name)) {
      return;
    }
    SimCopy copy = cluster.copy(name);
    long away = world.nanosBetween(300, 1000);
    underLoad(
        1,
        Specs.LOAD.toMillis() - 3000,
        () -> {
          faults.tell("reseed " + name, away);
          copy.reseed(away);
          world.after(away, () -> arm(new Plant(Bug.REORDERED_ENTRY, name, 1).apart()));
        });
  }
}
