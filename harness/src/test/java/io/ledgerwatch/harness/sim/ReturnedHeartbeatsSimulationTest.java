package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReturnedHeartbeatsSimulationTest {
  @Test
  void copiesThatNeverWentBackAreNotBlamedForAnEmptyServerThatTookOneHeartbeat() {
    assertThat(Schedules.requireAllHold(4, EmptyServer::new)).containsKey("struck");
  }

  /** An empty server takes one heartbeat, and is then gone. The writes return to the members. */
  private static final class EmptyServer extends RunSchedule {
    private boolean armed;
    private boolean struck;

    EmptyServer(long seed) {
      super(seed, false);
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(2000, 4000, () -> armed = true);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<LatestRows> readLatest(long[] keys) {
          if (!armed || keys[0] != Heartbeat.KEY) {
            return super.readLatest(keys);
          }
          LatestRows empty = new LatestRows(1);
          empty.add(null, 0, 0);
          return node.askStore(() -> CompletableFuture.completedFuture(empty));
        }

        @Override
        public CompletableFuture<Commits> commit(Transactions batch) {
          if (!armed || batch.keys().get(0) != Heartbeat.KEY || !batch.expected().isAbsent(0)) {
            return super.commit(batch);
          }
          armed = false;
          struck = true;
          world.mark("struck");
          truth.distrustStore();
          Commits taken = new Commits(1);
          taken.set(0, Commits.Status.COMMITTED, 0);
          return node.askStore(() -> CompletableFuture.completedFuture(taken));
        }
      };
    }

    @Override
    public void judge(RunState report) {
      require(
          struck && report.ending().verdict() == Verdict.FAIL,
          Invariant.PASS_EARNED,
          "no fail",
          report);
      require(
          report.findings().stream().allMatch(entry -> entry.copies().isEmpty()),
          Invariant.RIGHT_FINDING,
          "a sound copy is blamed",
          report);
    }
  }
}
