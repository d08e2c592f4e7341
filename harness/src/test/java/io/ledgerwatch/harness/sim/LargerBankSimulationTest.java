package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A follower keeps two accounts of an earlier, larger bank, and gives a total of its own. */
class LargerBankSimulationTest {
  @Test
  void itPassesAndTheReportSaysSo() {
    Schedules.requireAllHold(2, Schedules.withModes(LargerBank::new, Mode.DOWNSTREAM));
    Schedules.requireAllHold(2, seed -> new LargerBank(-seed));
  }

  @Test
  void anAccountThatItMakesUpLaterStillFailsTheRun() {
    Schedules.requireAllHold(
        2,
        Schedules.withModes(
            seed ->
                new LargerBank(seed) {
                  @Override
                  public void plan() {
                    super.plan();
                    underLoad(1000, 4000, () -> keep(2));
                  }

                  @Override
                  public void judge(RunState report) {
                    assertThat(report.findings())
                        .extracting(Finding::copies)
                        .containsExactly(List.of("follower"));
                  }
                },
            Mode.DOWNSTREAM));
  }

  private static class LargerBank extends RunSchedule {
    LargerBank(long seed) {
      super(seed, false);
      cluster.summing = (copy, answer) -> answer;
    }

    @Override
    public void plan() {
      keep(0);
      keep(1);
    }

    final void keep(long beyond) {
      cluster.copy("follower").keepFromBefore(spec.bank().accounts() + beyond, "20");
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      assertThat(report.notChecked()).anyMatch(line -> line.contains("larger bank"));
    }
  }
}
