package io.ledgerwatch.harness.sim;

import io.ledgerwatch.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Seeds that show an open bug. A change of timing redraws them, and is then no proof of a fix. */
class OpenSeedsSimulationTest {
  @Test
  @KnownIssue(
      value = "the rate is halved for slow scans, to find out that less load does not quicken them",
      failsWith = "SETTLES: [0-9.]+ a second, not 160.*PASS")
  void scansThatAreSlowAtAnyRateCostUnderAFifthOfTheLoad() {
    Schedules.requireStillHold(SlowingSchedule::new, 38);
  }

  @Test
  @KnownIssue(
      value = "only a snapshot that every copy has finished verifies anything",
      failsWith = "SETTLES: lag [0-9]+.*PASS")
  void andKeepTheAuditWithinAMinute() {
    Schedules.requireStillHold(SlowingSchedule::new, 8);
  }
}
