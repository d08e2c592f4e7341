package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import org.junit.jupiter.api.Test;

/**
 * A worker and one of its log nodes are killed and return. Seconds later, the store goes back by a
 * little.
 */
class ExactLossSimulationTest {
  @Test
  void theCountIsExactIfOnlyOneLogNodeHasRestarted() {
    Schedules.requireAllHold(4, Schedules.withNoMode(seed -> new LateLoss(seed, false)));
  }

  @Test
  void theCountIsExactThoughAnotherLogNodeWasPausedMeanwhile() {
    Schedules.requireAllHold(4, Schedules.withNoMode(seed -> new LateLoss(seed, true)));
  }

  private static final class LateLoss extends LossSchedule {
    private final boolean pausesAnother;

    LateLoss(long seed, boolean pausesAnother) {
      super(seed);
      this.pausesAnother = pausesAnother;
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(
          500,
          600,
          () -> {
            faults.kill(spec.workerNodes().get(0), 1000 * World.MILLISECOND);
            faults.kill(spec.logGroups().get(0).get(0), 200 * World.MILLISECOND);
            if (pausesAnother) {
              SimNode another = world.node(spec.logGroups().get(0).get(1));
              another.pause();
              world.after(3500 * World.MILLISECOND, another::resume);
            }
          });
      underLoad(
          5000,
          5500,
          () -> {
            long last = cluster.version();
            world.after(300 * World.MILLISECOND, () -> goBack("back by a little", last));
          });
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      assertThat(report.findings().get(0).lost().exact()).as("the count is called exact").isTrue();
    }
  }
}
