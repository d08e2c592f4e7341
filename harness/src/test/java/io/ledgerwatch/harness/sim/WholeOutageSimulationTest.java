package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Outages;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Every fifth reply is lost, and for some seconds the store acknowledges no transfer. Each time
 * between two acknowledgements must be one outage of the store, to half a second.
 */
class WholeOutageSimulationTest {
  private static final long EXACT_TO_MILLIS = 500;

  @Test
  void aSettlementThatIsTakenUpLateDoesNotCutTheOutageThatFollowsIt() {
    Schedules.requireAllHold(4, seed -> new Silence(seed, false));
  }

  @Test
  void commitsThatOnlyASettlementShowsEndNoOutage() {
    Schedules.requireAllHold(4, seed -> new Silence(seed, true));
  }

  private static final class Silence extends RunSchedule {
    /** Whether the store goes on committing in the silence. Otherwise it refuses every read. */
    private final boolean commits;

    private final NavigableSet<Long> acknowledgedMillis = new TreeSet<>();
    private boolean due;
    private boolean silent;

    Silence(long seed, boolean commits) {
      super(seed, false);
      this.commits = commits;
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(1000, 2000, () -> due = true);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Commits> commit(Transactions batch) {
          if (!spec.workerNodes().contains(node.self())) {
            return super.commit(batch);
          }
          return super.commit(batch)
              .thenCompose(
                  reply ->
                      movesMoney(batch)
                          ? CompletableFuture.completedFuture(delivered(reply))
                          : fenced(node, reply));
        }

        @Override
        public CompletableFuture<LatestRows> readLatest(long[] keys) {
          return silent && !commits
              ? CompletableFuture.failedFuture(new IllegalStateException("no leader"))
              : super.readLatest(keys);
        }
      };
    }

    private static boolean movesMoney(Transactions batch) {
      return IntStream.range(0, batch.keys().size())
          .anyMatch(write -> Keys.table(batch.keys().get(write)) == Keys.ACCOUNTS);
    }

    private Commits delivered(Commits reply) {
      if (silent || world.chance(0.2)) {
        return new Commits(reply.size());
      }
      if (IntStream.range(0, reply.size()).anyMatch(one -> reply.status(one).isCommitted())) {
        acknowledgedMillis.add(world.nowNanos() / World.MILLISECOND);
      }
      return reply;
    }

    /** The silence begins with the answer to a fence, which its busy worker takes up late. */
    private CompletableFuture<Commits> fenced(SimNode node, Commits reply) {
      if (!due) {
        return CompletableFuture.completedFuture(reply);
      }
      due = false;
      silent = true;
      world.after(world.nanosBetween(2000, commits ? 4000 : 7000), () -> silent = false);
      return Futures.after(node, Duration.ofNanos(world.nanosBetween(600, 900)))
          .thenApply(late -> reply);
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      Facts facts = everSaved.get(everSaved.size() - 1).facts();
      List<Outage> outages = Outages.of(facts);
      long began = facts.clock().loadStartedAt().toEpochMilli();
      int silences = 0;
      for (long to : acknowledgedMillis.tailSet(acknowledgedMillis.first(), false)) {
        long from = acknowledgedMillis.lower(to);
        if (to - from > 2 * EXACT_TO_MILLIS) {
          Outage real = new Outage(from - began, to - from, Outage.Cause.STORE);
          boolean told = outages.stream().anyMatch(one -> matches(one, real));
          require(told, Invariant.NO_FALSE_ALARM, real + " is not among " + outages, report);
          silences++;
        }
      }
      require(silences > 0, Invariant.NO_FALSE_ALARM, "the store was never silent", report);
    }

    private static boolean matches(Outage told, Outage real) {
      return told.cause() == real.cause()
          && Math.abs(told.atMillis() - real.atMillis()) <= EXACT_TO_MILLIS
          && Math.abs(told.millis() - real.millis()) <= EXACT_TO_MILLIS;
    }
  }
}
