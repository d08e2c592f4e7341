package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartedLeaderSimulationTest {
  @Test
  void aLossyFailoverIsBlamedOnTheSideThatWentOnThoughBothHaveRestarted() {
    Schedules.requireAllHold(6, Schedules.withNoMode(Failover::new));
  }

  /** One member keeps what the others lose, before it is verified. Every tail token changes. */
  private static final class Failover extends RunSchedule {
    private static final String KEEPER = "replica-2";

    private String tail = "before";

    Failover(long seed) {
      super(seed, false, spec -> Specs.delayed(spec, Duration.ofSeconds(5)));
      troubled = false;
      cluster.telling =
          state -> new CopyState(state.life(), tail, state.history(), state.historyStart());
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          3000,
          () -> {
            long shared = cluster.version();
            world.after(
                1200 * World.MILLISECOND,
                () -> {
                  truth.distrustStore();
                  tail = "after";
                  cluster.goBackTo(shared, KEEPER);
                });
          });
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().size() == 1
              && report
                  .findings()
                  .get(0)
                  .copies()
                  .equals(List.of("primary", "replica-1", "follower")),
          Invariant.RIGHT_FINDING,
          "the side that went on is not blamed",
          report);
    }
  }
}
