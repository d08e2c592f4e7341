package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A copy stores the right rows, and for seconds answers with none or with old ones. */
class LastingReadFaultSimulationTest {
  private static final String COPY = "replica-2";

  @ParameterizedTest
  @EnumSource
  void thatIsAWrongReadAndNoLoss(SimCopy.ReadFault fault) {
    Schedules.requireAllHold(
        6,
        Schedules.where(
            seed -> new Misreads(seed, fault, 6000),
            one ->
                !one.modes.contains(Mode.NO_HISTORY)
                    && (fault == SimCopy.ReadFault.NO_ROWS
                        || !one.modes.contains(Mode.NO_OLD_READS))));
  }

  @Test
  void oldRowsBesideNewOnesAreNoticedWithNoOldReads() {
    Schedules.requireStillHold(
        Schedules.withModes(
            seed -> new Misreads(seed, SimCopy.ReadFault.OLD_ROWS, 6000), Mode.NO_OLD_READS),
        1,
        2);
  }

  @Test
  void withNoHistoryALaterReadTakesTheLossBack() {
    Schedules.requireAllHold(
        4,
        Schedules.withModes(
            seed -> new Misreads(seed, SimCopy.ReadFault.NO_ROWS, 6000), Mode.NO_HISTORY));
  }

  @ParameterizedTest
  @EnumSource
  void aHistoryShowsThatThoughTheReadsNeverComeRight(SimCopy.ReadFault fault) {
    Schedules.requireAllHold(3, Schedules.withNoMode(seed -> new Misreads(seed, fault, 1_000_000)));
  }

  @ParameterizedTest
  @EnumSource
  void aRowThatRotsBesideThemHasItsOwnEntry(SimCopy.ReadFault fault) {
    Schedules.requireAllHold(4, Schedules.withNoMode(seed -> new AlsoRots(seed, fault)));
  }

  private static class Misreads extends RunSchedule {
    private final SimCopy.ReadFault fault;
    private final long millis;

    Misreads(long seed, SimCopy.ReadFault fault, long millis) {
      super(seed, false, drawn -> Specs.of(new Bank(seed, 400, 400_000, 0.9, 5), 2, 40, 2, 1, 2));
      this.fault = fault;
      this.millis = millis;
      troubled = false;
      reading = true;
    }

    @Override
    public void plan() {
      underLoad(2000, 5000, this::strike);
    }

    void strike() {
      cluster.copy(COPY).misread(fault, millis * World.MILLISECOND);
    }

    List<String> expected() {
      return List.of("wrong-read [replica-2] null");
    }

    @Override
    public void judge(RunState report) {
      List<String> entries =
          report.findings().stream()
              .map(one -> one.kind() + " " + one.copies() + " " + one.firstBadCommit())
              .sorted()
              .toList();
      require(
          entries.equals(expected()), Broken.Invariant.RIGHT_FINDING, "not " + expected(), report);
    }
  }

  /** The row is beyond the accounts, so no transfer shows the damage by writing over it. */
  private static final class AlsoRots extends Misreads {
    AlsoRots(long seed, SimCopy.ReadFault fault) {
      super(seed, fault, 700);
    }

    @Override
    void strike() {
      cluster.copy(COPY).rot(spec.bank().accounts(), "7");
      super.strike();
    }

    @Override
    List<String> expected() {
      return List.of("damaged-row [replica-2] null", "wrong-read [replica-2] null");
    }
  }
}
