package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.schedule.AbsentCopySchedule;
import io.ledgerwatch.harness.sim.schedule.BookkeepingSchedule;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.CrashSchedule;
import io.ledgerwatch.harness.sim.schedule.DisksSchedule;
import io.ledgerwatch.harness.sim.schedule.LeaderChurnSchedule;
import io.ledgerwatch.harness.sim.schedule.LongAbsenceSchedule;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.LostDisksSchedule;
import io.ledgerwatch.harness.sim.schedule.RivalLeadersSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SecondBugSchedule;
import io.ledgerwatch.harness.sim.schedule.SkipAndLossSchedule;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import io.ledgerwatch.harness.sim.schedule.TwoBugsSchedule;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunSimulationTest {
  @Test
  void aSoundStorePassesInEveryModeWhateverFails() {
    assertThat(Schedules.requireAllHold(100, SoundSchedule::new))
        .containsKeys(Mode.USUAL.stream().map(mode -> "mode " + mode).toArray(String[]::new))
        .containsKeys(
            "transfers taken back",
            "copy re-seeded",
            "gap on every copy",
            "checked by snapshot only",
            "new leader",
            "a stand-in led",
            "paused: load-lost",
            "paused: quorum-lost",
            "paused: store-unavailable",
            "late transfer stopped by its fence",
            "empty disk");
  }

  /** That takes about one schedule in forty, so it plays on until one has come. */
  @Test
  void soItDoesWhenTheAuditHoldsTheLoadBack() {
    assertThat(
            LongStream.iterate(100, from -> from < 700, from -> from + 25)
                .mapToObj(
                    from -> Schedules.requireAllHold(25, seed -> new SoundSchedule(from + seed)))
                .anyMatch(markers -> markers.containsKey("the audit held the load back")))
        .isTrue();
  }

  @Test
  void eachBugIsOneExactEntryThatReplays() {
    assertThat(Schedules.requireAllHold(200, BugSchedule::new))
        .containsKeys(Stream.of(Bug.values()).map(bug -> "named " + bug).toArray(String[]::new))
        .containsKeys("proven first", "counted", "replayed");
  }

  @Test
  void withOwnPositionsAndNoRowHistoryTheWindowsHeartbeatIsNotNamed() {
    Schedules.requireStillHold(
        BugSchedule::new, 9600001, 9600009, 9600013, 9600306, 9600590, 9600890, 9600993);
  }

  @Test
  void aLateLegBesideTheNextTornCommitIsNoSecondEntry() {
    Schedules.requireStillHold(BugSchedule::new, 9600668, 9601773);
  }

  @Test
  void aCopyThatIsReadAfterARestoreIsNotBlamedForTheLostHeartbeat() {
    Schedules.requireStillHold(LossSchedule::new, 9600645);
  }

  @Test
  void aStoreThatGoesBackFailsWithWhatItLost() {
    assertThat(Schedules.requireAllHold(80, LossSchedule::new))
        .containsKeys(
            "back by a little",
            "back by a lot",
            "back in the last second",
            "back to nothing",
            "back but for the follower",
            "forked",
            "loss named",
            "loss counted exactly",
            "replayed");
  }

  @Test
  void aCommitThatOneMemberSkippedIsNoPartOfALoss() {
    assertThat(Schedules.requireAllHold(12, SkipAndLossSchedule::new)).containsKey("both named");
  }

  @Test
  void noCrashOfLogWorkersAndStoreHidesALostCommit() {
    assertThat(Schedules.requireAllHold(100, CrashSchedule::new))
        .containsKeys("tail lost", "tail kept", "every lost transfer counted");
  }

  @Test
  void whicheverDisksGoBackNoWitnessIsIgnored() {
    assertThat(Schedules.requireAllHold(100, DisksSchedule::new))
        .containsKeys("passed", "replies lost", "loss counted in part", "ended: records-lost");
  }

  @Test
  void anAcknowledgedFenceOrMarkerThatIsDroppedFails() {
    assertThat(Schedules.requireAllHold(30, BookkeepingSchedule::new))
        .containsKeys("fence dropped", "marker dropped", "replayed");
  }

  @Test
  void twoBugsAreTwoEntries() {
    assertThat(Schedules.requireAllHold(50, TwoBugsSchedule::new)).containsKey("proven first");
    Schedules.requireStillHold(TwoBugsSchedule::new, 9600232);
  }

  @Test
  void aBugThatRecursHidesNoLostUpdate() {
    assertThat(Schedules.requireAllHold(16, SecondBugSchedule::new))
        .containsKey("named LOST_UPDATE");
  }

  @Test
  void aCopyIsExaminedOnItsReturnAndNotWaitedForForEver() {
    assertThat(Schedules.requireAllHold(60, AbsentCopySchedule::new))
        .containsKeys("copy examined on its return", "copy not examined");
    Schedules.requireStillHold(AbsentCopySchedule::new, 9600125, 9600238);
  }

  @Test
  void aCopyWithoutOldReadsMakesUpNoSnapshotsThatWouldShowTheSameRows() {
    assertThat(Schedules.requireAllHold(4, LongAbsenceSchedule::new)).containsKey("caught up");
  }

  @Test
  void killingEachLeaderHidesNoBug() {
    assertThat(Schedules.requireAllHold(40, LeaderChurnSchedule::new))
        .containsKeys("new leader", "proven first");
  }

  @Test
  void rivalsThatLeadForAMomentReadNothing() {
    assertThat(Schedules.requireAllHold(20, RivalLeadersSchedule::new)).containsKey("a rival led");
  }

  @Test
  void lostDisksEndTheRunAndNeverEarnAFalsePass() {
    assertThat(Schedules.requireAllHold(40, LostDisksSchedule::new))
        .containsKeys("old disk", "empty disk");
  }

  @Test
  void aSeedGivesTheSameRunEveryTime() {
    for (long seed = 1; seed <= 5; seed++) {
      Schedule first = new BugSchedule(seed);
      Schedule again = new BugSchedule(seed);
      first.play();
      again.play();
      assertThat(again.world.random().nextLong()).isEqualTo(first.world.random().nextLong());
    }
  }
}
