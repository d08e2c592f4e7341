package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No wait of the search may go by a wall clock. */
class ClockSimulationTest {
  @Test
  void aClockThatKeepsSteppingBackHoldsUpNoSearch() {
    assertThat(Schedules.requireAllHold(4, Backwards::new)).containsKey("named");
  }

  @Test
  void aClockThatKeepsLeapingOnCutsNoWaitShort() {
    Schedules.requireAllHold(
        6,
        seed ->
            new BugSchedule(seed) {
              @Override
              public long wallNanos() {
                return 10_000 * world.nowNanos();
              }

              @Override
              public void plan() {
                troubled = false;
                Plant plant = draw(List.of(Bug.LOST_ACKED_COMMIT), Cluster.COPIES, 1);
                underLoad(300, 6000, () -> arm(plant));
              }

              @Override
              public void judge(RunState report) {
                super.judge(report);
                require(
                    report.findings().stream().allMatch(one -> one.lost().exact()),
                    Broken.Invariant.RIGHT_FINDING,
                    "the log was blamed",
                    report);
              }
            });
  }

  /** With a copy down, a search first waits a moment for it. */
  private static final class Backwards extends RunSchedule {
    private final Plant plant = new Plant(Bug.TORN_COMMIT, null, 1);

    Backwards(long seed) {
      super(seed, false);
      troubled = false;
      reading = false;
    }

    @Override
    public long wallNanos() {
      return -world.nowNanos();
    }

    @Override
    public void plan() {
      underLoad(300, 400, () -> cluster.copy("replica-2").goDown(Long.MAX_VALUE / 4));
      underLoad(1000, 3000, () -> cluster.arm(plant));
    }

    @Override
    public void judge(RunState report) {
      if (!modes.contains(Mode.NO_HISTORY)) {
        Long bad = plant.struck().get(0).version();
        require(
            report.findings().stream().anyMatch(one -> bad.equals(one.firstBadCommit())),
            Broken.Invariant.RIGHT_FINDING,
            plant.toString(),
            report);
        world.mark("named");
      }
    }
  }
}
