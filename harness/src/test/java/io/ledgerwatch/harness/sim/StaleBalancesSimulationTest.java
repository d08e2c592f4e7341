package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.sim.engine.SimLauncher;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** A sound store answers the workers' last reads with balances that their accounts once had. */
class StaleBalancesSimulationTest {
  @Test
  void theAuditorsCapturesClearThemOnceTheStoreHasDroppedThatHistory() {
    Schedules.requireStillHold(schedules(Duration.ZERO), 4, 10);
  }

  @Test
  void theCloseWaitsForAWorkerThatIsStillAskingAboutOne() {
    Schedules.requireAllHold(2, schedules(Duration.ofMillis(2500)));
  }

  private static LongFunction<Schedule> schedules(Duration slowness) {
    return Schedules.where(
        seed -> new Stale(seed, slowness), one -> one.modes.equals(Set.of(Mode.NO_OLD_READS)));
  }

  private static final class Stale extends RunSchedule {
    private final Duration slowness;
    private SimLauncher launcher;
    private long since;
    private boolean stale;

    Stale(long seed, Duration slowness) {
      super(seed, false, drawn -> Specs.of(new Bank(seed, 60, 60_000, 0, 5), 2, 30, 2, 1, 3));
      this.slowness = slowness;
      troubled = false;
      reading = true;
    }

    @Override
    public void plan() {
      launcher =
          new SimLauncher(
              this,
              SimLauncher.FIRST,
              Set.copyOf(Specs.nodes(spec)),
              Duration.ofMillis(200),
              node -> false);
      long end = Specs.LOAD.toMillis();
      underLoad(end - 2100, end - 2000, () -> since = cluster.copy("primary").newest());
      underLoad(end - 700, end - 600, () -> stale = true);
    }

    @Override
    public List<RunState> reports(List<RunState> ofNodes) {
      world.run(Duration.ofSeconds(3));
      return List.of(launcher.finish());
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Set<Promise> promises() {
          return Set.of(Promise.SAME_POSITIONS, Promise.POSITION_IN_REPLY);
        }

        @Override
        public CompletableFuture<LatestRows> readLatest(long[] keys) {
          if (stale
              && !slowness.isZero()
              && keys.length == 1
              && keys[0] == Heartbeat.KEY
              && spec.workerNodes().contains(node.self())) {
            return Futures.after(node, slowness).thenCompose(due -> super.readLatest(keys));
          }
          boolean ofAWorker = stale && keys.length > 1;
          return super.readLatest(keys).thenApply(rows -> ofAWorker ? older(keys, rows) : rows);
        }
      };
    }

    private LatestRows older(long[] keys, LatestRows right) {
      SimCopy primary = cluster.copy("primary");
      LatestRows rows = new LatestRows(keys.length);
      for (int i = 0; i < keys.length; i++) {
        Changes past = primary.changes(KeyRange.single(keys[i]), since, primary.newest());
        boolean old = Text.isAccount(keys[i]) && past.size() > 0;
        rows.add(
            old ? past.before().get(0) : right.values().get(i),
            old ? -1 : right.stamps().get(i),
            0);
      }
      return rows;
    }
  }
}
