package io.ledgerwatch.harness.sim;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that show an open bug. A change of timing redraws them, and is then no proof of a fix. */
class OpenSeedsSimulationTest {
  @Test
  @ExpectedToFail(
      value = "2 of 387 lost transfers are counted",
      withExceptions = AssertionError.class)
  void aLossBehindSlowLinksIsCountedExactly() {
    Schedules.requireStillHold(SlowLinkSimulationTest::loss, 9600005);
  }

  @Test
  @ExpectedToFail(
      value = "the count is right, but stays a lower bound",
      withExceptions = AssertionError.class)
  void soIsAnother() {
    Schedules.requireStillHold(SlowLinkSimulationTest::loss, 9600061);
  }
}
