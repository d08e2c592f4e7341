package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SlowLinks;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A heartbeat takes about 2 s, so the store is in reach at one moment and not at the next. */
class SlowLeaderSimulationTest {
  @Test
  void aSlowLeaderBlamesNoPauseOnTheStore() {
    Schedules.requireAllHold(3, SlowLeader::new);
  }

  @Test
  void aSlowLeaderGivesWayToAPromptNode() {
    Schedules.requireAllHold(4, seed -> new SlowAnswers(seed, false));
  }

  @Test
  void timeInWhichTransfersCommitIsNoPauseThoughEveryCandidateIsSlow() {
    Schedules.requireAllHold(4, seed -> new SlowAnswers(seed, true));
  }

  private static final class SlowLeader extends RunSchedule {
    SlowLeader(long seed) {
      super(seed, false);
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(200, 500, () -> world.slow(leader().orElseThrow(), 500 * World.MILLISECOND));
    }

    @Override
    public void judge(RunState report) {
      require(
          report.pauses().stream()
              .noneMatch(pause -> pause.reason().code() == ReasonCode.STORE_UNAVAILABLE),
          Invariant.NO_FALSE_ALARM,
          "the store was well",
          report);
    }
  }

  private static final class SlowAnswers extends RunSchedule {
    private final boolean all;
    private String slowed;

    SlowAnswers(long seed, boolean all) {
      super(seed, false, SlowLinks::nodes);
      this.all = all;
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(1, 200, () -> slowed = leader().orElseThrow());
    }

    /** Delays the store's answers about markers, which workers never ask for. */
    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<LatestRows> readLatest(long[] keys) {
          return late(keys[0], super.readLatest(keys));
        }

        @Override
        public CompletableFuture<Commits> commit(Transactions batch) {
          return late(batch.keys().get(0), super.commit(batch));
        }

        private <T> CompletableFuture<T> late(long key, CompletableFuture<T> answer) {
          boolean slow = slowed != null && (all || node.self().equals(slowed));
          return slow && Keys.table(key) == Keys.MARKERS
              ? Futures.after(node, Duration.ofSeconds(1)).thenCompose(done -> answer)
              : answer;
        }
      };
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      require(report.pauses().isEmpty(), Invariant.SETTLES, "paused: " + report.pauses(), report);
      require(all || !report.leader().equals(slowed), Invariant.SETTLES, "it still leads", report);
    }
  }
}
