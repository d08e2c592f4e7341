package io.ledgerwatch.harness.sim.schedule;

import java.time.Duration;

/**
 * Round after round of faults, in each of which a worker node loses its streams. So streams come to
 * rest and are taken up again, while in some runs a log node gives up on them at the same time.
 */
public final class StintSchedule extends LogSchedule {
  private static final int ROUNDS = 4;

  public StintSchedule(long seed) {
    super(seed);
    spendShare = seed % 3 == 0 ? 0.02 : 0;
  }

  @Override
  void strike() {
    for (int round = 0; round < ROUNDS; round++) {
      String worker = spec.workerNodes().get(0);
      long lasts = world.nanosBetween(1, 3000);
      if (world.chance(0.7)) {
        faults.kill(worker, lasts);
      } else {
        faults.pause(worker, lasts);
      }
      super.strike();
      world.run(Duration.ofNanos(lasts));
    }
  }
}
