package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LateVerdictSimulationTest {
  private static final long SECOND = 1000 * World.MILLISECOND;

  @Test
  void aLostCommitIsReportedInTimeThoughTheLeadAuditorKeepsDying() {
    Schedules.requireAllHold(2, Schedules.withNoMode(LeadersDie::new));
  }

  @Test
  void aCloseThatStandsStillEndsAfterMaxPause() {
    Schedules.requireAllHold(2, NoQuorum::new);
  }

  /** Whoever leads is killed every 2 s, and is back after half a second. */
  private static final class LeadersDie extends BugSchedule {
    private Instant armedAt;

    LeadersDie(long seed) {
      super(seed, spec -> Specs.lasting(spec, Duration.ofSeconds(45)));
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(
          2000,
          2001,
          () -> {
            armedAt = Instant.EPOCH.plusNanos(wallNanos());
            arm(new Plant(Bug.LOST_ACKED_COMMIT, null, 1));
            for (long at = 0; at < 40_000; at += 2000) {
              world.after(at * World.MILLISECOND + 1, () -> leader().ifPresent(this::restart));
            }
          });
    }

    private void restart(String node) {
      world.node(node).kill();
      world.after(SECOND / 2, () -> boot(node));
    }

    @Override
    public void judge(RunState report) {
      assertThat(report.findings()).isNotEmpty();
      assertThat(Duration.between(armedAt, report.findings().get(0).reportedAt()))
          .as("the time to the report")
          .isLessThan(Duration.ofSeconds(30));
    }
  }

  /** Two nodes of one log group and a worker node are gone for good. */
  private static final class NoQuorum extends RunSchedule {
    private static final Duration MAX_PAUSE = Duration.ofSeconds(12);

    NoQuorum(long seed) {
      super(
          seed, false, spec -> Specs.with(Specs.of(spec.bank(), 4, 30, 2, 2, 3), false, MAX_PAUSE));
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(
          3000,
          3001,
          () -> {
            spec.logGroups().get(0).stream().limit(2).forEach(node -> world.node(node).kill());
            world.node(spec.workerNodes().get(0)).kill();
          });
    }

    @Override
    public void judge(RunState report) {
      assertThat(Duration.ofMillis(report.elapsedMillis()))
          .as("the run's length")
          .isLessThan(MAX_PAUSE.multipliedBy(6));
    }
  }
}
