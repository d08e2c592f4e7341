package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;

/** More log disks are lost than the log bears. The run ends, accuses nobody, and earns any pass. */
public final class LostDisksSchedule extends RunSchedule {
  public LostDisksSchedule(long seed) {
    super(seed, true);
    troubled = true;
  }

  @Override
  public void plan() {}

  @Override
  public void judge(RunState report) {
    require(report.findings().isEmpty(), Invariant.NO_FALSE_ALARM, "accused", report);
    report.ending().reasons().forEach(reason -> world.mark("inconclusive: " + reason.code()));
    if (report.ending().verdict() == Verdict.PASS) {
      requireEarned(report);
      truth.checkFinal(report.counts());
    }
  }
}
