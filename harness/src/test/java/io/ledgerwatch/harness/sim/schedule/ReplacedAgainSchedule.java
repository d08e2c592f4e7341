package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Cluster;

/** A sound copy is reseeded four times, and is away for nearly all of the load or for a moment. */
public final class ReplacedAgainSchedule extends RunSchedule {
  private static final int TIMES = 4;
  private static final long PERIOD = Specs.LOAD.toNanos() / TIMES;

  private final String name = oneOf(Cluster.COPIES);
  private final boolean mostlyAway = world.chance(0.5);

  public ReplacedAgainSchedule(long seed) {
    super(seed, false);
    // A leader that is away sees several replacements as one, and misses more of each history.
    troubled = false;
  }

  @Override
  public void plan() {
    underLoad(1, 100, () -> reseed(TIMES));
  }

  private void reseed(int left) {
    long away = mostlyAway ? PERIOD - world.nanosBetween(450, 500) : world.nanosBetween(1, 100);
    faults.tell("reseed " + name, away);
    cluster.copy(name).reseed(away);
    if (left > 1) {
      world.after(PERIOD, () -> reseed(left - 1));
    }
  }

  @Override
  public void judge(RunState report) {
    world.mark(mostlyAway ? "mostly unread" : "mostly read");
    if (mostlyAway) {
      boolean told =
          report.ending().verdict() == Verdict.INCONCLUSIVE
              && report.ending().reasons().stream()
                  .allMatch(
                      reason ->
                          reason.code() == ReasonCode.HISTORY_LOST
                              && reason.text().startsWith(name + " was replaced"));
      require(told, Invariant.PASS_EARNED, name + " was hardly read", report);
    } else {
      requirePass(report);
    }
  }
}
