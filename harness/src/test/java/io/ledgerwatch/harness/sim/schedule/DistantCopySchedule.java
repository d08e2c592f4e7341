package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.SimNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One replica's answers take 800 ms at any rate, so less load would gain nothing. */
public final class DistantCopySchedule extends PacedSchedule {
  private static final int RATE = 100;
  private boolean distant;

  public DistantCopySchedule(long seed) {
    super(seed, RATE, Duration.ofSeconds(25), Duration.ZERO, 0.01);
  }

  @Override
  public void plan() {
    underLoad(500, 2000, () -> distant = true);
  }

  @Override
  public CompletableFuture<Void> changes(SimNode node, String copy, int count) {
    return trip(copy);
  }

  @Override
  public CompletableFuture<Void> rows(SimNode node, String copy, int count) {
    return trip(copy);
  }

  @Override
  public Store connect(SimNode node) {
    return new ForwardingStore(super.connect(node)) {
      @Override
      public CompletableFuture<Long> newest(String copy) {
        return super.newest(copy).thenCombineAsync(trip(copy), (newest, back) -> newest, node);
      }

      @Override
      public CompletableFuture<CopyState> state(String copy) {
        return super.state(copy).thenCombineAsync(trip(copy), (state, back) -> state, node);
      }
    };
  }

  private CompletableFuture<Void> trip(String copy) {
    return distant && copy.equals("replica-1") ? after(800) : FREE;
  }

  @Override
  public void judge(RunState report) {
    requirePass(report);
    requireRate(0.95 * RATE, report);
  }
}
