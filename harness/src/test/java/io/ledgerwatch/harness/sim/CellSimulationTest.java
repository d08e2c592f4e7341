package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs of three cells, on a store so wide that one call tallies several pieces. */
class CellSimulationTest {
  private static final int CELLS = 3;
  private static final int SHARDS = 6;
  private static final long LEFT_SO = 20_000 * World.MILLISECOND;
  private static final Duration PROMISE = Duration.ofSeconds(10);

  /** No cell balances by itself, since a transfer's legs and its receipt lie in any three. */
  @Test
  void aSoundStorePassesWhileDeputiesDieAndPause() {
    assertThat(
            Schedules.requireAllHold(
                12,
                seed ->
                    new SoundSchedule(seed, CellSimulationTest::inCells) {
                      @Override
                      public void plan() {
                        super.plan();
                        underLoad(1, 3000, () -> harmDeputies(this, 4));
                      }

                      @Override
                      public Store connect(SimNode node) {
                        return wide(super.connect(node), spec);
                      }
                    }))
        .containsKeys("deputy killed", "deputy paused");
  }

  @Test
  void eachBugIsOneExactEntryWhileDeputiesDieAndPause() {
    assertThat(
            Schedules.requireAllHold(
                20,
                seed ->
                    new BugSchedule(seed, CellSimulationTest::inCells) {
                      @Override
                      public void plan() {
                        super.plan();
                        underLoad(1, 3000, () -> harmDeputies(this, 4));
                      }

                      @Override
                      public Store connect(SimNode node) {
                        return wide(super.connect(node), spec);
                      }

                      /** The only answer that was wrong may die with the auditor that had it. */
                      @Override
                      public boolean mayGoUnseen(Plant plant) {
                        return plant.bug().place() == Bug.Place.READ || super.mayGoUnseen(plant);
                      }
                    }))
        .containsKeys("deputy killed", "proven first");
  }

  @Test
  void aStoreThatGoesBackFailsWithWhatEveryCellLost() {
    assertThat(Schedules.requireAllHold(10, LossInCells::new))
        .containsKeys("loss named", "loss counted exactly");
  }

  @Test
  @KnownIssue(
      value = "a loss is called a lower bound, though only one log node has restarted",
      failsWith = "the count is called exact")
  void aLossIsCountedExactlyAfterOnlyOneLogNodeRestarted() {
    Schedules.requireAllHold(2, Schedules.withNoMode(RestartAndLoss::new));
  }

  /** Dead workers' streams are closed when one log node has restarted, and another is cut off. */
  private static final class RestartAndLoss extends LossInCells {
    RestartAndLoss(long seed) {
      super(seed);
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          2000,
          () -> {
            spec.workerNodes().forEach(node -> restart(node, 6000));
            restart("log-4", 100);
            after(600, () -> world.isolate("log-5", true));
            after(6000, () -> world.isolate("log-5", false));
          });
      underLoad(
          6000,
          7000,
          () -> {
            long last = cluster.version();
            after(400, () -> goBack("back by a little", last));
          });
    }

    private void restart(String node, long millis) {
      world.node(node).kill();
      after(millis, () -> boot(node));
    }

    private void after(long millis, Runnable step) {
      world.after(millis * World.MILLISECOND, step);
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      assertThat(report.findings())
          .as("the count is called exact")
          .allMatch(finding -> finding.lost().exact());
    }
  }

  private static class LossInCells extends LossSchedule {
    LossInCells(long seed) {
      super(seed, CellSimulationTest::inCells);
    }

    @Override
    public Store connect(SimNode node) {
      return wide(super.connect(node), spec);
    }
  }

  @Test
  void aGroupWithNoQuorumDelaysNoFinding() {
    assertThat(Schedules.requireAllHold(6, NoQuorumSchedule::new))
        .containsKeys("named LOST_ACKED_COMMIT", "named SKIPPED_ENTRY");
  }

  /**
   * The leader, a deputy and two or three nodes of a log group go away and stay away: before a bug
   * strikes, or as it does, and then it is the group of that transfer.
   */
  private static final class NoQuorumSchedule extends BugSchedule {
    private final Plant plant;
    private final boolean early;
    private long struckAt;

    NoQuorumSchedule(long seed) {
      super(seed, CellSimulationTest::inCells);
      troubled = false;
      early = seed % 3 == 0;
      modes.retainAll(Set.of(Mode.OWN_POSITIONS, Mode.DOWNSTREAM));
      plant =
          seed % 2 == 0
              ? new Plant(Bug.LOST_ACKED_COMMIT, null, 1)
              : new Plant(Bug.SKIPPED_ENTRY, "replica-1", 1);
    }

    @Override
    public void plan() {
      underLoad(1000, 3000, this::begin);
    }

    @Override
    public Store connect(SimNode node) {
      return wide(super.connect(node), spec);
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      Instant limit = Instant.EPOCH.plusNanos(struckAt).plus(PROMISE);
      require(
          report.findings().stream().allMatch(entry -> entry.namedAt().isBefore(limit)),
          Broken.Invariant.SETTLES,
          "named late",
          report);
    }

    private void begin() {
      if (early) {
        takeAway(world.random().nextInt(CELLS));
      }
      world.after(world.nanosBetween(1, 2000), () -> arm(plant));
      watch();
    }

    private void watch() {
      struckAt = world.nowNanos();
      if (!plant.hasStruck()) {
        world.after(World.MILLISECOND, this::watch);
      } else if (!early) {
        Commit commit = plant.struck().get(0);
        takeAway(new Cells(spec).ofStream(commit.id().stream()));
      }
    }

    private void takeAway(int cell) {
      List<String> away =
          new ArrayList<>(spec.logGroups().get(cell).subList(0, world.random().nextInt(2, 4)));
      away.add(new Cells(spec).crew((cell + world.random().nextInt(2)) % CELLS).get(0));
      leader().ifPresent(away::add);
      away.forEach(node -> faults.pause(node, LEFT_SO));
    }
  }

  private static RunSpec inCells(RunSpec drawn) {
    return Specs.of(drawn.bank(), SHARDS, drawn.rate() + 30, CELLS, CELLS, 2 * CELLS);
  }

  private static void harmDeputies(RunSchedule run, int times) {
    World world = run.world;
    List<String> able =
        run.spec.auditors().stream()
            .filter(node -> world.node(node).isAlive() && !world.node(node).isPaused())
            .toList();
    new Cells(run.spec)
        .deputy(world.random().nextInt(CELLS), able)
        .ifPresent(
            deputy -> {
              boolean kills = world.chance(0.5);
              world.mark(kills ? "deputy killed" : "deputy paused");
              if (kills) {
                run.faults.kill(deputy, world.nanosBetween(20, 2000));
              } else {
                run.faults.pause(deputy, world.nanosBetween(300, 3000));
              }
            });
    if (times > 1) {
      world.after(world.nanosBetween(300, 2500), () -> harmDeputies(run, times - 1));
    }
  }

  private static Store wide(Store store, RunSpec spec) {
    List<Long> starts = new ArrayList<>();
    for (int shard = 0; shard < SHARDS; shard++) {
      starts.add(spec.bank().accounts() * shard / SHARDS);
      starts.add(Streams.slotKeys(Streams.id(shard, 0)).from());
    }
    starts.addAll(List.of(KeyRange.table(Keys.MARKERS).from(), KeyRange.ALL.to()));
    Collections.sort(starts);
    List<KeyRange> partitions =
        IntStream.range(1, starts.size())
            .mapToObj(i -> new KeyRange(starts.get(i - 1), starts.get(i)))
            .toList();
    return new ForwardingStore(store) {
      @Override
      public List<KeyRange> partitions() {
        return partitions;
      }
    };
  }
}
