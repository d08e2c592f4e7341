package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.RunSpec;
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
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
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
    requireOneLeader(seed -> new BusySpell(seed, Specs::large, 7));
  }

  @Test
  void norIsThatOfASmallRun() {
    requireOneLeader(seed -> new BusySpell(seed, spec -> spec, 7));
  }

  @Test
  void aLeaderThatStaysBusyStillEndsTheRun() {
    requireOneLeader(seed -> new BusySpell(seed, Specs::large, Integer.MAX_VALUE));
  }

  @Test
  void aLeaderThatWasBusyAWhileAgoIsReplacedPromptlyOnceItIsCutOff() {
    Schedules.requireAllHold(2, Schedules.withNoMode(CutAfterAStall::new));
  }

  private static void requireOneLeader(LongFunction<RunSchedule> schedules) {
    assertThat(Schedules.requireAllHold(2, Schedules.withNoMode(schedules)))
        .doesNotContainKeys("new leader", "a stand-in led");
  }

  /** Each of some turns of the leader's loop takes 2 s. */
  private static final class BusySpell extends RunSchedule {
    private final int turns;

    BusySpell(long seed, UnaryOperator<RunSpec> nodes, int turns) {
      super(seed, false, drawn -> Specs.lasting(nodes.apply(drawn), Duration.ofSeconds(20)));
      this.turns = turns;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(1000, 2000, () -> occupy(world.node(leader().orElseThrow()), turns));
    }

    private void occupy(SimNode leader, int left) {
      CompletableFuture<Void> turn = new CompletableFuture<>();
      leader.occupy(turn);
      world.after(
          2 * SECOND,
          () -> {
            turn.complete(null);
            if (left > 1) {
              world.after(World.MILLISECOND, () -> occupy(leader, left - 1));
            }
          });
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
    }
  }

  /** The leader's loop stands still for 3 s. Soon afterwards, the store stops answering it. */
  private static final class CutAfterAStall extends RunSchedule {
    private String cut;
    private String leaderLater;

    CutAfterAStall(long seed) {
      super(seed, false, drawn -> Specs.lasting(Specs.large(drawn), Duration.ofSeconds(20)));
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          2000,
          () -> {
            String first = leader().orElseThrow();
            CompletableFuture<Void> stall = new CompletableFuture<>();
            world.node(first).occupy(stall);
            world.after(3 * SECOND, () -> stall.complete(null));
            world.after(4 * SECOND, () -> cut = first);
            world.after(13 * SECOND, () -> leaderLater = leader().orElse(first));
          });
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Commits> commit(Transactions batch) {
          return node.self().equals(cut) ? new CompletableFuture<>() : super.commit(batch);
        }
      };
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      require(!leaderLater.equals(cut), Invariant.SETTLES, "it led 9 s later", report);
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
