package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowLinkSimulationTest {
  private static final int SCHEDULES = 3 * SlowLinks.values().length;

  @Test
  void aSoundStorePasses() {
    Schedules.requireAllHold(
        SCHEDULES,
        seed ->
            new RunSchedule(seed, false, SlowLinks::nodes) {
              @Override
              void plan() {
                troubled = false;
                SlowLinks.plan(this, seed);
              }

              @Override
              void judge(RunState report) {
                requirePass(report);
              }
            });
  }

  @Test
  void aBugIsOneExactEntry() {
    List<Bug> bugs =
        List.of(Bug.LOST_ACKED_COMMIT, Bug.TORN_COMMIT, Bug.SKIPPED_ENTRY, Bug.BIT_ROT);
    assertThat(
            Schedules.requireAllHold(
                SCHEDULES,
                seed ->
                    new BugSchedule(seed, SlowLinks::nodes) {
                      @Override
                      void plan() {
                        troubled = false;
                        SlowLinks.plan(this, seed);
                        Plant plant = draw(bugs, Cluster.COPIES, 1);
                        underLoad(300, 6000, () -> arm(plant));
                      }
                    }))
        .containsKeys("named LOST_ACKED_COMMIT", "proven first");
  }

  @Test
  void aLossIsCountedAndBlamedOnEveryCopyThatHasIt() {
    assertThat(Schedules.requireAllHold(SCHEDULES, SlowLinkSimulationTest::loss))
        .containsKeys("loss named", "loss counted exactly");
    Schedules.requireStillHold(SlowLinkSimulationTest::loss, 9600005, 9600061);
  }

  static Schedule loss(long seed) {
    return new LossSchedule(seed, SlowLinks::nodes) {
      @Override
      void plan() {
        troubled = false;
        SlowLinks.plan(this, seed);
        super.plan();
      }
    };
  }
}
