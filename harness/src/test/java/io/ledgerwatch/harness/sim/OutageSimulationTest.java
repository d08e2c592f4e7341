package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Outage.Cause;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.facts.Outages;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The store is out for a while, and the report must say so whatever the harness goes through. */
class OutageSimulationTest {
  private static final long OUT_MILLIS = 15_000;

  @Test
  void anOutageEndsWhenTheStoreIsBack() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.NONE));
  }

  @Test
  void alsoIfItsLeaderIsLostMeanwhile() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.LEADER_DIES));
  }

  @Test
  void orTheLeaderAndEveryWorker() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.WORKERS_DIE_TOO));
  }

  @Test
  void afterAFreezeTheRestIsTheStoresAgain() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.ALL_FREEZE));
  }

  @Test
  void roundsThatHangDoNotLengthenIt() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.ROUNDS_HANG));
  }

  @Test
  void norIfTheTricklesFirstTransfersHangToo() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.TRICKLE_HANGS));
  }

  @Test
  void workersThatAreStarvedOfCpuDoNotBlameTheStore() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.WORKERS_STARVE));
  }

  @Test
  void norDoesAWholeHarnessThatIsStarved() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.ALL_STARVE));
  }

  @Test
  void oneThatBeginsShortlyBeforeTheLoadIsDueToEndCountsWhole() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.LOAD_ENDS));
  }

  @Test
  void oneOfLittleMoreThanHalfASecondIsListed() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.BRIEF));
  }

  @Test
  void logNodesThatAreCutOffAndLeadThemselvesDoNotBlameTheStore() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.LOG_IS_CUT_OFF));
  }

  @Test
  void aWorkerThatIsCutOffWhileTheOthersWaitForTheLogDoesNotBlameTheStore() {
    Schedules.requireAllHold(6, seed -> new Out(seed, Trouble.WORKER_IS_CUT_OFF));
  }

  @Test
  void aPauseOfTheStoreWhileTheLogIsCutOffIsGivenItsOwnLength() {
    Schedules.requireAllHold(4, seed -> new Out(seed, Trouble.PAUSED_WITH_NO_LOG));
  }

  @Test
  void timeInWhichTheAdapterAsksNothingIsNotTheStores() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.ADAPTER_HOLDS_BACK));
  }

  @Test
  void aShortOneKeepsItsLengthIfTheLogDiesMeanwhile() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.LOG_DIES));
  }

  @Test
  void aShortStandstillKeepsItsLengthIfTheLogDiesMeanwhile() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.LOG_DIES_IN_A_PAUSE));
  }

  @Test
  void allOfItIsTheStoresThoughHeartbeatsCommit() {
    Schedules.requireAllHold(3, seed -> new Out(seed, Trouble.ACCOUNTS_LOCKED));
  }

  @Test
  @KnownIssue(value = "workers that are refused look cut off", failsWith = "the store's share")
  void soItIsIfOnlyTheWorkersAreRefused() {
    Schedules.requireAllHold(2, seed -> new Out(seed, Trouble.WORKERS_REFUSED));
  }

  @Test
  @KnownIssue(value = "a transfer that avoids the shard ends it", failsWith = "the store's share")
  void oneShardsOutageCountsWhole() {
    Schedules.requireAllHold(
        2, Schedules.withModes(seed -> new Out(seed, Trouble.ONE_SHARD), Mode.SHARDS));
  }

  @Test
  @KnownIssue(value = "no node can see that the store is up", failsWith = "the store's share")
  void theStoreIsNotBlamedIfAllWhoCanLeadAreCutOff() {
    Schedules.requireAllHold(2, seed -> new Out(seed, Trouble.ALL_ARE_CUT_OFF));
  }

  private enum Trouble {
    /** The store refuses the workers' connections, and serves the auditors'. */
    WORKERS_REFUSED,
    /** Only the first of two shards is out. */
    ONE_SHARD,
    /** The store is never out, but every node is cut off from it and all else. */
    ALL_ARE_CUT_OFF,
    /** Only the accounts are out, as behind a table's lock. A read of them fails after 3 s. */
    ACCOUNTS_LOCKED,
    /** The store is out for 2.2 s, and the log nodes are killed after 0.9 s. */
    LOG_DIES,
    /** The same, but the store stands still, and refuses nothing. */
    LOG_DIES_IN_A_PAUSE,
    /** The store is never out, but its adapter declines to write. */
    ADAPTER_HOLDS_BACK,
    /**
     * The store is never out, but the log nodes and one auditor are cut off from it and all else.
     */
    LOG_IS_CUT_OFF,
    /** The log nodes are cut off, and for a part of that time the store stands still. */
    PAUSED_WITH_NO_LOG,
    /** The store is never out, but the log nodes stand still while one worker is cut off. */
    WORKER_IS_CUT_OFF,
    /** As {@link #ROUNDS_HANG}, but for 600 ms, in which no commit is answered either. */
    BRIEF,
    LOAD_ENDS,
    /** The store is never out, but the workers run for only a moment in every 400 ms. */
    WORKERS_STARVE,
    /** The store is never out, but every node runs for only a moment in every 1.5 s. */
    ALL_STARVE,
    /** The store is back after 900 ms, but what was sent meanwhile fails only after 3 s. */
    ROUNDS_HANG,
    /** The same, but it is back after 2 s. */
    TRICKLE_HANGS,
    NONE,
    LEADER_DIES,
    WORKERS_DIE_TOO,
    ALL_FREEZE;

    boolean hangs() {
      return this == ACCOUNTS_LOCKED
          || this == WORKERS_REFUSED
          || this == ONE_SHARD
          || this == BRIEF
          || this == ROUNDS_HANG
          || this == TRICKLE_HANGS;
    }
  }

  private static final class Out extends RunSchedule {
    private static final long FROZEN_MILLIS = 6000;
    private static final long CUT_MILLIS = 10_000;

    private final Trouble trouble;
    private boolean out;
    private CompletableFuture<Void> resumed = CompletableFuture.completedFuture(null);

    Out(long seed, Trouble trouble) {
      super(seed, false);
      this.trouble = trouble;
      troubled = false;
    }

    @Override
    public void plan() {
      long from = trouble == Trouble.LOAD_ENDS ? Specs.LOAD.toMillis() - 2500 : 1000;
      underLoad(
          from,
          from + 500,
          () -> {
            if (trouble == Trouble.WORKERS_STARVE) {
              spec.workerNodes().forEach(node -> starve(world.node(node), 400));
              return;
            }
            if (trouble == Trouble.ALL_STARVE) {
              Specs.nodes(spec).forEach(node -> starve(world.node(node), 1500));
              return;
            }
            if (trouble == Trouble.ALL_ARE_CUT_OFF) {
              Specs.nodes(spec).forEach(this::cutOff);
              return;
            }
            if (trouble == Trouble.LOG_IS_CUT_OFF) {
              spec.logGroups().forEach(group -> group.forEach(this::cutOff));
              spec.auditors().stream()
                  .filter(node -> !node.equals(leader().orElseThrow()))
                  .limit(1)
                  .forEach(this::cutOff);
              return;
            }
            if (trouble == Trouble.PAUSED_WITH_NO_LOG) {
              spec.logGroups().forEach(group -> group.forEach(this::cutOff));
              long start = 1 + world.random().nextLong(CUT_MILLIS - outMillis());
              after(start, () -> resumed = new CompletableFuture<>());
              after(start + outMillis(), () -> resumed.complete(null));
              return;
            }
            if (trouble == Trouble.WORKER_IS_CUT_OFF) {
              cutOff(spec.workerNodes().get(0));
              spec.logGroups().forEach(group -> group.forEach(this::freeze));
              return;
            }
            if (trouble == Trouble.LOG_DIES_IN_A_PAUSE) {
              resumed = new CompletableFuture<>();
              after(900, () -> spec.logGroups().forEach(group -> group.forEach(this::restart)));
              after(outMillis(), () -> resumed.complete(null));
              return;
            }
            out = true;
            if (trouble == Trouble.LOG_DIES) {
              after(900, () -> spec.logGroups().forEach(group -> group.forEach(this::restart)));
              after(outMillis(), () -> out = false);
              return;
            }
            String leader = leader().orElseThrow();
            if (!trouble.hangs()
                && trouble != Trouble.LOAD_ENDS
                && trouble != Trouble.ADAPTER_HOLDS_BACK) {
              after(6000, () -> strike(leader));
            }
            after(outMillis(), () -> out = false);
          });
    }

    private long outMillis() {
      return switch (trouble) {
        case WORKERS_STARVE, ALL_STARVE, LOG_IS_CUT_OFF, WORKER_IS_CUT_OFF, ALL_ARE_CUT_OFF -> 0;
        case BRIEF -> 600;
        case ROUNDS_HANG -> 900;
        case TRICKLE_HANGS -> 2000;
        case LOG_DIES, LOG_DIES_IN_A_PAUSE -> 2200;
        case PAUSED_WITH_NO_LOG -> 4000;
        default -> OUT_MILLIS;
      };
    }

    private void starve(SimNode node, long period) {
      for (long at = 0; at < 10 * period; at += period) {
        after(at, node::pause);
        after(at + period - 3, node::resume);
      }
    }

    private void cutOff(String node) {
      world.isolate(node, true);
      after(CUT_MILLIS, () -> world.isolate(node, false));
    }

    private void restart(String node) {
      world.node(node).kill();
      after(CUT_MILLIS, () -> boot(node));
    }

    private void freeze(String node) {
      world.node(node).pause();
      after(FROZEN_MILLIS, world.node(node)::resume);
    }

    private void strike(String leader) {
      for (String node : Specs.nodes(spec)) {
        boolean works = spec.workerNodes().contains(node);
        if (trouble == Trouble.ALL_FREEZE) {
          freeze(node);
        } else if (works
            ? trouble == Trouble.WORKERS_DIE_TOO
            : trouble != Trouble.NONE && node.equals(leader)) {
          world.node(node).kill();
          after(OUT_MILLIS, () -> boot(node));
        }
      }
    }

    private void after(long millis, Runnable step) {
      world.after(millis * World.MILLISECOND, step);
    }

    private <T> CompletableFuture<T> afterThePause(Supplier<CompletableFuture<T>> call) {
      return resumed.isDone() ? call.get() : resumed.thenCompose(now -> call.get());
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Commits> commit(Transactions batch) {
          return afterThePause(() -> super.commit(batch))
              .thenCompose(
                  reply ->
                      out && trouble == Trouble.BRIEF
                          ? Futures.after(node, Duration.ofSeconds(3)).thenApply(due -> reply)
                          : CompletableFuture.completedFuture(reply));
        }

        @Override
        public CompletableFuture<LatestRows> readLatest(long[] keys) {
          boolean struck =
              switch (trouble) {
                case ACCOUNTS_LOCKED ->
                    LongStream.of(keys).anyMatch(key -> Keys.table(key) == Keys.ACCOUNTS);
                case WORKERS_REFUSED -> spec.workerNodes().contains(node.self());
                case ONE_SHARD -> LongStream.of(keys).anyMatch(partitions().get(0)::contains);
                default -> true;
              };
          if (!out || !struck) {
            return afterThePause(() -> super.readLatest(keys));
          }
          if (trouble == Trouble.ADAPTER_HOLDS_BACK) {
            return CompletableFuture.failedFuture(
                new StoreException(StoreException.Kind.WITHHELD, "it could not be audited"));
          }
          CompletableFuture<LatestRows> failed = new CompletableFuture<>();
          after(
              trouble.hangs() ? 3000 : 0,
              () -> failed.completeExceptionally(new IllegalStateException("no leader")));
          return failed;
        }
      };
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      List<Outage> outages = Outages.of(everSaved.get(everSaved.size() - 1).facts());
      if (trouble == Trouble.ADAPTER_HOLDS_BACK) {
        boolean allOurs = outages.stream().allMatch(one -> one.cause() == Cause.HARNESS);
        require(allOurs && !outages.isEmpty(), Invariant.NO_FALSE_ALARM, "" + outages, report);
        return;
      }
      long stores =
          outages.stream()
              .filter(one -> one.cause() == Cause.STORE)
              .mapToLong(Outage::millis)
              .sum();
      long seen = outMillis() - (trouble == Trouble.ALL_FREEZE ? FROZEN_MILLIS : 0);
      long tolerance = seen == 0 ? 0 : 500;
      require(
          Math.abs(stores - seen) <= tolerance,
          Invariant.NO_FALSE_ALARM,
          "the store's share is " + stores + " ms of " + outages,
          report);
    }
  }
}
