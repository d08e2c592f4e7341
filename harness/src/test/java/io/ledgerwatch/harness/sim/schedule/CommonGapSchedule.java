package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Outcast;

/** Money is moved on every copy, in a commit that every copy's history loses. */
public final class CommonGapSchedule extends RunSchedule {
  public CommonGapSchedule(long seed) {
    super(seed, false);
    troubled = false;
  }

  @Override
  public void plan() {
    underLoad(
        500,
        3000,
        () -> {
          long lasts = world.nanosBetween(2500, 4000);
          Cluster.COPIES.forEach(copy -> cluster.copy(copy).reseed(lasts));
          world.after(lasts / 2, () -> Outcast.payEverywhere(cluster, 0, 11));
        });
  }

  @Override
  public void judge(RunState report) {
    require(report.findings().size() == 1, Invariant.RIGHT_FINDING, "not one entry", report);
    Finding entry = report.findings().get(0);
    for (String copy : Cluster.COPIES) {
      boolean told = entry.copies().contains(copy) || entry.unexamined().contains(copy);
      require(told, Invariant.RIGHT_FINDING, copy + " is cleared", report);
    }
    world.mark("none cleared");
  }
}
