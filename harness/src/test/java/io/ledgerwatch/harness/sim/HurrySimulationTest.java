package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import org.junit.jupiter.api.Test;

/** The auditors of a real run, which wait out no period between its stages. */
class HurrySimulationTest {
  @Test
  void aSoundStorePassesWhateverFailsThoughTheAuditorsHurry() {
    assertThat(Schedules.requireAllHold(60, seed -> new SoundSchedule(seed).hurrying()))
        .containsKeys("new leader", "empty disk");
  }

  @Test
  void aLargeRunPassesThoughItsAuditorsHurry() {
    assertThat(
            Schedules.requireAllHold(4, seed -> new SoundSchedule(seed, Specs::large).hurrying()))
        .containsKey("slot reused");
  }

  @Test
  void eachBugIsOneExactEntryThoughTheAuditorsHurry() {
    assertThat(Schedules.requireAllHold(60, seed -> new BugSchedule(seed).hurrying()))
        .containsKey("proven first");
  }

  @Test
  void aLossInTheLastSecondIsFoundThoughTheAuditorsHurry() {
    assertThat(Schedules.requireAllHold(40, seed -> new LossSchedule(seed).hurrying()))
        .containsKey("back in the last second");
  }
}
