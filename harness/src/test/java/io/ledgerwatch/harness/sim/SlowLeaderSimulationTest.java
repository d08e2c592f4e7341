package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlowLeaderSimulationTest {
  @Test
  @ExpectedToFail(
      value = "a leader behind a slow link keeps the lead, and lists pauses that did not happen",
      withExceptions = AssertionError.class)
  void aSlowLeaderBlamesNoPauseOnTheStore() {
    Schedules.requireAllHold(3, SlowLeader::new);
  }

  private static final class SlowLeader extends RunSchedule {
    SlowLeader(long seed) {
      super(seed, false);
      troubled = false;
    }

    @Override
    void plan() {
      underLoad(200, 500, () -> world.slow(leader().orElseThrow(), 500 * World.MILLISECOND));
    }

    @Override
    void judge(RunState report) {
      require(
          report.pauses().stream()
              .noneMatch(pause -> pause.reason().code() == ReasonCode.STORE_UNAVAILABLE),
          Invariant.NO_FALSE_ALARM,
          "the store was well",
          report);
    }
  }
}
