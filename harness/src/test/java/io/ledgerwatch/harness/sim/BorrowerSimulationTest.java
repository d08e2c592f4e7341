package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.LenderAwaySchedule;
import io.ledgerwatch.harness.sim.schedule.LenderAwaySchedule.Harm;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whole runs beside a follower that borrows its history, which is what a negative seed draws. */
class BorrowerSimulationTest {
  @Test
  void aSoundStorePasses() {
    assertThat(Schedules.requireAllHold(16, seed -> new SoundSchedule(-seed)))
        .containsKeys("mode BORROWED", "mode ROW_BY_ROW");
  }

  @Test
  void eachBugIsOneEntry() {
    assertThat(Schedules.requireAllHold(24, seed -> new BugSchedule(-seed)))
        .containsKeys("proven first", "replayed");
  }

  @Test
  void theEntryOfASkippedCommitHasTheRightBalances() {
    Schedules.requireAllHold(
        2,
        Schedules.where(
            seed ->
                new BugSchedule(-seed) {
                  @Override
                  public void plan() {
                    troubled = false;
                    underLoad(1000, 2000, () -> arm(new Plant(Bug.SKIPPED_ENTRY, "follower", 1)));
                  }

                  @Override
                  public void judge(RunState report) {
                    super.judge(report);
                    assertThat(report.findings().get(0).accounts())
                        .hasSize(2)
                        .allSatisfy(row -> assertThat(row.expected()).isNotNull());
                  }
                },
            one -> one.modes.equals(Set.of(Mode.DOWNSTREAM, Mode.BORROWED))));
  }

  @Test
  void aFaultOfTheLenderAloneIsNotPutOnItsBorrower() {
    List<Bug> bugs = Stream.of(Bug.values()).filter(bug -> bug.place() != Bug.Place.STORE).toList();
    Schedules.requireAllHold(
        bugs.size(),
        seed ->
            new BugSchedule(-seed) {
              @Override
              public void plan() {
                Bug bug = bugs.get((int) (seed % bugs.size()));
                if (bug.fits(cluster, "primary")) {
                  underLoad(300, 4000, () -> arm(new Plant(bug, "primary", 1)));
                }
              }
            });
  }

  @Test
  void aSkipIsNamedThoughTheFollowerLagsForLongerThanARingLasts() {
    assertThat(Schedules.requireAllHold(4, seed -> new Burst(-seed, true, Duration.ofSeconds(60))))
        .containsKey("named SKIPPED_ENTRY");
  }

  @Test
  void suchALagIsOnlyAPauseOfTheLoad() {
    Schedules.requireAllHold(2, seed -> new Burst(-seed, false, Duration.ofSeconds(60)));
  }

  @Test
  void thatPauseMayNotOutlastThePlansLongest() {
    Schedules.requireAllHold(2, seed -> new Stuck(-seed));
  }

  @Test
  void itIsReadWhileTheOnlyMemberThatCanLendInTheRunsPositionsIsAway() {
    for (Harm harm : Harm.values()) {
      Schedules.requireAllHold(
          2, Schedules.withModes(seed -> new LenderAwaySchedule(-seed, harm), Mode.OWN_POSITIONS));
    }
  }

  @Test
  void aCommitWhoseReplyIsLostIsSettledWithNoFenceOverItsReceipt() {
    assertThat(Schedules.requireAllHold(4, seed -> new Unanswered(-seed))).containsKey("settled");
  }

  @Test
  void soASkipOfItIsNamed() {
    assertThat(
            Schedules.requireAllHold(
                8,
                seed ->
                    new BugSchedule(-seed) {
                      @Override
                      public void plan() {
                        underLoad(
                            1000,
                            3000,
                            () -> {
                              Plant skip = new Plant(Bug.SKIPPED_ENTRY, "follower", 1);
                              cluster.unanswered =
                                  commit -> commit.isTransfer() && !skip.hasStruck();
                              arm(skip);
                            });
                      }
                    }))
        .containsKey("named SKIPPED_ENTRY");
  }

  @Test
  void aReceiptThatMayBeMadeUpBarsThePassAndAccusesNobody() {
    Schedules.requireAllHold(2, seed -> new Stranger(-seed));
  }

  /** A follower in no known order gets a well-formed receipt that this seed does not draw. */
  static class Stranger extends RunSchedule {
    Stranger(long seed) {
      super(seed, false);
      troubled = false;
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CopyKind kind(String copy) {
          return cluster.borrows(copy)
              ? new CopyKind(CopyKind.History.NONE, false, false, true)
              : super.kind(copy);
        }
      };
    }

    @Override
    public void plan() {
      long slot = Streams.slotKey(Streams.id(99, 2026), 5, spec.slots());
      underLoad(1000, 2000, () -> cluster.copy("follower").keepFromBefore(slot, "5 1 2 3"));
    }

    @Override
    public void judge(RunState report) {
      require(
          report.ending().verdict() == Verdict.INCONCLUSIVE
              && report.ending().reasons().get(0).text().contains("follower has \"5 1 2 3\""),
          Invariant.PASS_EARNED,
          "the receipt is not named",
          report);
    }
  }

  /** The replies to some commits are lost, so their receipts last only until their fences. */
  static final class Unanswered extends SoundSchedule {
    Unanswered(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      cluster.unanswered = commit -> commit.isTransfer() && commit.version() % 7 == 0;
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      long fenced = cluster.transfersAfter(0).stream().filter(cluster::isFenced).count();
      require(fenced == 0, Invariant.PASS_EARNED, fenced + " receipts were replaced", report);
      if (report.counts().wereUnknown() > 0) {
        world.mark("settled");
      }
    }
  }

  /** The follower stalls, so that the slots are full for longer than a pause may last. */
  static final class Stuck extends RunSchedule {
    Stuck(long seed) {
      super(
          seed,
          false,
          spec ->
              Specs.lasting(
                  Specs.with(spec, false, Duration.ofSeconds(5)), Duration.ofSeconds(40)));
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(1000, 1100, () -> cluster.copy("follower").stall(50_000 * World.MILLISECOND));
    }

    @Override
    public void judge(RunState report) {
      require(
          report.ending().reasons().stream().anyMatch(one -> one.code() == ReasonCode.SLOTS_FULL),
          Invariant.PASS_EARNED,
          "the pause did not end it",
          report);
    }
  }

  /** The follower applies nothing for 50 s, and then all at once. */
  static final class Burst extends BugSchedule {
    private final boolean skips;

    Burst(long seed, boolean skips, Duration maxPause) {
      super(
          seed,
          spec ->
              Specs.lasting(
                  Specs.with(spec, spec.keepLog(), maxPause), Duration.ofSeconds(skips ? 56 : 40)));
      this.skips = skips;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(1000, 1100, () -> cluster.copy("follower").stall(50_000 * World.MILLISECOND));
      if (skips) {
        underLoad(1400, 1500, () -> arm(new Plant(Bug.SKIPPED_ENTRY, "follower", 1)));
      }
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      require(
          !report.pauses().isEmpty()
              && report.pauses().stream()
                  .allMatch(pause -> pause.reason().code() == ReasonCode.SLOTS_FULL),
          Invariant.SETTLES,
          "the wait for slots is not told as such: " + report.pauses(),
          report);
    }
  }
}
