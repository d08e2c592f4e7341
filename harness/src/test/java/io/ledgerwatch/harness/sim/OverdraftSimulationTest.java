package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whole runs on a team's own function that lets accounts go below zero. */
class OverdraftSimulationTest {
  private static final long LIMIT = 20;

  /** The accounts open with next to nothing, so about half of them are soon overdrawn. */
  private static RunSpec overdrawn(RunSpec spec) {
    Bank bank = spec.bank();
    Terms terms = new Terms(true, 0.1, 0, 1).withOverdraft(LIMIT);
    return Specs.of(
        new Bank(bank.seed(), bank.accounts(), 1, bank.skew(), bank.maxAmount(), terms),
        spec.workers(),
        spec.rate(),
        spec.workerNodes().size(),
        spec.logGroups().size(),
        spec.auditors().size());
  }

  @Test
  void balancesWithinTheLimitPassWhateverFails() {
    assertThat(
            Schedules.requireAllHold(
                12,
                seed ->
                    new SoundSchedule(
                        seed % 3 == 0 ? -seed : seed, OverdraftSimulationTest::overdrawn)))
        .containsKey("an overdraft");
  }

  @Test
  void aBalanceBeyondTheLimitIsNamedAtItsCommitAsTheStoreHasIt() {
    assertThat(
            Schedules.requireAllHold(
                8,
                Schedules.where(
                    Exceeded::new,
                    one ->
                        Collections.disjoint(
                            one.modes, List.of(Mode.NO_HISTORY, Mode.SHARED_POSITIONS)))))
        .containsKey("beyond the limit");
  }

  private static final class Exceeded extends RunSchedule {
    Exceeded(long seed) {
      super(seed, false, OverdraftSimulationTest::overdrawn);
      troubled = false;
    }

    @Override
    public void plan() {
      cluster.teller.lendsTooMuch = true;
    }

    @Override
    public void judge(RunState report) {
      if (cluster.teller.struck().isEmpty()) {
        requirePass(report);
        return;
      }
      Finding finding = report.findings().get(0);
      assertThat(finding.firstBadCommit()).isEqualTo(cluster.teller.struck().get(0).version());
      assertThat(Explanation.of(finding))
          .filteredOn(line -> line.contains("overdraft limit"))
          .isNotEmpty()
          .allMatch(
              line -> line.matches(".* beyond its overdraft limit of 20. It has -[23][0-9] .*"));
      world.mark("beyond the limit");
    }
  }
}
