package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Whole runs beside a follower that borrows its history, which is what a negative seed draws. */
class BorrowerSimulationTest {
  @Test
  void aSoundStorePasses() {
    assertThat(Schedules.requireAllHold(16, seed -> new SoundSchedule(-seed)))
        .containsKeys("mode BORROWED", "mode ROW_BY_ROW", "slot reused", "paused: audit-behind");
  }

  @Test
  void eachBugIsOneEntry() {
    assertThat(Schedules.requireAllHold(24, seed -> new BugSchedule(-seed)))
        .containsKeys("proven first", "replayed");
  }

  @Test
  void aFaultOfTheLenderAloneIsNotPutOnItsBorrower() {
    Schedules.requireStillHold(BugSchedule::new, -51, -60, -81, -90, -101, -138, -142, -228);
  }

  @Test
  void aSkipIsNamedThoughTheFollowerLagsForLongerThanARingLasts() {
    assertThat(Schedules.requireAllHold(4, seed -> new Burst(-seed, true)))
        .containsKey("named SKIPPED_ENTRY");
  }

  @Test
  void suchALagIsOnlyAPauseOfTheLoad() {
    Schedules.requireAllHold(2, seed -> new Burst(-seed, false));
  }

  /** The follower applies nothing for 30 s, and then all at once. */
  static final class Burst extends BugSchedule {
    private final boolean skips;

    Burst(long seed, boolean skips) {
      super(seed, spec -> Specs.lasting(spec, Duration.ofSeconds(skips ? 36 : 16)));
      this.skips = skips;
      troubled = false;
      reading = false;
    }

    @Override
    void plan() {
      underLoad(1000, 1100, () -> cluster.copy("follower").stall(30_000 * World.MILLISECOND));
      if (skips) {
        underLoad(1400, 1500, () -> arm(new Plant(Bug.SKIPPED_ENTRY, "follower", 1)));
      }
    }

    @Override
    void judge(RunState report) {
      super.judge(report);
      require(
          !report.pauses().isEmpty()
              && report.pauses().stream()
                  .allMatch(pause -> pause.reason().code() == ReasonCode.AUDIT_BEHIND),
          Invariant.SETTLES,
          "the wait for slots is not told as such: " + report.pauses(),
          report);
    }
  }
}
