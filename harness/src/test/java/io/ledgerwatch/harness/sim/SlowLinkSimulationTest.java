package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimLauncher;
import io.ledgerwatch.harness.sim.engine.SlowLinks;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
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
              public void plan() {
                troubled = false;
                SlowLinks.plan(this, seed);
              }

              @Override
              public void judge(RunState report) {
                requirePass(report);
              }
            });
  }

  /** A real launcher ends such a run after {@code max_pause}. The simulated one does not. */
  @Test
  @KnownIssue(
      value = "a node whose answers take 1.6 s counts as down, even if all of them do",
      failsWith = "the load is not over")
  void andItsLoadEndsIfEveryLinkIsSlow() {
    Schedules.requireAllHold(
        1,
        Schedules.withNoMode(
            seed ->
                new RunSchedule(seed, false, SlowLinks::nodes) {
                  @Override
                  public void plan() {
                    troubled = false;
                    reading = false;
                    new SimLauncher(this);
                    underLoad(1000, 1100, this::strike);
                  }

                  private void strike() {
                    Specs.nodes(spec).forEach(node -> world.slow(node, 800 * World.MILLISECOND));
                    world.after(
                        Specs.LOAD.multipliedBy(5).toNanos(),
                        () -> {
                          RunState state = states().get(0);
                          require(
                              state.phase() != RunState.Phase.LOAD,
                              Broken.Invariant.SETTLES,
                              "the load is not over",
                              state);
                        });
                  }

                  @Override
                  public void judge(RunState report) {
                    requirePass(report);
                  }
                }));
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
                      public void plan() {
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

  @Test
  @KnownIssue(
      value = "with every link slow, the count of a loss stays a lower bound",
      failsWith = "not counted in time.*lost-history-\\S+ commit null.*exact=false")
  void alsoIfEveryLinkIsVerySlow() {
    Schedules.requireAllHold(1, Schedules.withNoMode(AllSlow::new));
  }

  private static final class AllSlow extends LossSchedule {
    private long backup;

    AllSlow(long seed) {
      super(seed, drawn -> Specs.with(SlowLinks.nodes(drawn), false, Duration.ofSeconds(10)));
      troubled = false;
      reading = false;
      keepSegments(Integer.MAX_VALUE);
    }

    @Override
    public void plan() {
      new SimLauncher(this);
      underLoad(1000, 1100, () -> backup = cluster.version());
      underLoad(3000, 3100, this::strike);
    }

    private void strike() {
      goBack("back", backup);
      Specs.nodes(spec).forEach(node -> world.slow(node, 1000 * World.MILLISECOND));
      long longestClose = spec.maxPause().multipliedBy(10).toNanos();
      world.after(longestClose, () -> requireCounted(states().get(0)));
    }

    private void requireCounted(RunState state) {
      require(
          state.findings().stream().anyMatch(one -> one.lost() != null && one.lost().exact()),
          Broken.Invariant.RIGHT_FINDING,
          "not counted in time",
          state);
    }
  }

  static Schedule loss(long seed) {
    return new LossSchedule(seed, SlowLinks::nodes) {
      @Override
      public void plan() {
        troubled = false;
        SlowLinks.plan(this, seed);
        super.plan();
      }
    };
  }
}
