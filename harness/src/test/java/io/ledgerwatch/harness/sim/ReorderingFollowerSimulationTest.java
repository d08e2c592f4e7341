package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;
import org.junit.jupiter.api.Test;

/** On a store with no history, a follower reorders commits while the first member is away. */
class ReorderingFollowerSimulationTest {
  @Test
  void aLaterBadCommitMayGoByACopysOwnNumberIfItIsNotCalledFirst() {
    Schedules.requireStillHold(Reorders::new, 40_018);
  }

  private static final class Reorders extends BugSchedule {
    Reorders(long seed) {
      super(seed);
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(
          300,
          6000,
          () -> {
            arm(new Plant(Bug.REORDERED_ENTRY, "follower", 50));
            world.after(
                world.random().nextLong(200, 1500) * World.MILLISECOND,
                () -> cluster.copy("primary").goDown(60_000 * World.MILLISECOND));
          });
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      Finding entry = report.findings().get(0);
      assertThat(entry.summary()).contains("'s own.");
      assertThat(entry.firstProven()).isFalse();
    }
  }
}
