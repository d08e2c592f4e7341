package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The audit waits for something that less load would not speed up, so the load must go on. */
public final class FixedWaitSchedule extends PacedSchedule {
  private static final int RATE = 100;
  private static final long AWAY_NANOS = 15_000 * World.MILLISECOND;

  /** What the audit waits for. */
  public enum Wait {
    SLOW_SCANS,
    DISTANT_HISTORY,
    AUDIT_DELAY,
    COPY_DOWN,
    COPY_BEHIND,
    COPY_HANGS
  }

  private final Wait wait;
  private CompletableFuture<Void> hanging = FREE;

  public FixedWaitSchedule(long seed) {
    super(
        seed,
        RATE,
        Duration.ofSeconds(60),
        Duration.ofSeconds(waitOf(seed) == Wait.AUDIT_DELAY ? 20 : 0),
        0.01);
    wait = waitOf(seed);
  }

  private static Wait waitOf(long seed) {
    return Wait.values()[(int) (seed % Wait.values().length)];
  }

  @Override
  public void plan() {
    world.mark(wait.name());
    underLoad(
        2000,
        20_000,
        () -> {
          switch (wait) {
            case COPY_DOWN -> cluster.copy("replica-2").goDown(AWAY_NANOS);
            case COPY_BEHIND -> cluster.copy("replica-2").stall(AWAY_NANOS);
            case COPY_HANGS -> hanging = after(AWAY_NANOS / World.MILLISECOND);
            default -> {}
          }
        });
  }

  @Override
  public CompletableFuture<Void> changes(SimNode node, String copy, int count) {
    return wait == Wait.DISTANT_HISTORY ? after(700) : copy.equals("replica-2") ? hanging : FREE;
  }

  @Override
  public CompletableFuture<Void> rows(SimNode node, String copy, int count) {
    return wait == Wait.SLOW_SCANS ? after(8000) : FREE;
  }

  @Override
  public void judge(RunState report) {
    requirePass(report);
    requireRate(0.9 * RATE, report);
  }
}
