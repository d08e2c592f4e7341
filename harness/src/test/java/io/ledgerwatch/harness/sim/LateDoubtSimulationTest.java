package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.SimLauncher;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import io.ledgerwatch.harness.sim.store.Mode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * In a busy bank some sampled reads always wait for the audit, which must not lose their history.
 */
class LateDoubtSimulationTest {
  @Test
  void aSoundRunPassesThoughAWorkerStandsStillForLongWithSamplesInHand() {
    Schedules.requireAllHold(6, Schedules.withModes(Busy::new, Mode.NO_OLD_READS));
  }

  @Test
  void aSoundRunPassesThoughItsStoreReadsThePastAndPlacesNoneOfTheWorkersReads() {
    Schedules.requireAllHold(
        3, Schedules.where(Busy::new, one -> !one.modes.contains(Mode.NO_OLD_READS)));
  }

  private static final class Busy extends SoundSchedule {
    Busy(long seed) {
      super(
          seed,
          drawn ->
              Specs.lasting(
                  Specs.of(new Bank(seed, 40, 40_000, 0.9, 5), 4, 100, 2, 1, 3),
                  Duration.ofSeconds(25)));
      reading = true;
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<LatestRows> readLatest(long[] keys) {
          return super.readLatest(keys)
              .thenApply(read -> new LatestRows(read.values(), read.stamps(), read.writtenAt()));
        }
      };
    }

    @Override
    public void plan() {
      super.plan();
      new SimLauncher(this);
      underLoad(
          2000,
          5000,
          () -> faults.pause(oneOf(spec.workerNodes()), world.nanosBetween(8000, 18_000)));
    }
  }
}
