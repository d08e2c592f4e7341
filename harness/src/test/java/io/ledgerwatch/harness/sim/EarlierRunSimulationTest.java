package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.SimCopy;
import io.ledgerwatch.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** The whole store goes back to a backup that has the rows of a longer, earlier run. */
class EarlierRunSimulationTest {
  @Test
  void everyTransferOfThisRunIsLost() {
    Schedules.requireAllHold(3, Schedules.withNoMode(Restore::new));
  }

  @Test
  void twoRunsStartAtDifferentEpochs() {
    assertThat(EpochRange.ofRun(11).above())
        .isNotCloseTo(EpochRange.ofRun(12).above(), within(100));
  }

  @Test
  void ifBothRunsDrewTheSameEpochTheVerifiedTransfersAreCountedAsLost() {
    Schedules.requireAllHold(3, Schedules.withNoMode(SameEpoch::new));
  }

  @Test
  @KnownIssue(
      value = "the slots are ignored, and the log is not asked for the first acknowledged transfer",
      failsWith = "wrong commit; lost \\d+ to \\d+ from")
  void ifBothRunsDrewTheSameEpochTheFirstLostTransferIsNamedAndAllAreCounted() {
    Schedules.requireAllHold(
        1,
        Schedules.withNoMode(
            seed -> {
              Restore run = new Restore(seed);
              run.epochs = EpochRange.ALL;
              return run;
            }));
  }

  private static final class SameEpoch extends Restore {
    SameEpoch(long seed) {
      super(seed);
      epochs = EpochRange.ALL;
    }

    @Override
    public boolean hasLostRecords() {
      return true;
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      Finding.Lost counted = report.findings().get(0).lost();
      assertThat(counted.exact()).isFalse();
      assertThat(counted.transfers()).isPositive();
    }
  }

  private static class Restore extends LossSchedule {
    private static final int EARLIER_EPOCHS = 6;

    Restore(long seed) {
      super(seed);
      troubled = false;
      epochs = EpochRange.ofRun(seed);
    }

    @Override
    public void plan() {
      underLoad(
          2000,
          4000,
          () -> {
            goBack("back to an earlier run", 0);
            Cluster.COPIES.forEach(copy -> putEarlierRows(cluster.copy(copy)));
          });
    }

    private void putEarlierRows(SimCopy copy) {
      copy.rot(Heartbeat.KEY, "7000 500000000000000000 90000");
      for (long account = 0; account < spec.bank().accounts(); account++) {
        copy.rot(account, Long.toString(spec.bank().openingBalance(account)));
      }
      for (int worker = 0; worker < spec.workers(); worker++) {
        for (int epoch = 1; epoch <= EARLIER_EPOCHS; epoch++) {
          putRing(copy, Streams.id(worker, epoch));
        }
      }
    }

    private void putRing(SimCopy copy, long stream) {
      Workload workload = new Workload(spec.bank());
      for (long sequence = 9000; sequence < 9000 + spec.slots(); sequence++) {
        copy.rot(
            Streams.slotKey(stream, sequence, spec.slots()),
            workload.draw(stream, sequence).text());
      }
    }
  }
}
