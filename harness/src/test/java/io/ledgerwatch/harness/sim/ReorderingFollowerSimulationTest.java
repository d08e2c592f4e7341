package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

/** On a store with no history, a follower reorders commits while the first member is away. */
class ReorderingFollowerSimulationTest {
  @Test
  void aLaterBadCommitMayGoByACopysOwnNumberIfItIsNotCalledFirst() {
    Queue<String> summaries = new ConcurrentLinkedQueue<>();
    Schedules.requireStillHold(seed -> new Reorders(seed, summaries), 40_018, 40_196, 41_006);

    // Now and then the first member has shown that commit before it goes, and names it.
    assertThat(summaries).anyMatch(summary -> summary.contains("'s own."));
  }

  private static final class Reorders extends BugSchedule {
    private final Queue<String> summaries;

    Reorders(long seed, Queue<String> summaries) {
      super(seed);
      this.summaries = summaries;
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
      summaries.add(entry.summary());
      assertThat(entry.firstProven()).isFalse();
    }
  }
}
