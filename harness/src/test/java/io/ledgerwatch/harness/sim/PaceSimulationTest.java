package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.schedule.BusyLeaderSchedule;
import io.ledgerwatch.harness.sim.schedule.DistantCopySchedule;
import io.ledgerwatch.harness.sim.schedule.FixedWaitSchedule;
import io.ledgerwatch.harness.sim.schedule.LateAuditSchedule;
import io.ledgerwatch.harness.sim.schedule.OverloadSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SlowingSchedule;
import io.ledgerwatch.harness.sim.schedule.StoppedAuditSchedule;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PaceSimulationTest {
  @Test
  void tenTimesTooMuchLoadLowersTheRateAndNothingElse() {
    assertThat(Schedules.requireAllHold(12, OverloadSchedule::new))
        .containsKeys(
            "CORES PASS", "DECODER PASS", "ONE_FEED NAME_A_BUG", "EVERY_FEED MISS_THE_LEAST_LOAD");
  }

  @Test
  void anOverloadIsNotForgottenAndABurstOfAnswersIsNoCapacity() {
    Schedules.requireStillHold(OverloadSchedule::new, 50, 313, 351);
  }

  @Test
  void aDelayedAuditNamesABugBehindAllThatThePlanCommitsMeanwhile() {
    Schedules.requireAllHold(1, LateAuditSchedule::new);
  }

  @Test
  void waitsThatDoNotShrinkWithTheRateDoNotLowerIt() {
    assertThat(Schedules.requireAllHold(6, FixedWaitSchedule::new))
        .containsKeys(
            Stream.of(FixedWaitSchedule.Wait.values()).map(Enum::name).toArray(String[]::new));
  }

  @Test
  void norDoesASlowLinkToOneCopy() {
    Schedules.requireAllHold(2, DistantCopySchedule::new);
  }

  @Test
  void readsThatSlowInMidRunLowerTheRateOnlyAsFarAsThatHelps() {
    assertThat(Schedules.requireAllHold(6, SlowingSchedule::new))
        .containsKeys(
            Stream.of(SlowingSchedule.Slowing.values()).map(Enum::name).toArray(String[]::new));
  }

  @Test
  void aBusyLeaderStaysAndAStuckOneIsReplaced() {
    assertThat(Schedules.requireAllHold(6, BusyLeaderSchedule::new))
        .containsKeys("stayed", "replaced");
  }

  @Test
  void anAuditThatHasStoppedPausesTheLoadUntilItGoesOn() {
    assertThat(Schedules.requireAllHold(2, StoppedAuditSchedule::new))
        .containsKey("paused: audit-behind");
  }
}
