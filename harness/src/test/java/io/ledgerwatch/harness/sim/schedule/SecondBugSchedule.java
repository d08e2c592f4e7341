package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.List;

/**
 * A bug recurs on the copy that transfers read, and then the whole store loses an update. The first
 * makes wrong amounts everywhere too, and must not hide the second.
 */
public final class SecondBugSchedule extends BugSchedule {
  public SecondBugSchedule(long seed) {
    super(seed);
    modes.remove(Mode.NO_HISTORY);
    troubled = false;
  }

  @Override
  public void plan() {
    Plant first =
        new Plant(oneOf(List.of(Bug.TORN_REPLICATION, Bug.SILENT_CORRUPTION)), "primary", 5);
    underLoad(
        300,
        Specs.LOAD.toMillis() - 2000,
        () -> {
          arm(first);
          armAfter(first);
        });
  }

  private void armAfter(Plant first) {
    if (first.struck().size() >= 4) {
      arm(new Plant(Bug.LOST_UPDATE, null, 1));
    } else {
      world.after(World.MILLISECOND, () -> armAfter(first));
    }
  }
}
