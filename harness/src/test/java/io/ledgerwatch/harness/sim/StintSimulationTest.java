package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import org.junit.jupiter.api.Test;

/** Whole runs in which a worker node is killed three times, and so goes on in its old streams. */
class StintSimulationTest {
  @Test
  void aSoundStorePasses() {
    assertThat(Schedules.requireAllHold(30, seed -> killingAWorker(new SoundSchedule(seed))))
        .containsKey("stream resumed");
  }

  @Test
  void soItDoesBesideAFollowerThatBorrowsItsHistory() {
    assertThat(Schedules.requireAllHold(15, seed -> killingAWorker(new SoundSchedule(-seed))))
        .containsKey("stream resumed");
  }

  @Test
  void aLossIsNamedAndCounted() {
    assertThat(Schedules.requireAllHold(30, seed -> killingAWorker(new LossSchedule(seed))))
        .containsKeys("stream resumed", "loss counted exactly");
  }

  private static RunSchedule killingAWorker(RunSchedule run) {
    String worker = run.spec.workerNodes().get(0);
    for (long at = 100; at < 6000; at += 2500) {
      run.underLoad(at, at + 500, () -> run.faults.kill(worker, 200 * World.MILLISECOND));
    }
    return run;
  }
}
