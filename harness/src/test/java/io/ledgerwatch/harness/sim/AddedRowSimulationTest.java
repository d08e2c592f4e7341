package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import org.junit.jupiter.api.Test;

/** On a store with no history, a commit also adds a row that no receipt names. */
class AddedRowSimulationTest {
  @Test
  void thatCommitIsNamed() {
    Schedules.requireAllHold(5, Schedules.withModes(AddsARow::new, Mode.NO_HISTORY));
  }

  private static final class AddsARow extends BugSchedule {
    AddsARow(long seed) {
      super(seed);
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(1000, 2000, () -> arm(new Plant(Bug.EXTRA_ROW, null, world.chance(0.5) ? 1 : 50)));
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      String due = "malformed-row " + plants.get(0).struck().get(0).version();
      require(
          report.findings().stream()
              .allMatch(one -> due.equals(one.kind() + " " + one.firstBadCommit())),
          Broken.Invariant.RIGHT_FINDING,
          "not " + due,
          report);
    }
  }
}
