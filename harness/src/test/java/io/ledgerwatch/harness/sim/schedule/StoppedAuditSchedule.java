package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.SimNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** For half a minute the store commits, and no copy's history can be read. */
public final class StoppedAuditSchedule extends PacedSchedule {
  private CompletableFuture<Void> stopped = FREE;

  public StoppedAuditSchedule(long seed) {
    super(seed, 50, Duration.ofSeconds(45), Duration.ZERO, 0.01);
  }

  @Override
  public void plan() {
    underLoad(1000, 5000, () -> stopped = after(30_000));
  }

  @Override
  public CompletableFuture<Void> changes(SimNode node, String copy, int count) {
    return stopped;
  }

  /** It has the planned rate before, and again within a few seconds. */
  @Override
  public void judge(RunState report) {
    requirePass(report);
    requireRate(0.4 * spec.rate(), report);
  }
}
