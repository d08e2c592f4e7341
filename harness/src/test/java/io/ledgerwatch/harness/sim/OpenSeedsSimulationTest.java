package io.ledgerwatch.harness.sim;

import io.ledgerwatch.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Seeds that show an open bug. A change of timing redraws them, and is then no proof of a fix. */
class OpenSeedsSimulationTest {
  @Test
  @KnownIssue(value = "2 of 387 lost transfers are counted", failsWith = "XXX")
  void aLossBehindSlowLinksIsCountedExactly() {
    Schedules.requireStillHold(SlowLinkSimulationTest::loss, 9600005);
  }

  @Test
  @KnownIssue(value = "the count is right, but stays a lower bound", failsWith = "XXX")
  void soIsAnother() {
    Schedules.requireStillHold(SlowLinkSimulationTest::loss, 9600061);
  }
}
