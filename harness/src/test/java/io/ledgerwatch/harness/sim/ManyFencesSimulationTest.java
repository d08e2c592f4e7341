package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Commit;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Tens of thousands of transfers get no reply, as when a store's leader dies at top speed. */
class ManyFencesSimulationTest {
  @Test
  void theirFencesAreReadBackAboutAsFastAsTheyAreWritten() {
    Schedules.requireAllHold(1, Schedules.withNoMode(NoReplies::new));
  }

  private static final class NoReplies extends RunSchedule {
    private static final int RATE = 20_000;
    private long longestLagMillis;

    NoReplies(long seed) {
      super(seed, false, NoReplies::fast);
      troubled = false;
      reading = false;
    }

    private static RunSpec fast(RunSpec drawn) {
      Bank bank = new Bank(drawn.bank().seed(), 40_000, 40_000_000, 0, 5);
      return Specs.lasting(
          Specs.on(Specs.of(bank, 8, RATE, 2, 1, 3), 8 * RATE), Duration.ofSeconds(5));
    }

    @Override
    public void plan() {
      cluster.unanswered = Commit::isTransfer;
      look();
    }

    private void look() {
      for (RunState state : states()) {
        longestLagMillis = Math.max(longestLagMillis, state.gauges().auditLagMillis());
      }
      world.after(200 * World.MILLISECOND, this::look);
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      require(report.counts().wereUnknown() > 2 * RATE, Invariant.SETTLES, "few fences", report);
      require(longestLagMillis < 5000, Invariant.SETTLES, "lag " + longestLagMillis, report);
    }
  }
}
