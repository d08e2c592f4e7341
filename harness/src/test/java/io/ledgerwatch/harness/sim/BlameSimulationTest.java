package io.ledgerwatch.harness.sim;

import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.TwoBugsSchedule;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * Plays each bug, pair of bugs and loss under conditions that a seed mixes: with or without a
 * follower that borrows its history, a late audit, and lead auditors that keep dying.
 */
class BlameSimulationTest {
  @Test
  void oneBug() {
    Schedules.requireAllHold(24, BlameSimulationTest::bug);
  }

  @Test
  void twoBugs() {
    Schedules.requireAllHold(16, BlameSimulationTest::pair);
  }

  @Test
  void aBorrowersSkipAfterAnotherFaultOfItsOwnHasAnEntry() {
    Schedules.requireStillHold(BlameSimulationTest::pair, 7700025, 7700045);
  }

  @Test
  void aSoundBorrowerHasNoWrongReadBesideAFaultyLender() {
    Schedules.requireStillHold(BlameSimulationTest::bug, 7800004);
    Schedules.requireStillHold(BugSchedule::new, -194);
  }

  @Test
  void aLoss() {
    Schedules.requireAllHold(16, BlameSimulationTest::loss);
  }

  @Test
  void aBorrowerHasNoSecondEntryAfterALoss() {
    Schedules.requireStillHold(BlameSimulationTest::loss, 3100498);
  }

  @Test
  void aBorrowerHasUndoneNoCommitWhereItsLenderLacksTheNext() {
    Schedules.requireStillHold(BlameSimulationTest::bug, 4000538);
  }

  @Test
  void aLossIsOnEveryCopyThoughAnEarlierLookCountedMore() {
    Schedules.requireStillHold(BlameSimulationTest::loss, 3100159);
  }

  private static Schedule bug(long seed) {
    return mixed(seed, BugSchedule::new);
  }

  private static Schedule pair(long seed) {
    return mixed(seed, TwoBugsSchedule::new);
  }

  private static Schedule loss(long seed) {
    return mixed(seed, LossSchedule::new);
  }

  private static Schedule mixed(
      long seed, BiFunction<Long, UnaryOperator<RunSpec>, RunSchedule> schedules) {
    SplittableRandom random = new SplittableRandom(~seed);
    Duration delay = Duration.ofSeconds(random.nextBoolean() ? 0 : 5);
    RunSchedule schedule =
        schedules.apply(random.nextBoolean() ? seed : -seed, spec -> Specs.delayed(spec, delay));
    if (!schedule.troubled && random.nextBoolean()) {
      schedule.killEachLeader();
    }
    return schedule;
  }
}
