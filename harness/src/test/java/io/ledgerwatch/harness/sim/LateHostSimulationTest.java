package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import org.junit.jupiter.api.Test;

class LateHostSimulationTest {
  @Test
  void aFleetWaitsForWorkersThatComeTwoMinutesLate() {
    assertThat(Schedules.requireAllHold(2, Late::new)).containsKey("the workers come");
  }

  private static RunSpec inFleet(RunSpec spec) {
    return new RunSpec(
        spec.bank(),
        spec.workers(),
        spec.rate(),
        spec.likelyRate(),
        spec.duration(),
        spec.auditDelay(),
        spec.keepLog(),
        spec.minLoad(),
        spec.maxPause(),
        RunSpec.FLEET_START_UP,
        spec.workerNodes(),
        spec.logGroups(),
        spec.auditors());
  }

  private static final class Late extends RunSchedule {
    Late(long seed) {
      super(seed, false, LateHostSimulationTest::inFleet);
      troubled = false;
    }

    @Override
    public void plan() {
      keepAway(true);
      world.after(
          120_000 * World.MILLISECOND,
          () -> {
            keepAway(false);
            world.mark("the workers come");
          });
    }

    private void keepAway(boolean away) {
      spec.workerNodes().forEach(node -> world.isolate(node, away));
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
    }
  }
}
