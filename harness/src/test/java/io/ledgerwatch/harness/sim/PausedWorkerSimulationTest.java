package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class PausedWorkerSimulationTest {
  private static final Duration PAUSE = Duration.ofSeconds(35);

  @Test
  @KnownIssue(
      value = "the false reply lies unread in the worker's socket",
      failsWith = "the time from the false reply to its report")
  void aFalseReplyToAPausedWorkerIsReportedInTime() {
    Schedules.requireAllHold(1, Schedules.withNoMode(LieOnItsWay::new));
  }

  /** The workers stop while the reply to a commit that the store has dropped is on its way. */
  private static final class LieOnItsWay extends BugSchedule {
    private final Plant plant = new Plant(Bug.LOST_ACKED_COMMIT, null, 1);
    private Instant struckAt;

    LieOnItsWay(long seed) {
      super(seed, spec -> Specs.of(spec.bank(), 2, 10, 1, 1, 3));
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          2000,
          () -> {
            arm(plant);
            pauseOnceItStrikes();
          });
    }

    private void pauseOnceItStrikes() {
      if (plant.hasStruck()) {
        struckAt = Instant.EPOCH.plusNanos(wallNanos());
        faults.pause(spec.workerNodes().get(0), PAUSE.toNanos());
      } else {
        world.after(World.MILLISECOND / 100, this::pauseOnceItStrikes);
      }
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      assertThat(Duration.between(struckAt, report.findings().get(0).reportedAt()))
          .as("the time from the false reply to its report")
          .isLessThan(Duration.ofSeconds(30));
    }
  }
}
