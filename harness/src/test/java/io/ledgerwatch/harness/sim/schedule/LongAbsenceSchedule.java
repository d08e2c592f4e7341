package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.util.Set;

/** A copy that cannot read the past is down for the whole load, and misses every snapshot. */
public final class LongAbsenceSchedule extends RunSchedule {
  /** The first that it missed, and the closing one. */
  private static final int SNAPSHOTS_OWED = 2;

  private final SimCopy absent = cluster.copy("replica-1");
  private int scansBefore;

  public LongAbsenceSchedule(long seed) {
    super(seed, false);
  }

  @Override
  public void plan() {
    troubled = false;
    reading = false;
    // The copies have been numbered by these already.
    modes.retainAll(Set.of(Mode.OWN_POSITIONS, Mode.DOWNSTREAM));
    modes.add(Mode.NO_OLD_READS);
    underLoad(
        1,
        100,
        () -> {
          scansBefore = absent.accountScans();
          absent.goDown(Specs.LOAD.multipliedBy(2).toNanos());
        });
  }

  @Override
  public void judge(RunState report) {
    requirePass(report);
    int scans = absent.accountScans() - scansBefore;
    require(scans <= SNAPSHOTS_OWED, Invariant.SETTLES, scans + " scans on its return", report);
    world.mark("caught up");
  }
}
