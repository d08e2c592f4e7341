package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whole runs in which the tables of a team's own ledger are compared between the members. */
class LedgerTablesSimulationTest {
  private static final long SECOND = 1000 * World.MILLISECOND;

  /** What happens to the ledger's table. */
  enum Fate {
    ONE_MEMBER_LOSES_AN_ENTRY,
    ONE_MEMBER_LAGS,
    /** It ends within the close, and one member is behind until then. */
    ANOTHER_PROGRAM_WRITES_FOR_A_WHILE,
    ANOTHER_PROGRAM_NEVER_RESTS,
    ONE_MEMBER_CANNOT_READ_IT
  }

  private static RunSpec own(RunSpec spec) {
    return Specs.with(spec, new Terms(true, 0.1, 0, 1));
  }

  @Test
  void aSoundLedgerIsComparedAndPassesWhateverFails() {
    Schedules.requireAllHold(
        12,
        seed ->
            new SoundSchedule(seed, LedgerTablesSimulationTest::own) {
              @Override
              public void plan() {
                cluster.teller.showsTables = true;
                super.plan();
              }

              @Override
              public void judge(RunState report) {
                super.judge(report);
                if (report.ending().verdict() == Verdict.PASS) {
                  assertThat(report.checkedThrough()).containsKey(Check.TABLES);
                }
              }
            });
  }

  @ParameterizedTest
  @EnumSource(Fate.class)
  void onlyATableThatDiffersAtRestFailsAndOnlyOneThatAgreesPasses(Fate fate) {
    Schedules.requireAllHold(3, seed -> new Compared(seed, fate));
  }

  private static final class Compared extends RunSchedule {
    private final String member = oneOf(List.of("replica-1", "replica-2"));
    private final Fate fate;
    private long lastOfTheStranger = Long.MAX_VALUE;

    Compared(long seed, Fate fate) {
      super(seed, false, LedgerTablesSimulationTest::own);
      this.fate = fate;
      troubled = false;
    }

    @Override
    public void plan() {
      cluster.teller.showsTables = true;
      underLoad(7000, 7500, this::befall);
    }

    private void befall() {
      switch (fate) {
        case ONE_MEMBER_LOSES_AN_ENTRY -> cluster.teller.damaged.put(member, cluster.version());
        case ONE_MEMBER_LAGS -> cluster.copy(member).stall(8 * SECOND);
        case ONE_MEMBER_CANNOT_READ_IT -> cluster.teller.failingOn = member;
        case ANOTHER_PROGRAM_WRITES_FOR_A_WHILE -> {
          writeAllTheTime();
          world.after(12 * SECOND, () -> lastOfTheStranger = world.nowNanos());
        }
        case ANOTHER_PROGRAM_NEVER_RESTS -> writeAllTheTime();
      }
    }

    private void writeAllTheTime() {
      cluster.copy(member).applyAt(now -> now + SECOND);
      cluster.teller.strangersEntries = () -> Math.min(world.nowNanos(), lastOfTheStranger);
    }

    @Override
    public void judge(RunState report) {
      switch (fate) {
        case ONE_MEMBER_LOSES_AN_ENTRY ->
            assertThat(report.findings())
                .singleElement()
                .satisfies(
                    finding -> {
                      assertThat(finding.id()).isEqualTo("differing-table-entry");
                      assertThat(finding.copies()).containsExactly(member);
                      assertThat(finding.badAt()).isNotEqualTo(Finding.UNBOUNDED);
                    });
        case ONE_MEMBER_LAGS, ANOTHER_PROGRAM_WRITES_FOR_A_WHILE -> requirePass(report);
        case ANOTHER_PROGRAM_NEVER_RESTS -> requireUndone(report, "kept changing the table");
        case ONE_MEMBER_CANNOT_READ_IT -> requireUndone(report, member + ": permission denied");
      }
    }

    private static void requireUndone(RunState report, String why) {
      assertThat(report.ending().verdict()).isEqualTo(Verdict.INCONCLUSIVE);
      assertThat(report.ending().reasons().toString()).contains(why);
    }
  }
}
