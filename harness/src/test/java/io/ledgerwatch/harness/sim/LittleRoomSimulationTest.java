package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.capture.AuditorRoom;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.OffChainSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Searches that are too large for the lead auditor, played on small runs with small limits. */
class LittleRoomSimulationTest {
  private static final long ANY = 1L << 30;

  @Test
  void theAuditorsWeighWhatALossLeftOfABankThatTheLeaderCannotHold() {
    AuditorRoom room = new AuditorRoom(ANY, ANY, ANY, 0, ANY, ANY);

    assertThat(Schedules.requireAllHold(12, with(room, LossSchedule::new)))
        .containsKey("loss counted exactly");
  }

  @Test
  void aLostCommitIsFoundAmongMoreSlotsThanCanBeReadUnderLoad() {
    AuditorRoom room = new AuditorRoom(ANY, ANY, ANY, ANY, ANY, 0);

    assertThat(Schedules.requireAllHold(4, with(room, LostInALargeRun::new)))
        .containsKey("named LOST_ACKED_COMMIT");
  }

  @Test
  void aSplitGetsItsCommitThoughNoAnswerHoldsAllOfTheUnverifiedHistory() {
    AuditorRoom room = new AuditorRoom(ANY, ANY, 2500, ANY, ANY, ANY);

    assertThat(
            Schedules.requireAllHold(
                8, with(room, LittleRoomSimulationTest::splitLongAfterTheProgress)))
        .containsKey("one side named");
  }

  @Test
  void aSplitIsSoughtAtOnceAmongTooManyTransfersToList() {
    AuditorRoom room = new AuditorRoom(ANY, ANY, ANY, ANY, ANY, ANY, -1);

    assertThat(
            Schedules.requireAllHold(
                3,
                with(
                    room,
                    plain(
                        seed ->
                            new OffChainSchedule(
                                seed, OffChainSchedule.Fate.SPLITS, Duration.ZERO)))))
        .containsKey("split named soon")
        .doesNotContainKey("split named late");
  }

  @Test
  void aLossAmongManySlotsIsCountedThoughTheLogCannotClose() {
    AuditorRoom room = new AuditorRoom(ANY, ANY, ANY, ANY, ANY, 0);

    Schedules.requireAllHold(1, with(room, plain(LogStaysOpen::new)));
  }

  @Test
  void theCloseAfterAFindingWaitsForASearchThatIsAtWork() {
    Schedules.requireAllHold(2, Schedules.withNoMode(LongSearches::new));
  }

  private static LongFunction<RunSchedule> plain(LongFunction<RunSchedule> schedules) {
    return seed -> (RunSchedule) Schedules.withNoMode(schedules).apply(seed);
  }

  private static RunSchedule splitLongAfterTheProgress(long seed) {
    RunSchedule split =
        (RunSchedule)
            Schedules.withModes(
                    own -> new OffChainSchedule(own, OffChainSchedule.Fate.SPLITS, Duration.ZERO),
                    Mode.OWN_POSITIONS,
                    Mode.DOWNSTREAM)
                .apply(seed);
    split.underLoad(100, 200, () -> split.cluster.copy("follower").goDown(Specs.LOAD.toNanos()));
    return split;
  }

  private static LongFunction<Schedule> with(
      AuditorRoom room, LongFunction<RunSchedule> schedules) {
    return seed -> {
      RunSchedule schedule = schedules.apply(seed);
      schedule.room = room;
      schedule.troubled = false;
      return schedule;
    };
  }

  private static class LostInALargeRun extends BugSchedule {
    LostInALargeRun(long seed) {
      this(seed, Specs::large);
    }

    LostInALargeRun(long seed, UnaryOperator<RunSpec> change) {
      super(seed, change);
    }

    @Override
    public void plan() {
      underLoad(2000, 5000, () -> arm(new Plant(Bug.LOST_ACKED_COMMIT, null, 1)));
    }
  }

  /** More streams lose commits than one look reads, and then the log loses its quorum. */
  private static final class LogStaysOpen extends BugSchedule {
    private static final int STRIKES = 60;
    private static final long SECOND = 1000 * World.MILLISECOND;

    private final Plant plant = new Plant(Bug.LOST_ACKED_COMMIT, null, STRIKES);
    private long counted;

    LogStaysOpen(long seed) {
      super(
          seed,
          drawn -> Specs.large(Specs.of(new Bank(seed, 4000, 400_000, 0, 5), 64, 1000, 2, 1, 3)));
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          1001,
          () -> {
            arm(plant);
            afterTheLastStrike();
          });
    }

    private void afterTheLastStrike() {
      if (plant.struck().size() < STRIKES) {
        world.after(SECOND / 20, this::afterTheLastStrike);
        return;
      }
      world.after(
          SECOND / 5,
          () ->
              spec.logGroups().get(0).stream()
                  .limit(2)
                  .forEach(node -> faults.pause(node, 32 * SECOND)));
      world.after(
          30 * SECOND,
          () -> counted = state(leader().orElseThrow()).findings().get(0).lost().transfers());
    }

    @Override
    public void judge(RunState report) {
      assertThat(counted).as("the count after 30 s").isEqualTo(STRIKES);
    }
  }

  /** From the finding on, two steps of a search take as long as the close may stand still. */
  private static final class LongSearches extends LostInALargeRun {
    LongSearches(long seed) {
      super(seed, drawn -> Specs.with(drawn, false, Duration.ofSeconds(10)));
      troubled = false;
      reading = false;
    }

    @Override
    public Executor slowWork(SimNode node) {
      AtomicLong freeAt = new AtomicLong();
      return task -> {
        boolean found = !state(node.self()).findings().isEmpty();
        freeAt.set(
            Math.max(freeAt.get(), world.nowNanos()) + (found ? spec.maxPause().toNanos() / 2 : 0));
        node.schedule(Duration.ofNanos(freeAt.get() - world.nowNanos()), task);
      };
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      require(
          report.findings().get(0).firstProven()
              && report.ending().reasons().stream()
                  .noneMatch(one -> one.code() == ReasonCode.CLOSING_INCOMPLETE),
          Broken.Invariant.SETTLES,
          "the close gave up",
          report);
    }
  }
}
