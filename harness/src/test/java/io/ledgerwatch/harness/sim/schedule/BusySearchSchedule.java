package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A commit is lost on a store with no old reads, whose snapshots are slow to open under load. */
public final class BusySearchSchedule extends RunSchedule {
  private static final Duration LOAD = Duration.ofSeconds(60);
  private static final Duration PROMISE = Duration.ofSeconds(30);

  private long committed;
  private boolean busy;

  public BusySearchSchedule(long seed) {
    super(seed, false, BusySearchSchedule::longer);
    troubled = false;
    reading = false;
    modes.remove(Mode.NO_HISTORY);
    modes.add(Mode.NO_OLD_READS);
  }

  private static RunSpec longer(RunSpec drawn) {
    return new RunSpec(
        drawn.bank(),
        drawn.workers(),
        drawn.rate(),
        drawn.likelyRate(),
        LOAD,
        drawn.auditDelay(),
        drawn.keepLog(),
        drawn.minLoad(),
        drawn.maxPause(),
        drawn.startUp(),
        drawn.workerNodes(),
        drawn.logGroups(),
        drawn.auditors());
  }

  @Override
  public void plan() {
    truth.distrustStore();
    underLoad(1000, 2000, () -> cluster.arm(new Plant(Bug.LOST_ACKED_COMMIT, null, 1)));
    look();
  }

  @Override
  public void judge(RunState report) {
    require(report.findings().size() == 1, Broken.Invariant.RIGHT_FINDING, "not one", report);
    require(report.loadMillis() < PROMISE.toMillis(), Broken.Invariant.SETTLES, "late", report);
  }

  private void look() {
    busy = truth.committed() > committed;
    committed = truth.committed();
    world.after(1000 * World.MILLISECOND, this::look);
  }

  @Override
  public Store connect(SimNode node) {
    return new ForwardingStore(super.connect(node)) {
      @Override
      public Optional<Snapshots> snapshots() {
        return super.snapshots()
            .map(inner -> copy -> queue(node).thenCompose(turn -> inner.open(copy)));
      }
    };
  }

  private CompletableFuture<Void> queue(SimNode node) {
    return Futures.after(node, Duration.ofSeconds(busy ? 2 : 0));
  }
}
