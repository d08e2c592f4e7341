package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.schedule.MembersGapSchedule;
import io.ledgerwatch.harness.sim.schedule.OffChainSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OffChainSimulationTest {
  @Test
  void aCopyOffTheChainIsBlamedOnlyForWhatIsWrongInItself() {
    assertThat(Schedules.requireAllHold(36, OffChainSchedule::new))
        .containsKeys(
            "DEPOSED_AND_BACK with transfers of its own",
            "DEPOSED_FOR_GOOD with transfers of its own",
            "HALTS_SOUND",
            "HALTS_AFTER_A_WRONG_COMMIT named",
            "HALTS_AFTER_AN_UNLISTED_COMMIT named",
            "ROTS_IN_SILENCE named by the slots",
            "SPLITS named",
            "GAP named by the slots",
            "replayed");
  }

  /** It has a transfer to keep in only some schedules, so four of them may not show one. */
  @Test
  void aCopyThatHaltsWithUndoneCommitsIsBlamedForTheFirst() {
    assertThat(
            Schedules.requireAllHold(
                12,
                seed ->
                    new OffChainSchedule(
                        seed, OffChainSchedule.Fate.HALTS_WITH_UNDONE_COMMITS, Duration.ZERO)))
        .containsKey("HALTS_WITH_UNDONE_COMMITS named");
  }

  @Test
  void aDeposedCopyIsNotAccusedHoweverLongItCommitsWhatNobodyIsToldOf() {
    assertThat(
            Schedules.requireAllHold(
                26,
                seed ->
                    new OffChainSchedule(
                        seed, OffChainSchedule.Fate.DEPOSED_FOR_GOOD, Duration.ofSeconds(10))))
        .containsKey("DEPOSED_FOR_GOOD with transfers of its own");
  }

  @Test
  void aSplitWithNoMajorityNamesBothSidesUntilThereIsOne() {
    assertThat(Schedules.requireAllHold(9, OffChainSchedule::tied))
        .containsKeys("both sides named", "one side named", "replayed");
  }

  @Test
  void aMemberThatIsLostAfterItWentOnWithTheOthersStillOutvotesASplit() {
    assertThat(Schedules.requireAllHold(6, OffChainSchedule::outvoted))
        .containsKey("one side named");
  }

  @Test
  void aSplitIsBlamedOnTheSideThatLeftWithNoRowHistoryThoughTheLeaderDies() {
    assertThat(
            Schedules.requireAllHold(
                6, Schedules.withModes(OffChainSchedule::losingTheLeader, Mode.NO_HISTORY)))
        .containsKey("one side named");
  }

  @Test
  void aCommitThatOnlyTheFollowerListsIsLookedForOnTheMembers() {
    assertThat(Schedules.requireAllHold(24, MembersGapSchedule::new))
        .containsKeys("listed by the follower, blamed on all");
  }
}
