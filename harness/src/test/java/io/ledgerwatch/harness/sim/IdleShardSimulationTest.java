package io.ledgerwatch.harness.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.ShardLogs;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A shard's log goes back, and gets no new entry below the version that all shards have reached.
 */
class IdleShardSimulationTest {
  @Test
  void theShardAndItsFirstLostCommitAreNamed() {
    Schedules.requireAllHold(2, Schedules.withNoMode(Restored::new));
  }

  private static final class Restored extends RunSchedule {
    private long backup;
    private long end = Long.MAX_VALUE;

    Restored(long seed) {
      super(seed, false);
      troubled = false;
      truth.distrustStore();
    }

    @Override
    public void plan() {
      underLoad(500, 1000, () -> backup = cluster.version());
      underLoad(4000, 4500, () -> end = backup);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Optional<ShardLogs> shards() {
          return Optional.of(new Log());
        }
      };
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().stream()
              .anyMatch(
                  one ->
                      one.summary().contains("The shard west went back to version " + backup)
                          && one.firstBadCommit() != null
                          && one.firstBadCommit() > backup),
          Broken.Invariant.RIGHT_FINDING,
          "the shard is not named with a commit",
          report);
    }

    private final class Log implements ShardLogs {
      @Override
      public List<String> names() {
        return List.of("west");
      }

      @Override
      public CompletableFuture<Long> lastEntry(String copy, int shard, long version) {
        return completedFuture(Math.min(version, end));
      }

      @Override
      public CompletableFuture<Long> decidedAt(String copy, int shard, long version) {
        return completedFuture(version);
      }

      @Override
      public CompletableFuture<Changes> applied(String copy, int shard, long after, long through) {
        return completedFuture(new Changes(0));
      }

      @Override
      public CompletableFuture<String> owner(long key, long version) {
        return completedFuture("west");
      }
    }
  }
}
