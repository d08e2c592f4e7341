package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.UnheardHeartbeats;
import org.junit.jupiter.api.Test;

class ReplacedHeartbeatSimulationTest {
  @Test
  void aLostHeartbeatIsFoundThoughSeveralThatNobodyHeardOfTookItsPlace() {
    assertThat(Schedules.requireAllHold(6, seed -> new Unheard(seed, true))).containsKey("struck");
  }

  @Test
  void heartbeatsThatNobodyHeardOfAreNoLoss() {
    assertThat(Schedules.requireAllHold(3, seed -> new Unheard(seed, false))).containsKey("struck");
  }

  /** A process commits three heartbeats, gets no reply, and dies. */
  private static final class Unheard extends RunSchedule {
    private final boolean loses;
    private boolean struck;

    Unheard(long seed, boolean loses) {
      super(seed, false);
      this.loses = loses;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(1000, 2000, () -> strikeSoon(0));
    }

    /** Waits until the last commit is a heartbeat whose reply has come. */
    private void strikeSoon(int tries) {
      UnheardHeartbeats unheard = new UnheardHeartbeats(cluster);
      if (unheard.wouldFollowAHeardOne()) {
        unheard.commit(3, loses);
        struck = true;
        world.mark("struck");
      } else if (tries < 2000) {
        world.after(World.MILLISECOND, () -> strikeSoon(tries + 1));
      }
    }

    @Override
    public void judge(RunState report) {
      if (struck && loses) {
        require(
            report.findings().stream().anyMatch(one -> one.kind().equals("lost-history")),
            Invariant.PASS_EARNED,
            "no loss",
            report);
      } else {
        requirePass(report);
      }
    }
  }
}
