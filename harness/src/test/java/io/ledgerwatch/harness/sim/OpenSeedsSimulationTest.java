package io.ledgerwatch.harness.sim;

import io.ledgerwatch.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** Seeds that show an open bug. A change of timing redraws them, and is then no proof of a fix. */
class OpenSeedsSimulationTest {
  @Test
  @KnownIssue(
      value = "the count is right, but stays a lower bound",
      failsWith = "wrong count; lost [1-9].*FAIL.*exact=false")
  void aLossBehindSlowLinksIsCountedExactly() {
    Schedules.requireStillHold(SlowLinkSimulationTest::loss, 9600061);
  }
}
