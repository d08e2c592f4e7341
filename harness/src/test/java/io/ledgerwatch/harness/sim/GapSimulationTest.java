package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.schedule.CollectedGapSchedule;
import io.ledgerwatch.harness.sim.schedule.CommonGapSchedule;
import io.ledgerwatch.harness.sim.schedule.LostHistorySchedule;
import io.ledgerwatch.harness.sim.schedule.ReplacedAgainSchedule;
import io.ledgerwatch.harness.sim.schedule.ReseedSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.StaleLeaderSchedule;
import io.ledgerwatch.harness.sim.schedule.SwapSchedule;
import io.ledgerwatch.harness.sim.store.Mode;
import org.junit.jupiter.api.Test;

class GapSimulationTest {
  @Test
  void aBugJustAfterAReseedIsFound() {
    assertThat(Schedules.requireAllHold(40, ReseedSchedule::new))
        .containsKeys("gap and finding", "start not told");
  }

  @Test
  void twoCommitsThatSwapPlacesBesideAGapAreFound() {
    assertThat(Schedules.requireAllHold(16, SwapSchedule::new))
        .containsKey("named REORDERED_ENTRY");
  }

  @Test
  void aLeaderThatReadsBelowItsSuccessorsPinBarsNoPass() {
    assertThat(Schedules.requireAllHold(8, StaleLeaderSchedule::new))
        .containsKey("asked for what was collected");
  }

  @Test
  void aFollowerIsNotClearedByEquallingTheMembersWrongSnapshots() {
    assertThat(
            Schedules.requireAllHold(
                3, Schedules.withModes(CommonGapSchedule::new, Mode.DOWNSTREAM)))
        .containsKey("none cleared");
  }

  @Test
  void aFaultInAGapOfEveryCopyIsFoundThoughTheyHaveNoSnapshotInCommon() {
    Schedules.requireAllHold(3, CollectedGapSchedule::new);
  }

  @Test
  void nothingButANewTokenExcusesLostHistory() {
    assertThat(Schedules.requireAllHold(30, LostHistorySchedule::new))
        .containsKeys(
            "lost after NOTHING",
            "lost after AN_OUTAGE",
            "lost after A_RESEED",
            "lost after AN_UNSEEN_RESEED",
            "lost after NO_TOKENS");
  }

  @Test
  void aCopyThatIsReplacedAgainAndAgainPassesOnlyIfMostOfItWasRead() {
    assertThat(Schedules.requireAllHold(10, ReplacedAgainSchedule::new))
        .containsKeys("mostly read", "mostly unread");
  }
}
