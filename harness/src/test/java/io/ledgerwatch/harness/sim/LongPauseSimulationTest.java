package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Outage.Cause;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.Outages;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimLauncher;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongPauseSimulationTest {
  @Test
  void aPauseCountsWholeThoughTheStoreWasOutOfReach() {
    assertThat(Schedules.requireAllHold(3, seed -> new CutOff(seed, true)))
        .containsKey("paused: store-unavailable");
  }

  @Test
  void aPauseThatOnlyACutOffLeaderCountedIsNone() {
    assertThat(Schedules.requireAllHold(3, seed -> new CutOff(seed, false)))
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
    Schedules.requireAllHold(2, seed -> new Frozen(seed, 6000, seed % 2 == 0 ? 12_000 : 6000));
  }

  @Test
  void timeInWhichEveryNodeWasDeadIsListed() {
    Schedules.requireAllHold(1, Dead::new);
  }

  @Test
  void aCommitThatIsSettledMidwayDoesNotSplitAStall() {
    assertThat(Schedules.requireAllHold(3, seed -> new Stall(seed, Word.LATE_SETTLEMENT)))
        .containsKey("late word");
  }

  @Test
  void norDoesAReplyThatComesMidway() {
    assertThat(Schedules.requireAllHold(3, seed -> new Stall(seed, Word.LATE_REPLY)))
        .containsKey("late word");
  }

  @Test
  void norDoesATransferThatIsSentMidwayAndWaitsForTheEnd() {
    assertThat(Schedules.requireAllHold(3, seed -> new Stall(seed, Word.WAITS_FOR_THE_END)))
        .containsKey("late word");
  }

  @Test
  void norDoesADeadHarness() {
    Schedules.requireAllHold(3, seed -> new Stall(seed, Word.HARNESS_DIES));
  }

  @Test
  void aSecondOfCommitsPartsADeadHarnessFromTheNextPause() {
    Schedules.requireAllHold(3, DeadThenCutOff::new);
  }

  @Test
  void aHarnessThatStandsStillTooBrieflyToLoseItsLeaderCarriesNoLoadMeanwhile() {
    Schedules.requireAllHold(3, seed -> new Frozen(seed, 3000, 3000));
    Schedules.requireAllHold(3, seed -> new Frozen(seed, 1300, 1300));
  }

  @Test
  void aLeaderThatStandsStillAloneTakesItsOwnDeafnessForNoPause() {
    Schedules.requireAllHold(4, SleepingLeader::new);
  }

  @Test
  void aStoreThatCommitsOnlyNowAndThenDoesNotKeepTheRunGoingForEver() {
    Schedules.requireAllHold(1, Dripping::new);
  }

  /** One round commits every 6 s, where the plan allows a pause of 8 s. */
  private static final class Dripping extends RunSchedule {
    private long openAt;

    Dripping(long seed) {
      super(seed, false, drawn -> Specs.lasting(drawn, Duration.ofSeconds(7)));
      troubled = false;
    }

    @Override
    public Duration maxPause(RunSpec drawn) {
      return Duration.ofSeconds(8);
    }

    @Override
    public void plan() {}

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Commits> commit(Transactions batch) {
          if (!spec.workerNodes().contains(node.self()) || !movesMoney(batch)) {
            return super.commit(batch);
          }
          if (world.nowNanos() < openAt) {
            return refuse(batch, node);
          }
          long before = cluster.transfers();
          return super.commit(batch)
              .whenComplete(
                  (answers, failure) -> {
                    if (cluster.transfers() > before) {
                      openAt = world.nowNanos() + 6000 * World.MILLISECOND;
                    }
                  });
        }
      };
    }

    @Override
    public void judge(RunState report) {
      require(
          report.ending().reasons().stream().anyMatch(one -> one.text().contains("nearly all")),
          Invariant.SETTLES,
          "another ending",
          report);
    }
  }

  private static boolean movesMoney(Transactions batch) {
    return IntStream.range(0, batch.keys().size())
        .anyMatch(i -> Keys.table(batch.keys().get(i)) == Keys.ACCOUNTS);
  }

  private static CompletableFuture<Commits> refuse(Transactions batch, SimNode node) {
    Commits refused = new Commits(batch.size());
    IntStream.range(0, batch.size()).forEach(i -> refused.set(i, Commits.Status.REFUSED, 0));
    return CompletableFuture.supplyAsync(() -> refused, node);
  }

  /** For longer than the plan allows a pause, while the workers run on. */
  private static final class SleepingLeader extends RunSchedule {
    SleepingLeader(long seed) {
      super(seed, false, drawn -> Specs.lasting(drawn, Duration.ofSeconds(15)));
      troubled = false;
    }

    @Override
    public Duration maxPause(RunSpec drawn) {
      return Duration.ofSeconds(2);
    }

    @Override
    public void plan() {
      underLoad(
          5000,
          6000,
          () -> {
            spec.auditors().forEach(node -> world.node(node).pause());
            world.after(
                3000 * World.MILLISECOND,
                () -> spec.auditors().forEach(node -> world.node(node).resume()));
          });
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
    }
  }

  /** What is heard in the middle of a stall. */
  private enum Word {
    LATE_SETTLEMENT,
    LATE_REPLY,
    WAITS_FOR_THE_END,
    HARNESS_DIES
  }

  /** No transfer commits for 18 s, and the plan allows 15 s. */
  private static final class Stall extends RunSchedule {
    private static final long MILLIS = 18_000;

    private final Word word;
    private final CompletableFuture<Void> midway = new CompletableFuture<>();
    private final CompletableFuture<Void> over = new CompletableFuture<>();
    private boolean armed;
    private boolean locked;

    Stall(long seed, Word word) {
      super(seed, false);
      this.word = word;
      troubled = false;
    }

    @Override
    public Duration maxPause(RunSpec drawn) {
      return Duration.ofSeconds(15);
    }

    @Override
    public void plan() {
      new SimLauncher(this);
      underLoad(1000, 1500, () -> armed = true);
    }

    private void lock() {
      armed = false;
      locked = true;
      world.after(MILLIS / 2 * World.MILLISECOND, () -> midway.complete(null));
      world.after(MILLIS * World.MILLISECOND, () -> over.complete(null));
      if (word == Word.HARNESS_DIES) {
        world.after(3000 * World.MILLISECOND, () -> killAll(this, 8000));
      }
    }

    @Override
    public Store connect(SimNode node) {
      Store store = super.connect(node);
      return new ForwardingStore(store) {
        @Override
        public CompletableFuture<Commits> commit(Transactions batch) {
          boolean transfers = movesMoney(batch);
          boolean fences = !transfers && Keys.table(batch.keys().get(0)) == Keys.RECEIPTS;
          if (!locked || over.isDone() || !(transfers || (fences && !midway.isDone()))) {
            return store
                .commit(batch)
                .thenCompose(
                    answers ->
                        transfers ? reply(answers) : CompletableFuture.completedFuture(answers));
          }
          if (word == Word.WAITS_FOR_THE_END && midway.isDone()) {
            world.mark("late word");
            return over.thenComposeAsync(done -> store.commit(batch), node);
          }
          return refuse(batch, node);
        }

        @Override
        public CompletableFuture<LatestRows> readLatest(long[] keys) {
          boolean slots = Arrays.stream(keys).allMatch(key -> Keys.table(key) == Keys.RECEIPTS);
          return locked && slots
              ? midway.thenComposeAsync(done -> store.readLatest(keys), node)
              : store.readLatest(keys);
        }

        private CompletableFuture<Commits> reply(Commits answers) {
          boolean commits =
              IntStream.range(0, answers.size())
                  .anyMatch(i -> answers.status(i) == Commits.Status.COMMITTED);
          if (!armed || !commits) {
            return CompletableFuture.completedFuture(answers);
          }
          lock();
          if (word == Word.LATE_REPLY || word == Word.LATE_SETTLEMENT) {
            world.mark("late word");
          }
          return word == Word.LATE_REPLY
              ? midway.thenApplyAsync(done -> answers, node)
              : CompletableFuture.completedFuture(
                  word == Word.LATE_SETTLEMENT ? new Commits(answers.size()) : answers);
        }
      };
    }

    @Override
    public void judge(RunState report) {
      require(
          report.ending().verdict() == Verdict.INCONCLUSIVE
              && report.ending().reasons().get(0).text().contains("paused for longer")
              && report.pauses().size() == 1,
          Invariant.PASS_EARNED,
          "it was not one pause: " + report.pauses(),
          report);
      require(
          report.loadMillis() <= report.pauses().get(0).atMillis() + 1000,
          Invariant.PASS_EARNED,
          "its start was counted as load",
          report);
    }
  }

  /** Two pauses of about 12 s, where the plan allows 20 s. */
  private static final class DeadThenCutOff extends RunSchedule {
    DeadThenCutOff(long seed) {
      super(seed, false, drawn -> Specs.lasting(drawn, Duration.ofSeconds(15)));
      troubled = false;
    }

    @Override
    public Duration maxPause(RunSpec drawn) {
      return Duration.ofSeconds(20);
    }

    @Override
    public void plan() {
      new SimLauncher(this);
      underLoad(
          1000,
          1500,
          () -> {
            killAll(this, 10_000);
            world.after(10_000 * World.MILLISECOND, () -> awaitCommit(cluster.transfers()));
          });
    }

    private void awaitCommit(long before) {
      if (cluster.transfers() == before) {
        world.after(50 * World.MILLISECOND, () -> awaitCommit(before));
        return;
      }
      for (String node : Specs.nodes(spec)) {
        world.after(1000 * World.MILLISECOND, () -> world.cut(node, SimStore.NAME));
        world.after(12_000 * World.MILLISECOND, () -> world.heal(node, SimStore.NAME));
      }
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      require(
          report.pauses().stream().filter(pause -> pause.millis() > 9000).count() == 2,
          Invariant.PASS_EARNED,
          "they were not two pauses: " + report.pauses(),
          report);
    }
  }

  private static long outageMillis(RunSchedule run, Cause cause) {
    return Outages.of(run.everSaved.get(run.everSaved.size() - 1).facts()).stream()
        .filter(one -> one.cause() == cause)
        .mapToLong(one -> one.millis())
        .sum();
  }

  private static void killAll(RunSchedule run, long millis) {
    for (String node : Specs.nodes(run.spec)) {
      run.world.node(node).kill();
      run.world.after(millis * World.MILLISECOND, () -> run.boot(node));
    }
  }

  /** Every node is dead for 15 s. */
  private static final class Dead extends RunSchedule {
    private static final long MILLIS = 15_000;

    Dead(long seed) {
      super(seed, false);
      troubled = false;
    }

    @Override
    public void plan() {
      new SimLauncher(this);
      underLoad(1000, 1500, () -> killAll(this, MILLIS));
    }

    @Override
    public void judge(RunState report) {
      require(
          report.pauses().stream().anyMatch(pause -> pause.millis() >= MILLIS),
          Invariant.PASS_EARNED,
          "it is in no pause",
          report);
      require(
          outageMillis(this, Cause.STORE) < 2000, Invariant.NO_FALSE_ALARM, "the store's", report);
    }
  }

  /** Every node stands still for a time, and the workers perhaps for longer. */
  private static final class Frozen extends RunSchedule {
    private final long othersMillis;
    private final long workersMillis;

    Frozen(long seed, long othersMillis, long workersMillis) {
      super(seed, false);
      this.othersMillis = othersMillis;
      this.workersMillis = workersMillis;
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(1000, 1500, () -> Specs.nodes(spec).forEach(this::freeze));
    }

    private void freeze(String node) {
      world.node(node).pause();
      long millis = spec.workerNodes().contains(node) ? workersMillis : othersMillis;
      world.after(millis * World.MILLISECOND, world.node(node)::resume);
    }

    @Override
    public void judge(RunState report) {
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
    public void plan() {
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
    public Store connect(SimNode node) {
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
          return refuse(batch, node);
        }
      };
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      long paused = report.pauses().stream().mapToLong(RunState.Pause::millis).sum();
      require(paused > 5000, Invariant.PASS_EARNED, "it was counted as load", report);
      require(
          outageMillis(this, Cause.STORE) > (changesLeaders ? 5000 : 11_500),
          Invariant.PASS_EARNED,
          "it is not the store's outage",
          report);
    }
  }

  /** For twice the longest pause allowed, every node is cut off, or else only the leader. */
  private static final class CutOff extends RunSchedule {
    private final boolean ofAll;

    CutOff(long seed, boolean ofAll) {
      super(seed, false);
      this.ofAll = ofAll;
      troubled = false;
    }

    @Override
    public Duration maxPause(RunSpec drawn) {
      return Duration.ofSeconds(2);
    }

    @Override
    public void plan() {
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
    public void judge(RunState report) {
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
