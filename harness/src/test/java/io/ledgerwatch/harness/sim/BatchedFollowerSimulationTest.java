package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import org.junit.jupiter.api.Test;

class BatchedFollowerSimulationTest {
  @Test
  void aFollowerThatAppliesSeveralHeartbeatsAtOncePasses() {
    Schedules.requireAllHold(8, Batched::new);
  }

  private static final class Batched extends RunSchedule {
    Batched(long seed) {
      super(seed, false);
      troubled = false;
    }

    @Override
    public void plan() {
      modes.add(Mode.DOWNSTREAM);
      cluster.copy("follower").applyInBatchesOf(1000 * World.MILLISECOND);
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
    }
  }
}
