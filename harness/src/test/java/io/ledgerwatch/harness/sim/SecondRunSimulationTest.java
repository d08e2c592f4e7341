package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import org.junit.jupiter.api.Test;

class SecondRunSimulationTest {
  @Test
  void theReceiptsOfAnEarlierRunWithTheSameSeedDoNotDisturbAFollower() {
    Schedules.requireAllHold(6, SecondRun::new);
  }

  /** The follower lists no changes, and has the slots of a longer run. */
  private static final class SecondRun extends RunSchedule {
    SecondRun(long seed) {
      super(seed, false);
      troubled = false;
    }

    @Override
    public void plan() {
      modes.remove(Mode.NO_OLD_READS);
      modes.add(Mode.NO_HISTORY);
      modes.add(Mode.DOWNSTREAM);
      Workload workload = new Workload(spec.bank());
      for (int worker = 0; worker < spec.workers(); worker++) {
        for (int epoch = 1; epoch <= 6; epoch++) {
          long stream = Streams.id(worker, epoch);
          for (long sequence = 0; sequence < 20; sequence++) {
            cluster
                .copy("follower")
                .keepFromBefore(
                    Streams.slotKey(stream, sequence, spec.slots()),
                    workload.draw(stream, sequence).text());
          }
        }
      }
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
    }
  }
}
