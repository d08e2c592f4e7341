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

  @Test
  @ExpectedToFail(value = "they are one entry", withExceptions = AssertionError.class)
  void twoBugsOnEveryCopyOfASmallBankAreTwoEntries() {
    Schedules.requireStillHold(TwoBugsSchedule::new, 9600232);
  }

  @Test
  @ExpectedToFail(
      value = "the damage is taken for a wrong read, which leaves that figure as it is",
      withExceptions = AssertionError.class)
  void verifiedThroughStopsBeforeADamagedReceipt() {
    Schedules.requireStillHold(DamagedSlotsSimulationTest.Damage::new, 36);
  }
}
