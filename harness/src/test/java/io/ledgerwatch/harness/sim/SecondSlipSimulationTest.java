package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two copies misnumber their commits, one after the other, before the audit has seen either. */
class SecondSlipSimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 4000})
  void eachIsBlamedFromItsOwnCommit(long millisApart) {
    Schedules.requireAllHold(3, Schedules.withNoMode(seed -> new TwoSlips(seed, millisApart)));
  }

  private static final class TwoSlips extends BugSchedule {
    private final long millisApart;

    TwoSlips(long seed, long millisApart) {
      super(
          seed,
          spec ->
              Specs.delayed(
                  Specs.of(new Bank(seed, 1000, 100_000, 0, 5), 2, 30, 1, 1, 2),
                  Duration.ofSeconds(5)));
      this.millisApart = millisApart;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      String first = oneOf(Cluster.COPIES);
      String second =
          oneOf(Cluster.COPIES.stream().skip(1).filter(copy -> !copy.equals(first)).toList());
      Plant slip = new Plant(Bug.SLIPPED_NUMBERS, first, 1);
      underLoad(
          500,
          1500,
          () -> {
            arm(slip);
            follow(slip, new Plant(Bug.SLIPPED_NUMBERS, second, 1));
          });
    }

    /** Two slips before the same transfer would be one fault, for all that shows. */
    private void follow(Plant first, Plant second) {
      if (first.hasStruck()) {
        world.after(millisApart * World.MILLISECOND, () -> arm(second));
      } else {
        world.after(10 * World.MILLISECOND, () -> follow(first, second));
      }
    }
  }
}
