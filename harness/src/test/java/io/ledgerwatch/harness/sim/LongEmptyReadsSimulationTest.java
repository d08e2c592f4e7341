package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A member with no history stores the right rows, and answers with none for 40 s. */
class LongEmptyReadsSimulationTest {
  @Test
  void thatIsAWrongReadAndNoLoss() {
    Schedules.requireAllHold(
        2, Schedules.where(NoRows::new, one -> one.modes.equals(Set.of(Mode.NO_HISTORY))));
  }

  @Test
  @KnownIssue(
      value = "only a member that is known not to have restarted is taken to misread",
      failsWith = "no row was lost.*lost-history-[0-9]+-replica-2")
  void soItIsIfTheStoreReportsNoRestarts() {
    Schedules.requireAllHold(
        1,
        Schedules.where(
            seed -> {
              NoRows schedule = new NoRows(seed);
              schedule.cluster.telling = state -> CopyState.UNKNOWN;
              return schedule;
            },
            one -> one.modes.equals(Set.of(Mode.NO_HISTORY))));
  }

  private static final class NoRows extends RunSchedule {
    NoRows(long seed) {
      super(seed, false);
      troubled = false;
      reading = false;
    }

    @Override
    void plan() {
      underLoad(
          2000,
          3000,
          () ->
              cluster
                  .copy("replica-2")
                  .misread(SimCopy.ReadFault.NO_ROWS, Duration.ofSeconds(40).toNanos()));
    }

    @Override
    void judge(RunState report) {
      require(!report.findings().isEmpty(), Broken.Invariant.RIGHT_FINDING, "no entry", report);
      require(
          report.findings().stream().allMatch(one -> one.kind().equals("wrong-read")),
          Broken.Invariant.RIGHT_FINDING,
          "no row was lost",
          report);
    }
  }
}
