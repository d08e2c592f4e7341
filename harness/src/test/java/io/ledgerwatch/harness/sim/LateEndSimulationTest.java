package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.RunState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Workers keep to the plan's rate, so a report must not give a much higher one. */
class LateEndSimulationTest {
  private static final int RATE = 100;

  @Test
  void theRateIsThePlans() {
    Schedules.requireAllHold(1, Schedules.withNoMode(seed -> new ShortLoad(seed, 0)));
  }

  @Test
  void alsoIfTheLeaderIsLateToEndTheLoad() {
    Schedules.requireAllHold(1, Schedules.withNoMode(seed -> new ShortLoad(seed, 1500)));
  }

  private static final class ShortLoad extends RunSchedule {
    private final long pauseMillis;

    ShortLoad(long seed, long pauseMillis) {
      super(
          seed,
          false,
          drawn ->
              Specs.lasting(
                  Specs.of(new Bank(1, 400, 400_000, 0, 5), 2, RATE, 1, 1, 2),
                  Duration.ofSeconds(3)));
      this.pauseMillis = pauseMillis;
      troubled = false;
      reading = false;
    }

    @Override
    void plan() {
      underLoad(1000, 1100, this::pauseJustBeforeTheEnd);
    }

    private void pauseJustBeforeTheEnd() {
      if (cluster.transfers() < RATE * spec.duration().toSeconds() * 4 / 5) {
        world.after(World.MILLISECOND, this::pauseJustBeforeTheEnd);
      } else {
        spec.auditors().forEach(node -> faults.pause(node, pauseMillis * World.MILLISECOND));
      }
    }

    @Override
    void judge(RunState report) {
      requirePass(report);
      assertThat(report.counts().committed() * 1000 / report.loadMillis())
          .as("transfers a second")
          .isLessThan(RATE * 115 / 100);
    }
  }
}
