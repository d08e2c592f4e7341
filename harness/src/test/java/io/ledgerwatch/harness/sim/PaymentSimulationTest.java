package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.Verdict;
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
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Teller.Flaw;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whole runs on a team's own function, with fees, repeats and checks. */
class PaymentSimulationTest {
  private static final List<CheckQuery> CHECKS =
      Stream.of("entries balance", "balances are sums")
          .map(name -> new CheckQuery(name, "select tx", Duration.ofMinutes(5)))
          .toList();

  private static RunSpec own(RunSpec spec) {
    return Specs.with(spec, new Terms(true, 0.3, 2, 3));
  }

  private static RunSpec checked(RunSpec spec) {
    return own(spec).checking(CHECKS);
  }

  private static LongFunction<Schedule> flawed() {
    return Schedules.where(Flawed::new, one -> !one.modes.contains(Mode.NO_HISTORY));
  }

  private static RunSpec withFees(RunSpec spec) {
    return Specs.with(spec, new Terms(false, 0, 1, 4));
  }

  @Test
  void aRepeatRacesItsOriginalThoughEachRoundIsOwedOnlyOneTransfer() {
    UnaryOperator<RunSpec> slow =
        spec -> Specs.lasting(own(Specs.of(spec.bank(), 8, 3, 1, 1, 3)), Duration.ofSeconds(25));
    Schedules.requireAllHold(
        3,
        seed ->
            new RunSchedule(seed, false, slow) {
              @Override
              public void plan() {
                troubled = false;
              }

              @Override
              public void judge(RunState report) {
                requirePass(report);
                assertThat(world.markers()).containsKey("an overlapping repeat");
              }
            });
  }

  @Test
  void aSoundFunctionPassesWhateverFails() {
    assertThat(
            Schedules.requireAllHold(
                24,
                seed ->
                    new SoundSchedule(
                        seed % 3 == 0 ? -seed : seed, PaymentSimulationTest::checked)))
        .containsKeys(
            "an overlapping repeat",
            "a late repeat",
            "a repeat without its original",
            "transfers taken back",
            "settled as COMMITTED",
            "new leader");
  }

  @Test
  void eachFlawIsOneEntryWithItsCommitOrItsRows() {
    assertThat(Schedules.requireAllHold(36, flawed()))
        .containsKeys(Stream.of(Flaw.values()).map(flaw -> "found " + flaw).toArray(String[]::new))
        .containsKeys("replayed", "a check as an effect", "new leader");
  }

  @Test
  void aFlawThatShowsAsTwoKindsAtSharedPositionsIsOneEntry() {
    Schedules.requireStillHold(
        seed -> ((RunSchedule) flawed().apply(seed)).hurrying(), 19, 1081, 1585, 6955);
  }

  @Test
  void aRepeatsListIsNotLeftInDoubtIfItsHistoryGoesBeforeItIsAskedForAgain() {
    Schedules.requireStillHold(
        seed -> new SoundSchedule(seed, PaymentSimulationTest::checked).hurrying(), 4, 66, 75);
  }

  @Test
  void repeatsThatShareAPositionAddNoEntry() {
    Schedules.requireStillHold(flawed(), 50, 279, 345);
  }

  @Test
  void theTransfersThatAChecksRowsNameArePlaced() {
    assertThat(
            Schedules.requireAllHold(
                4,
                Schedules.where(
                    seed -> new Flawed(seed, Flaw.LOST_ENTRY),
                    one -> one.modes.contains(Mode.OWN_POSITIONS))))
        .containsKey("a row's transfer placed");
  }

  @Test
  void repeatsNeitherHideALossNorAddToIt() {
    assertThat(
            Schedules.requireAllHold(
                16, seed -> new LossSchedule(seed, PaymentSimulationTest::checked)))
        .containsKey("loss counted exactly");
  }

  @Test
  void feesWorkInTheOtherStyles() {
    Schedules.requireAllHold(
        8,
        seed -> new SoundSchedule(seed % 2 == 0 ? -seed : seed, PaymentSimulationTest::withFees));
  }

  @Test
  void aStoresBugsAreNamedAmongThreeLegs() {
    Schedules.requireAllHold(16, seed -> new BugSchedule(seed, PaymentSimulationTest::withFees));
  }

  @Test
  void aCheckThatFailsOnOneMemberBlamesItAloneThoughTheLeaderDies() {
    Schedules.requireAllHold(10, Damaged::new);
  }

  @Test
  void aCheckThatOutlastsTheLongestPauseHoldsUpNeitherLoadNorPass() {
    Schedules.requireAllHold(2, Slow::new);
  }

  @Test
  void aCheckThatNeverSucceedsLeavesTheRunInconclusive() {
    Schedules.requireAllHold(2, Erring::new);
  }

  private abstract static class Checked extends RunSchedule {
    Checked(long seed) {
      super(seed, false, PaymentSimulationTest::checked);
    }

    final Finding onlyEntry(RunState report) {
      require(
          report.findings().size() == 1 && report.ending().verdict() == Verdict.FAIL,
          Invariant.RIGHT_FINDING,
          "not one entry",
          report);
      return report.findings().get(0);
    }

    static boolean bounds(Finding entry, long version) {
      return entry.kind().equals("failed-check")
          && entry.firstBadCommit() == null
          && entry.goodThrough() < version
          && version <= entry.badAt()
          && entry.badAt() != Finding.UNBOUNDED;
    }
  }

  private static final class Flawed extends Checked {
    private final Flaw flaw;

    Flawed(long seed) {
      this(seed, List.of(Flaw.values()).get((int) (seed / 1000 % Flaw.values().length)));
    }

    Flawed(long seed, Flaw flaw) {
      super(seed);
      this.flaw = flaw;
    }

    @Override
    public void plan() {
      underLoad(300, 5000, () -> cluster.teller.flaw = flaw);
    }

    @Override
    public void judge(RunState report) {
      if (cluster.teller.struck().isEmpty()) {
        requirePass(report);
        return;
      }
      Commit first = cluster.teller.struck().get(0);
      Finding entry = onlyEntry(report);
      boolean right = flaw == Flaw.LOST_ENTRY ? hasItsRow(entry, first) : names(entry, first);
      require(right, Invariant.RIGHT_FINDING, flaw + " at " + first.version(), report);
      world.mark("found " + flaw);
    }

    private boolean hasItsRow(Finding entry, Commit first) {
      entry.transfers().forEach(one -> world.mark("a row's transfer placed"));
      return bounds(entry, first.version())
          && entry.checks().get(0).rows().contains(List.of(first.id().toString()))
          && entry.transfers().stream().allMatch(one -> one.version() == truth.versionOf(one))
          && entry.copies().containsAll(Cluster.COPIES.subList(0, 3));
    }

    private boolean names(Finding entry, Commit first) {
      entry.checks().forEach(one -> world.mark("a check as an effect"));
      return Objects.equals(entry.firstBadCommit(), first.version())
          && entry.transfers().stream().map(TransferId::of).anyMatch(first.id()::equals)
          && (modes.contains(Mode.SHARED_POSITIONS)
              || (entry.kind().equals(flaw.kind.label())
                  && entry.transfers().stream()
                      .map(TransferId::of)
                      .toList()
                      .equals(List.of(first.id()))));
    }
  }

  /** A member loses an entry, and the leader dies at about that time. */
  private static final class Damaged extends Checked {
    private final String member = oneOf(Cluster.COPIES.subList(0, 3));

    Damaged(long seed) {
      super(seed);
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(
          4000,
          7900,
          () -> {
            cluster.teller.damaged.put(member, cluster.version());
            world.after(
                world.nanosBetween(0, 1000),
                () -> leader().ifPresent(node -> faults.kill(node, 5000 * World.MILLISECOND)));
          });
    }

    @Override
    public void judge(RunState report) {
      Finding entry = onlyEntry(report);
      require(
          bounds(entry, cluster.teller.damaged.get(member) + 1)
              && cluster.hasTransferIn(0, entry.goodThrough())
              && entry.copies().equals(List.of(member))
              && entry.unexamined().isEmpty()
              && entry.checks().size() == CHECKS.size(),
          Invariant.RIGHT_FINDING,
          "damaged " + cluster.teller.damaged,
          report);
    }
  }

  private static final class Slow extends Checked {
    Slow(long seed) {
      super(seed);
      troubled = false;
    }

    @Override
    public void plan() {
      cluster.teller.queryNanos = spec.maxPause().plusSeconds(5).toNanos();
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      require(
          report.pauses().isEmpty() && world.nowNanos() < 2.5 * cluster.teller.queryNanos,
          Invariant.SETTLES,
          "held up",
          report);
    }
  }

  private static final class Erring extends Checked {
    Erring(long seed) {
      super(seed);
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(5000, 7000, () -> cluster.teller.failingOn = "replica-1");
    }

    @Override
    public void judge(RunState report) {
      require(
          report.ending().verdict() == Verdict.INCONCLUSIVE
              && report
                  .ending()
                  .reasons()
                  .toString()
                  .contains("replica-1 (to run the check \"entries balance\": division by zero)"),
          Invariant.PASS_EARNED,
          "no reason",
          report);
    }
  }
}
