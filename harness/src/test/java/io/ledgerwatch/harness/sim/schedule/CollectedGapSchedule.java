package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Every copy drops its history, and with it a commit that moves money. One goes on dropping its
 * past too soon for any snapshot, so the copies never have one in common again.
 */
public final class CollectedGapSchedule extends RunSchedule {
  public CollectedGapSchedule(long seed) {
    super(seed, false);
    troubled = false;
    modes.removeAll(List.of(Mode.NO_OLD_READS, Mode.NO_HISTORY));
  }

  @Override
  public void plan() {
    underLoad(
        2000,
        6000,
        () -> {
          Outcast.payEverywhere(cluster, 0, 1);
          collect(world.nowNanos() + world.nanosBetween(1000, 3000));
        });
  }

  private void collect(long until) {
    (world.nowNanos() < until ? Cluster.COPIES : List.of("replica-2"))
        .forEach(copy -> cluster.copy(copy).collectAll());
    world.after(20 * World.MILLISECOND, () -> collect(until));
  }

  @Override
  public Store connect(SimNode node) {
    return new ForwardingStore(super.connect(node)) {
      @Override
      public CompletableFuture<Void> scan(
          String copy, long version, KeyRange range, Consumer<Rows> pages) {
        return copy.equals("replica-2") && cluster.copy(copy).historyLostThrough() > 0
            ? CompletableFuture.failedFuture(
                new StoreException(StoreException.Kind.COLLECTED, "gone"))
            : super.scan(copy, version, range, pages);
      }
    };
  }

  @Override
  public void judge(RunState report) {
    require(!report.findings().isEmpty(), Broken.Invariant.RIGHT_FINDING, "no entry", report);
  }
}
