package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.time.Duration;
import java.util.List;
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

  @Test
  void andUnderANewLeadAuditor() {
    Schedules.requireAllHold(
        2,
        Schedules.where(
            seed -> {
              NoRows schedule = new NoRows(seed);
              schedule.underLoad(
                  3200,
                  3600,
                  () ->
                      schedule
                          .leader()
                          .ifPresent(node -> schedule.faults.kill(node, 3000 * World.MILLISECOND)));
              return schedule;
            },
            one -> one.modes.equals(Set.of(Mode.NO_HISTORY))));
  }

  @Test
  void andIfEveryMemberAnswersSo() {
    everyMemberMisreads(SimCopy.ReadFault.NO_ROWS);
  }

  @Test
  void outdatedRowsThatNoReadContradictsAreSaidToBeEither() {
    everyMemberMisreads(SimCopy.ReadFault.OLD_ROWS);
  }

  private static void everyMemberMisreads(SimCopy.ReadFault fault) {
    Schedules.requireAllHold(
        1,
        Schedules.where(
            seed -> {
              NoRows schedule = new NoRows(seed);
              schedule.copies = Cluster.COPIES.subList(0, 3);
              schedule.fault = fault;
              return schedule;
            },
            one -> one.modes.equals(Set.of(Mode.NO_HISTORY))));
  }

  private static final class NoRows extends RunSchedule {
    List<String> copies = List.of("replica-2");
    SimCopy.ReadFault fault = SimCopy.ReadFault.NO_ROWS;

    NoRows(long seed) {
      super(seed, false);
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(
          2000,
          3000,
          () ->
              copies.forEach(
                  copy -> cluster.copy(copy).misread(fault, Duration.ofSeconds(40).toNanos())));
    }

    @Override
    public void judge(RunState report) {
      require(!report.findings().isEmpty(), Broken.Invariant.RIGHT_FINDING, "no entry", report);
      require(
          report.findings().stream()
              .allMatch(one -> one.kind().equals("wrong-read") || mayBeEither(one)),
          Broken.Invariant.RIGHT_FINDING,
          "no row was lost",
          report);
    }

    /** Every answer is that of a member which stores those rows. */
    private boolean mayBeEither(Finding found) {
      return fault == SimCopy.ReadFault.OLD_ROWS
          && found.summary().contains("or every read of them was wrong");
    }
  }
}
