package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.schedule.MemberRollbackSchedule;
import io.ledgerwatch.harness.sim.schedule.MemberRollbackSchedule.Sequel;
import io.ledgerwatch.harness.sim.schedule.OmittedWriteSchedule;
import io.ledgerwatch.harness.sim.schedule.OmittedWriteSchedule.Mishap;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** When one copy goes wrong, the others and the commits that come later are not blamed for it. */
class SoundCopiesSimulationTest {
  @Test
  void aMemberThatGoesBackAndDivergesIsBlamedAtItsFirstLostTransfer() {
    assertThat(
            Schedules.requireAllHold(12, seed -> new MemberRollbackSchedule(seed, Sequel.DIVERGES)))
        .containsKeys("lost-history proven", "replayed");
  }

  @Test
  void theOthersAreNotBlamedForWhatItAcknowledgesThen() {
    assertThat(
            Schedules.requireAllHold(
                12, seed -> new MemberRollbackSchedule(seed, Sequel.DIVERGES_AND_ANSWERS)))
        .containsKey("lost-history proven");
  }

  /** The audit had seen no transfer on it, and all that it then acknowledges is a marker. */
  @Test
  void norIfItHadShownOnlyHeartbeats() {
    Schedules.requireStillHold(
        seed -> new MemberRollbackSchedule(seed, Sequel.DIVERGES_AND_ANSWERS), 1001);
  }

  @Test
  void norIfANewLeaderKnowsOnlyTheRepliesOrder() {
    Schedules.requireStillHold(
        seed -> new MemberRollbackSchedule(seed, Sequel.DIVERGES_AND_ANSWERS), 1093);
  }

  @Test
  void norForALaterMarkerThatItHasAtAVersionUsedAgain() {
    Schedules.requireStillHold(seed -> new MemberRollbackSchedule(seed, Sequel.DIVERGES), 52075);
  }

  /** Only an earlier leader had read the lost transfers on it. */
  @Test
  void itsLossIsNotCalledASplit() {
    Schedules.requireStillHold(
        seed -> new MemberRollbackSchedule(seed, Sequel.DIVERGES_AND_ANSWERS), 52052, 52105);
    assertThat(
            Schedules.requireAllHold(
                6,
                seed ->
                    new MemberRollbackSchedule(seed, Sequel.DIVERGES_AND_ANSWERS)
                        .underANewLeader()))
        .containsKey("lost after it was read");
  }

  /** It acknowledges a transfer in the first, and only a marker in the second. */
  @Test
  void norAreTheOthersBlamedWhereRepliesHaveNoPositions() {
    Schedules.requireStillHold(
        seed -> new MemberRollbackSchedule(seed, Sequel.DIVERGES_AND_ANSWERS), 52570, 70080);
    Schedules.requireStillHold(
        Schedules.withModes(
            seed -> new MemberRollbackSchedule(seed, Sequel.DIVERGES_AND_ANSWERS),
            Mode.OWN_POSITIONS),
        590);
  }

  @Test
  void norIfItWentBackUnseenAndStillTakesTheirHeartbeats() {
    Schedules.requireStillHold(
        seed -> new MemberRollbackSchedule(seed, Sequel.DIVERGES_AND_ANSWERS), 70083);
  }

  @Test
  void norIfItThenTakesATransferThatTheLostOnesHadOvertaken() {
    Schedules.requireStillHold(
        seed ->
            new MemberRollbackSchedule(seed, Sequel.DIVERGES_AND_ANSWERS).withATransferOvertaken(),
        5,
        35);
  }

  @Test
  void withNoTokensToShowWhoRestartedALossSaysThatEitherSideMayBeAtFault() {
    Schedules.requireStillHold(
        seed ->
            new MemberRollbackSchedule(seed, Sequel.DIVERGES_AND_ANSWERS)
                .withoutTokens()
                .withATransferOvertaken(),
        1,
        5,
        18,
        24,
        35);
  }

  /** Its window has no heartbeat to end it, and so takes in some of their later transfers. */
  @Test
  void norForALaterTransferThatItHasAtAPositionOfItsOwn() {
    Schedules.requireStillHold(
        Schedules.where(
            seed -> new MemberRollbackSchedule(seed, Sequel.DIVERGES),
            one -> one.troubled && one.modes.contains(Mode.OWN_POSITIONS)),
        128);
  }

  @Test
  void aNewLeaderSeesByAnotherMembersHistoryThatItHasGoneOn() {
    Schedules.requireStillHold(
        Schedules.withModes(
            seed -> new MemberRollbackSchedule(seed, Sequel.DIVERGES).underANewLeader(),
            Mode.OWN_POSITIONS),
        100,
        107,
        115);
  }

  @Test
  void aMemberThatGoesBackAndCatchesUpIsSound() {
    Schedules.requireAllHold(8, seed -> new MemberRollbackSchedule(seed, Sequel.CATCHES_UP));
    Schedules.requireStillHold(seed -> new MemberRollbackSchedule(seed, Sequel.CATCHES_UP), 20);
  }

  @Test
  void aLegThatADamagedRowHadNoNeedOfIsNotMissing() {
    assertThat(play(12, Mishap.DAMAGE_HIDES_A_LEG)).containsKey("damaged-row");
  }

  @Test
  void receiptsThatAFollowerShowsAnewAccuseNoMember() {
    assertThat(play(12, Mishap.SLOTS_ARE_RELOADED, Mode.DOWNSTREAM)).containsKey("missing-leg");
  }

  @Test
  void commitsThatAreInNoHistoryAreBlamedOnTheMemberThatMadeThem() {
    assertThat(play(12, Mishap.COMMITS_ALONE, Mode.OWN_POSITIONS, Mode.NO_OLD_READS))
        .containsKeys("split-brain", "split-brain by a setting", "replayed");
  }

  private static Map<String, Integer> play(int count, Mishap mishap, Mode... modes) {
    return Schedules.requireAllHold(
        count, Schedules.withModes(seed -> new OmittedWriteSchedule(seed, mishap), modes));
  }
}
