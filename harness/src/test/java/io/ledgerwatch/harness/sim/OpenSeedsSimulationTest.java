package io.ledgerwatch.harness.sim;

import io.ledgerwatch.testing.KnownIssue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Open bugs that only some seeds meet. */
class OpenSeedsSimulationTest {
  private static final String HALVED = "SETTLES: [0-9.]+ a second, not 160.*PASS";
  private static final String LAGGING = "SETTLES: lag [0-9]+.*PASS";

  @Test
  @KnownIssue(
      value = "the rate is halved for slow scans, to find out that less load does not quicken them",
      failsWith = HALVED)
  void scansThatAreSlowAtAnyRateCostUnderAFifthOfTheLoad() {
    Schedules.requireNoneShows(HALVED, SlowingSchedule::new, withSlowScans(80));
  }

  @Test
  @KnownIssue(
      value = "only a snapshot that every copy has finished verifies anything",
      failsWith = LAGGING)
  void andKeepTheAuditWithinAMinute() {
    Schedules.requireNoneShows(LAGGING, SlowingSchedule::new, withSlowScans(8));
  }

  private static LongStream withSlowScans(long first) {
    return LongStream.iterate(first, seed -> seed + SlowingSchedule.Slowing.values().length)
        .limit(30);
  }
}
