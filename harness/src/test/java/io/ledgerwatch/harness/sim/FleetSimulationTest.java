package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.engine.Fleet;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.FleetSchedule;
import io.ledgerwatch.harness.sim.schedule.FleetSchedule.Trouble;
import io.ledgerwatch.harness.sim.schedule.LostAuditorsSchedule;
import io.ledgerwatch.harness.sim.schedule.LostOpenerSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import io.ledgerwatch.harness.sim.schedule.StaleClaimSchedule;
import io.ledgerwatch.harness.sim.store.Bug;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

class FleetSimulationTest {
  @Test
  void aSoundStorePassesWithRelayedAuditors() {
    assertThat(Schedules.requireAllHold(10, seed -> new SoundSchedule(seed, Specs::large)))
        .containsKey("slot reused");
  }

  @Test
  void aBugIsNamedWithRelayedAuditors() {
    assertThat(Schedules.requireAllHold(15, seed -> new BugSchedule(seed, Specs::large)))
        .containsKey("replayed");
  }

  @Test
  void aLargeRunOutlivesAnyTierOfItsAuditors() {
    assertThat(Schedules.requireAllHold(6, LostAuditorsSchedule::new))
        .containsKeys("lost every auditor", "lost the relayed", "lost the leading");
  }

  @Test
  void theOpeningOutlivesTheLeaderThatMadeIt() {
    assertThat(Schedules.requireAllHold(6, LostOpenerSchedule::new))
        .containsKey("the opener is lost");
  }

  @Test
  void aLeaderThatRanLateDoesNotGiveWayToAnOldClaim() {
    assertThat(Schedules.requireAllHold(3, StaleClaimSchedule::new)).containsKey("led on");
  }

  @Test
  void aFleetKeepsItsLeaderItsLoadAndItsPromise() {
    List<LongFunction<Schedule>> runs =
        List.of(
            seed -> new FleetSchedule(seed, new Fleet(1000), Trouble.CUT, Bug.SKIPPED_ENTRY),
            seed -> new FleetSchedule(seed, new Fleet(1000), Trouble.SIXFOLD_COST, null),
            seed -> new FleetSchedule(seed, new Fleet(150), Trouble.KILL, null),
            seed -> new FleetSchedule(seed, new Fleet(150), Trouble.UNPLANNED_CUT, null),
            seed ->
                new FleetSchedule(seed, new Fleet(150), Trouble.UNPLANNED_CUT, Bug.SKIPPED_ENTRY),
            seed -> new FleetSchedule(seed, new Fleet(150), Trouble.PAUSE, Bug.BIT_ROT));
    assertThat(
            Schedules.requireAllHold(
                runs.size(), seed -> runs.get((int) (seed % runs.size())).apply(seed)))
        .containsKeys(
            "1000 CUT", "1000 SIXFOLD_COST", "150 KILL", "150 PAUSE", "150 UNPLANNED_CUT");
  }

  /** Plays what the properties say, and prints the course of each run and its counts. */
  @Test
  @EnabledIfSystemProperty(named = "fleet.machines", matches = "\\d+")
  void anyFleet() {
    Fleet fleet = new Fleet(Integer.getInteger("fleet.machines"));
    Trouble trouble = Trouble.valueOf(System.getProperty("fleet.trouble", "NONE"));
    Bug bug = Optional.ofNullable(System.getProperty("fleet.bug")).map(Bug::valueOf).orElse(null);
    Queue<Schedule> played = new ConcurrentLinkedQueue<>();
    Schedules.requireAllHold(
        1,
        seed -> {
          Schedule schedule = new FleetSchedule(seed, fleet, trouble, bug);
          played.add(schedule);
          return schedule;
        });
    played.forEach(schedule -> System.out.println(schedule.story()));
  }
}
