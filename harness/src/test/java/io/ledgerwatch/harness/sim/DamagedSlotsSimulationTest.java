package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DamagedSlotsSimulationTest {
  @Test
  @ExpectedToFail(
      value = "a member's receipts are checked only as they are written",
      withExceptions = AssertionError.class)
  void aMemberWhoseReceiptsAreDamagedAtRestDoesNotPass() {
    assertThat(Schedules.requireAllHold(8, Damage::new)).containsKey("receipts rot");
  }

  private static final class Damage extends RunSchedule {
    Damage(long seed) {
      super(seed, false);
      troubled = false;
    }

    @Override
    void plan() {
      underLoad(
          5000,
          6000,
          () -> {
            cluster.copy("replica-2").rotReceipts();
            world.mark("receipts rot");
          });
    }

    @Override
    void judge(RunState report) {
      require(report.ending().verdict() != Verdict.PASS, Invariant.PASS_EARNED, "a pass", report);
    }
  }
}
