package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.Schedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.testing.KnownIssue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A sound store whose adapter tells of no restart takes back commits that it never acknowledged.
 */
class NoTokensSimulationTest {
  @Test
  void itPassesThoughReadersHaveSeenThem() {
    assertThat(Schedules.requireAllHold(3, QuietFailover::new)).containsKey("transfers taken back");
    Schedules.requireStillHold(QuietFailover::new, 10);
  }

  @Test
  void alsoIfAnAuditorThenStandsStill() {
    Schedules.requireStillHold(seed -> withAPausedAuditor(seed, false), 100);
  }

  @Test
  @KnownIssue(
      value = "only the lead auditor's memory has the fenced transfers that the log has dropped",
      failsWith = "(?s)no pass.*unsettled-read, text=A read of primary gave")
  void andTheLeadAuditorChangesMeanwhile() {
    // About one schedule in seven meets it.
    Schedules.requireStillHold(
        seed -> withAPausedAuditor(seed, true), LongStream.range(100, 125).toArray());
  }

  private static Schedule withAPausedAuditor(long seed, boolean newLeader) {
    return new QuietFailover(seed) {
      @Override
      public void failOver(long lasts) {
        super.failOver(lasts);
        world.after(
            lasts / 8, () -> faults.pause(oneOf(spec.auditors()), 7000 * World.MILLISECOND));
        if (newLeader) {
          world.after(
              lasts / 8 + 6500 * World.MILLISECOND,
              () -> faults.kill(leader().orElseThrow(), 1000 * World.MILLISECOND));
        }
      }
    };
  }

  private static class QuietFailover extends SoundSchedule {
    QuietFailover(long seed) {
      super(seed, drawn -> Specs.of(new Bank(seed, 40, 40_000, 0.9, 50), 4, 40, 2, 1, 3));
      troubled = false;
      reading = true;
      cluster.telling = state -> CopyState.UNKNOWN;
      if (seed % 3 > 0) {
        modes.remove(Mode.NO_HISTORY);
        modes.add(Mode.NO_OLD_READS);
      }
    }

    @Override
    public void plan() {
      underLoad(1000, Specs.LOAD.toMillis() - 1000, () -> failOver(world.nanosBetween(2500, 5000)));
    }
  }
}
