package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.workload.Mix;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Whole runs with payments of many legs, currencies, holds and shared limits. */
class OperationSimulationTest {
  private static RunSpec with(RunSpec spec, boolean sharedLimits) {
    return Specs.with(spec, Terms.PLAIN.with(new Mix(4, 2, 0.5, sharedLimits)));
  }

  private static RunSpec mixed(RunSpec spec) {
    return with(spec, false);
  }

  private static RunSpec limited(RunSpec spec) {
    return with(spec, true);
  }

  private static long someWithABorrower(long seed) {
    return seed % 3 == 0 ? -seed : seed;
  }

  private static LongFunction<Schedule> withHistory(LongFunction<RunSchedule> schedules) {
    return Schedules.where(schedules, one -> !one.modes.contains(Mode.NO_HISTORY));
  }

  @Test
  void aSoundStorePassesWithEveryKindOfOperationWhateverFails() {
    assertThat(
            Schedules.requireAllHold(
                18,
                seed -> new SoundSchedule(someWithABorrower(seed), OperationSimulationTest::mixed)))
        .containsKeys("settled as COMMITTED", "mode BORROWED");
  }

  @Test
  void soItDoesWhileEachLeaderIsKilled() {
    assertThat(
            Schedules.requireAllHold(
                3,
                seed -> {
                  RunSchedule sound =
                      new SoundSchedule(someWithABorrower(seed), OperationSimulationTest::mixed);
                  sound.troubled = false;
                  sound.killEachLeader();
                  return sound;
                }))
        .containsKey("new leader");
  }

  @Test
  void aSerializableStoreKeepsEverySharedLimit() {
    Schedules.requireAllHold(
        12, withHistory(seed -> new SoundSchedule(seed, OperationSimulationTest::limited)));
  }

  @Test
  void aStoresBugsAreNamedAmongHoldsAndManyLegs() {
    assertThat(
            Schedules.requireAllHold(
                30, seed -> new BugSchedule(seed, OperationSimulationTest::mixed)))
        .containsKeys("proven first", "replayed");
  }

  @Test
  void noOtherBugIsAlsoCalledABrokenLimit() {
    Schedules.requireAllHold(
        12, withHistory(seed -> new BugSchedule(seed, OperationSimulationTest::limited)));
  }

  @Test
  void aLossOfHoldsAndManyLegsIsCountedExactly() {
    assertThat(
            Schedules.requireAllHold(
                16,
                seed -> new LossSchedule(someWithABorrower(seed), OperationSimulationTest::mixed)))
        .containsKey("loss counted exactly");
  }

  @Test
  void writeSkewIsNamedAtTheCommitThatBrokeTheLimit() {
    assertThat(Schedules.requireAllHold(20, withHistory(Skewed::new)))
        .containsKeys("broken limit named", "proven first", "replayed", "new leader");
    Schedules.requireStillHold(withHistory(Skewed::new), 106);
  }

  @Test
  void aRunInWhichNoHoldCouldBePlacedDoesNotPass() {
    Schedules.requireAllHold(2, Starved::new);
  }

  /** From some time on, the store gives snapshot isolation. */
  private static final class Skewed extends RunSchedule {
    Skewed(long seed) {
      super(seed, false, OperationSimulationTest::limited);
    }

    @Override
    public void plan() {
      underLoad(1, 4000, () -> cluster.allowsWriteSkew = true);
      world.after(0, this::watchClaims);
    }

    private void watchClaims() {
      long broken = cluster.firstBrokenLimit().orElse(Long.MAX_VALUE);
      for (RunState state : states()) {
        require(
            state.verifiedThrough().values().stream().allMatch(claim -> claim < broken),
            Invariant.RIGHT_FINDING,
            "verified beyond the breach at " + broken,
            state);
      }
      world.after(100 * World.MILLISECOND, this::watchClaims);
    }

    @Override
    public void judge(RunState report) {
      OptionalLong broken = cluster.firstBrokenLimit();
      if (broken.isEmpty()) {
        requirePass(report);
        return;
      }
      require(report.findings().size() == 1, Invariant.RIGHT_FINDING, "not one entry", report);
      Finding entry = report.findings().get(0);
      require(
          report.ending().verdict() == Verdict.FAIL
              && entry.kind().equals(Kind.BROKEN_LIMIT.label())
              && Objects.equals(entry.firstBadCommit(), broken.getAsLong())
              && entry.copies().equals(Cluster.COPIES)
              && entry.transfers().size() >= 2,
          Invariant.RIGHT_FINDING,
          "broken at " + broken,
          report);
      world.mark("broken limit named");
      if (entry.firstProven()) {
        world.mark("proven first");
      }
    }
  }

  /** The store refuses every insert among the accounts, and is otherwise sound. */
  private static final class Starved extends RunSchedule {
    Starved(long seed) {
      super(seed, false, OperationSimulationTest::mixed);
      troubled = false;
    }

    @Override
    public void plan() {
      cluster.refusedKeys = spec.bank().holds()::has;
    }

    @Override
    public void judge(RunState report) {
      require(
          report.ending().verdict() == Verdict.INCONCLUSIVE
              && report
                  .ending()
                  .reasons()
                  .toString()
                  .contains("Only 0 placings of a hold committed"),
          Invariant.PASS_EARNED,
          "no reason",
          report);
    }
  }
}
