package io.ledgerwatch.harness.sim;

import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;

/** A bug, while whoever leads is killed again and again, through the search and the closing. */
final class LeaderChurnSchedule extends BugSchedule {
  private static final int KILLS = 8;

  LeaderChurnSchedule(long seed) {
    super(seed);
    troubled = false;
  }

  @Override
  void plan() {
    super.plan();
    underLoad(1, 2000, () -> killLeader(KILLS));
  }

  /** The only answer that was wrong may die with the auditor that had it. */
  @Override
  boolean mayGoUnseen(Plant plant) {
    return plant.bug().place() == Bug.Place.READ || super.mayGoUnseen(plant);
  }

  private void killLeader(int left) {
    leader().ifPresent(node -> faults.kill(node, world.nanosBetween(500, 1500)));
    if (left > 1) {
      world.after(world.nanosBetween(1800, 3000), () -> killLeader(left - 1));
    }
  }
}
