package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LongPauseSimulationTest {
  @Test
  void aPauseCountsWholeThoughTheStoreWasOutOfReach() {
    assertThat(Schedules.requireAllHold(3, seed -> new Outage(seed, true)))
        .containsKey("paused: store-unavailable");
  }

  @Test
  void aPauseThatOnlyACutOffLeaderCountedIsNone() {
    assertThat(Schedules.requireAllHold(3, seed -> new Outage(seed, false)))
        .containsKeys("paused: load-lost", "new leader");
  }

  @Test
  void timeInWhichOnlyHeartbeatsCommitIsAPauseThatACommitEnds() {
    assertThat(Schedules.requireAllHold(2, seed -> new Locked(seed, false)))
        .containsKey("paused: load-lost");
  }

  @Test
  void soIsTimeInWhichEveryTransferTimesOutAndIsFenced() {
    assertThat(Schedules.requireAllHold(2, seed -> new Locked(seed, true)))
        .containsKey("paused: load-lost");
  }

  @Test
  void aNewLeaderGoesOnCountingThatTime() {
    assertThat(
            Schedules.requireAllHold(2, seed -> new Locked(seed, seed % 2 == 0).changingLeaders()))
        .containsKeys("paused: load-lost", "new leader");
  }

  @Test
  void timeWithNoLeaderIsAPauseAsFarAsTheWorkersStoodStill() {
    Schedules.requireAllHold(2, seed -> new Frozen(seed, seed % 2 == 0));
  }

  @Test
  @ExpectedToFail(
      value = "an auditor that restarts does not know for how long nobody led",
      withExceptions = AssertionError.class)
  void timeInWhichEveryNodeWasDeadIsListed() {
    Schedules.requireAllHold(1, Dead::new);
  }

  /** Every node is dead for 15 s. */
  private static final class Dead extends RunSchedule {
    private static final long MILLIS = 15_000;

    Dead(long seed) {
      super(seed, false);
      troubled = false;
    }

    @Override
    void plan() {
      underLoad(1000, 1500, () -> Specs.nodes(spec).forEach(this::restart));
    }

    private void restart(String node) {
      world.node(node).kill();
      world.after(MILLIS * World.MILLISECOND, () -> boot(node));
    }

    @Override
    void judge(RunState report) {
      require(
          report.pauses().stream().anyMatch(pause -> pause.millis() >= MILLIS),
          Invariant.PASS_EARNED,
          "it is in no pause",
          report);
    }
  }

  /** Every node stands still for 6 s, and the workers perhaps for 4 s more. */
  private static final class Frozen extends RunSchedule {
    private final long workersMillis;

    Frozen(long seed, boolean workersLonger) {
      super(seed, false);
      workersMillis = workersLonger ? 12_000 : 6000;
      troubled = false;
    }

    @Override
    void plan() {
      underLoad(1000, 1500, () -> Specs.nodes(spec).forEach(this::freeze));
    }

    private void freeze(String node) {
      world.node(node).pause();
      long millis = spec.workerNodes().contains(node) ? workersMillis : 6000;
      world.after(millis * World.MILLISECOND, world.node(node)::resume);
    }

    @Override
    void judge(RunState report) {
      requirePass(report);
      require(
          report.pauses().stream().anyMatch(pause -> pause.millis() > workersMillis - 500),
          Invariant.PASS_EARNED,
          "it was counted as load",
          report);
    }
  }

  /** For 12 s the store answers every read, and aborts or ignores what a worker sends. */
  private static final class Locked extends RunSchedule {
    private final boolean silently;
    private boolean locked;
    private boolean changesLeaders;

    Locked(long seed, boolean silently) {
      super(seed, false);
      this.silently = silently;
      troubled = false;
    }

    @Override
    void plan() {
      underLoad(
          200,
          500,
          () -> {
            locked = true;
            if (changesLeaders) {
              for (long at = 3000; at < 12_000; at += 3000) {
                world.after(at * World.MILLISECOND, () -> leader().ifPresent(this::replace));
              }
            }
            world.after(12_000 * World.MILLISECOND, () -> locked = false);
          });
    }

    Locked changingLeaders() {
      changesLeaders = true;
      return this;
    }

    private void replace(String leader) {
      world.node(leader).kill();
      world.after(1500 * World.MILLISECOND, () -> boot(leader));
    }

    @Override
    Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Commits> commit(Transactions batch) {
          if (!locked || !spec.workerNodes().contains(node.self())) {
            return super.commit(batch);
          }
          if (silently) {
            boolean fences = batch.keys().size() == batch.size();
            return fences
                ? super.commit(batch)
                : CompletableFuture.supplyAsync(() -> new Commits(batch.size()), node);
          }
          Commits refused = new Commits(batch.size());
          IntStream.range(0, batch.size()).forEach(i -> refused.set(i, Commits.Status.REFUSED, 0));
          return CompletableFuture.supplyAsync(() -> refused, node);
        }
      };
    }

    @Override
    void judge(RunState report) {
      requirePass(report);
      long paused = report.pauses().stream().mapToLong(RunState.Pause::millis).sum();
      require(paused > 5000, Invariant.PASS_EARNED, "it was counted as load", report);
    }
  }

  /** For twice the longest pause allowed, every node is cut off, or else only the leader. */
  private static final class Outage extends RunSchedule {
    private final boolean ofAll;

    Outage(long seed, boolean ofAll) {
      super(seed, false);
      this.ofAll = ofAll;
      troubled = false;
    }

    @Override
    Duration maxPause(RunSpec drawn) {
      return Duration.ofSeconds(2);
    }

    @Override
    void plan() {
      underLoad(200, 500, this::cutOff);
    }

    private void cutOff() {
      List<String> nodes = ofAll ? Specs.nodes(spec) : List.of(leader().orElseThrow());
      nodes.forEach(node -> world.cut(node, SimStore.NAME));
      nodes.forEach(node -> world.isolate(node, !ofAll));
      world.after(
          6500 * World.MILLISECOND,
          () -> {
            nodes.forEach(node -> world.heal(node, SimStore.NAME));
            nodes.forEach(node -> world.isolate(node, false));
          });
    }

    @Override
    void judge(RunState report) {
      if (ofAll) {
        require(
            report.ending().verdict() == Verdict.INCONCLUSIVE
                && report.ending().reasons().get(0).text().contains("paused for longer"),
            Invariant.PASS_EARNED,
            "the pause was let through",
            report);
      } else {
        requirePass(report);
      }
    }
  }
}
