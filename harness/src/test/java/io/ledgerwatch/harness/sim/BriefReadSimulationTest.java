package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.BriefReadSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Misreader.Strike;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A second of wrong reads that no snapshot meets, on a copy with no past of its own. */
class BriefReadSimulationTest {
  @ParameterizedTest
  @EnumSource
  void itIsNamedThoughSlotsAreSoonWrittenAgainAndTheAuditIsLate(Strike strike) {
    assertThat(Schedules.requireAllHold(4, seed -> new BriefReadSchedule(seed, strike)))
        .containsKey("replayed");
  }

  @Test
  void aBalanceThatOtherTransfersBringBackIsNoWrongRead() {
    assertThat(Schedules.requireAllHold(10, ToAndFro::new)).containsKey("doubted");
  }

  /** Every transfer is of one unit, and accounts change about once a second. */
  private static final class ToAndFro extends RunSchedule {
    ToAndFro(long seed) {
      super(seed, false, drawn -> Specs.of(new Bank(seed, 300, 30_000, 0, 1), 6, 300, 6, 1, 2));
      troubled = false;
      modes.removeAll(List.of(Mode.NO_HISTORY, Mode.NO_OLD_READS));
      modes.add(seed % 4 == 0 ? Mode.NO_HISTORY : Mode.NO_OLD_READS);
    }

    @Override
    public void plan() {}

    @Override
    public void judge(RunState report) {
      requirePass(report);
    }
  }
}
