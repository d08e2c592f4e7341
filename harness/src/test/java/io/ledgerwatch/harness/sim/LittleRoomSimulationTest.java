package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.capture.AuditorRoom;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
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
  void theCloseAfterAFindingWaitsForASearchThatIsAtWork() {
    Schedules.requireAllHold(2, Schedules.withNoMode(LongSearches::new));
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
