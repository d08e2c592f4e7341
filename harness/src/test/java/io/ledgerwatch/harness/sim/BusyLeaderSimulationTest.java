package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.capture.AuditorRoom;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.FleetLoad;
import io.ledgerwatch.harness.sim.engine.Machine;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** What a lead auditor has to do must not grow with what the audit has yet to verify. */
class BusyLeaderSimulationTest {
  private static final long SECOND = 1000 * World.MILLISECOND;
  private static final long ANY = 1L << 30;

  @Test
  void theFactsThatALeaderIsSentDoNotGrowWithTheBacklog() {
    Schedules.requireAllHold(1, Schedules.withNoMode(GrowingBacklog::new));
  }

  @Test
  void aLostCommitThatAWorkerMissesIsNamedBeforeTheLedgerCheckGetsThere() {
    assertThat(Schedules.requireAllHold(2, Schedules.withNoMode(LostAheadOfTheAudit::new)))
        .containsKeys("named LOST_ACKED_COMMIT", "proven first");
  }

  @Test
  void aMemberThatIsOnlyLateDoesNotHoldUpTheCloseOfAFailedRun() {
    assertThat(Schedules.requireAllHold(2, Schedules.withNoMode(LateMember::new)))
        .containsKeys("named LOST_ACKED_COMMIT", "proven first");
  }

  @Test
  void theLeaderOfALargeRunIsNotReplacedForBeingBusy() {
    assertThat(Schedules.requireAllHold(2, Schedules.withNoMode(BusySpell::new)))
        .doesNotContainKeys("new leader", "a stand-in led");
  }

  /** For 15 s, each turn of the leader's loop takes 2 s. */
  private static final class BusySpell extends RunSchedule {
    BusySpell(long seed) {
      super(seed, false, drawn -> Specs.lasting(Specs.large(drawn), Duration.ofSeconds(20)));
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(1000, 2000, () -> occupy(world.node(leader().orElseThrow()), 7));
    }

    private void occupy(SimNode leader, int turns) {
      CompletableFuture<Void> turn = new CompletableFuture<>();
      leader.occupy(turn);
      world.after(
          2 * SECOND,
          () -> {
            turn.complete(null);
            if (turns > 1) {
              world.after(World.MILLISECOND, () -> occupy(leader, turns - 1));
            }
          });
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
    }
  }

  /** Nothing is verified until the load is over. */
  private static final class GrowingBacklog extends RunSchedule {
    private static final Duration LOAD = Duration.ofSeconds(36);
    private static final long WEIGHED = 4 * SECOND;

    private final List<Long> merged = new ArrayList<>();

    GrowingBacklog(long seed) {
      super(seed, false, drawn -> Specs.delayed(Specs.lasting(Specs.large(drawn), LOAD), LOAD));
      troubled = false;
      reading = true;
      Specs.nodes(spec).forEach(node -> world.place(node, new Machine(world, 0)));
    }

    @Override
    public void plan() {
      underLoad(4000, 4001, this::weigh);
      underLoad(30_000, 30_001, this::weigh);
    }

    private void weigh() {
      String leader = leader().orElseThrow();
      world.machine(leader).reset();
      world.after(
          WEIGHED,
          () ->
              merged.add(FleetLoad.of(world, spec, leader, WEIGHED).byRole().get("lead").merged()));
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      require(merged.get(1) < 1.3 * merged.get(0), Invariant.SETTLES, "merged " + merged, report);
    }
  }

  /** The audit is far behind, as a new leader's is, and there are too many slots to read all. */
  private static final class LostAheadOfTheAudit extends BugSchedule {
    private static final Duration LOAD = Duration.ofSeconds(40);

    private long armedAt;

    LostAheadOfTheAudit(long seed) {
      super(seed, drawn -> Specs.delayed(Specs.lasting(Specs.large(drawn), LOAD), LOAD));
      troubled = false;
      reading = false;
      room = new AuditorRoom(ANY, ANY, ANY, ANY, ANY, 0);
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          2000,
          () -> {
            armedAt = world.nowNanos();
            arm(new Plant(Bug.LOST_ACKED_COMMIT, null, 1));
          });
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      long took = sinceTheStart(report.findings().get(0).namedAt()) - armedAt;
      require(took < 15 * SECOND, Invariant.SETTLES, "named after " + took + " ns", report);
    }
  }

  /** Each long task of a search takes a second, and one member is always a heartbeat behind. */
  private static final class LateMember extends BugSchedule {
    private long closedAt;

    LateMember(long seed) {
      super(seed);
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      cluster.copy("replica-2").applyAt(now -> now + SECOND / 2);
      underLoad(1000, 2000, () -> arm(new Plant(Bug.LOST_ACKED_COMMIT, null, 1)));
    }

    @Override
    public Executor slowWork(SimNode node) {
      return task -> node.schedule(Duration.ofSeconds(1), task);
    }

    @Override
    public List<RunState> reports(List<RunState> ofNodes) {
      closedAt = world.nowNanos();
      return ofNodes;
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      long took = closedAt - sinceTheStart(report.findings().get(0).namedAt());
      require(took < 15 * SECOND, Invariant.SETTLES, "closed after " + took + " ns", report);
    }
  }

  private static long sinceTheStart(Instant moment) {
    return Duration.between(Instant.EPOCH, moment).toNanos();
  }
}
