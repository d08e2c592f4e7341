package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.Broken.Invariant;

/** More log disks are lost than the log bears. The run ends, accuses nobody, and earns any pass. */
final class LostDisksSchedule extends RunSchedule {
  LostDisksSchedule(long seed) {
    super(seed, true);
    troubled = true;
  }

  @Override
  void plan() {}

  @Override
  void judge(RunState report) {
    require(report.findings().isEmpty(), Invariant.NO_FALSE_ALARM, "accused", report);
    report.ending().reasons().forEach(reason -> world.mark("inconclusive: " + reason.code()));
    if (report.ending().verdict() == Verdict.PASS) {
      requireEarned(report);
      truth.checkFinal(report.counts());
    }
  }
}
