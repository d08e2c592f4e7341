package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/**
 * Reading is quick at first, and slows unevenly for two minutes, as beside another user's long
 * transaction.
 */
public final class SlowingSchedule extends PacedSchedule {
  private static final int RATE = 200;
  private static final long SECOND = 1000 * World.MILLISECOND;
  private static final long SLOW_SECONDS = 120;

  /** What slows, the least share of the plan's load that the run must keep, and its longest lag. */
  public enum Slowing {
    SCANS_GROW(0.97, 35),
    SCANS_OF_ONE_COPY(0.97, 30),
    SCANS_BEYOND_THE_PROMISE(0.8, 60),
    HEARTBEATS(0.75, 30),
    /** Only these two are cured by less load: at half the rate, scans keep the promise. */
    SCANS_STARVE(0.5, 60),
    SCANS_OF_ONE_COPY_STARVE(0.5, 75);

    private final double kept;
    private final int lagSeconds;

    Slowing(double kept, int lagSeconds) {
      this.kept = kept;
      this.lagSeconds = lagSeconds;
    }
  }

  private final Slowing slowing;
  private long slowFrom = Long.MAX_VALUE;
  private long lastScanMillis;
  private ToLongFunction<String> scanMillis = copy -> about(15_000);

  /** Scans beyond the promise, whose times go by the copy and the share of the slow time passed. */
  public static SlowingSchedule withScansOf(ToLongBiFunction<String, Double> millis) {
    SlowingSchedule run =
        new SlowingSchedule(List.of(Slowing.values()).indexOf(Slowing.SCANS_BEYOND_THE_PROMISE));
    run.scanMillis = copy -> millis.applyAsLong(copy, run.share());
    return run;
  }

  public SlowingSchedule(long seed) {
    super(seed, RATE, Duration.ofSeconds(160), Duration.ZERO, 0.01);
    slowing = Slowing.values()[(int) (seed % Slowing.values().length)];
  }

  @Override
  public void plan() {
    world.mark(slowing.name());
    underLoad(10_000, 20_000, () -> slowFrom = world.nowNanos());
  }

  @Override
  public CompletableFuture<Void> heartbeats() {
    return slowing == Slowing.HEARTBEATS && share() > 0 ? after(about(3000)) : FREE;
  }

  @Override
  public CompletableFuture<Void> rows(SimNode node, String copy, int count) {
    if (share() == 0 || count < ACCOUNTS / 10) {
      return FREE;
    }
    return switch (slowing) {
      case SCANS_GROW -> after(about(9000 * share()));
      case SCANS_OF_ONE_COPY -> copy.equals("replica-1") ? after(about(7000)) : FREE;
      case SCANS_BEYOND_THE_PROMISE -> after(scanMillis.applyAsLong(copy));
      case HEARTBEATS -> FREE;
      case SCANS_OF_ONE_COPY_STARVE ->
          copy.equals("replica-1") ? starve(new CompletableFuture<>(), world.nowNanos(), 1) : FREE;
      case SCANS_STARVE -> starve(new CompletableFuture<>(), world.nowNanos(), 1);
    };
  }

  @Override
  public void judge(RunState report) {
    requirePass(report);
    require(report.pauses().isEmpty(), Invariant.SETTLES, "paused", report);
    requireRate(RATE * slowing.kept, report);
    require(
        longestLagMillis < slowing.lagSeconds * 1000L,
        Invariant.SETTLES,
        "lag " + longestLagMillis,
        report);
    require(
        slowing == Slowing.HEARTBEATS || report.gauges().pace().snapshotsSpacedMillis() > 4000,
        Invariant.SETTLES,
        "the report does not say that snapshots were spaced",
        report);
    require(lastScanMillis < 16_000, Invariant.SETTLES, "scans of " + lastScanMillis, report);
  }

  /** A scan takes 20 s at the whole rate, and less in proportion. */
  private CompletableFuture<Void> starve(CompletableFuture<Void> done, long since, double left) {
    long version = cluster.version();
    world.after(
        SECOND,
        () -> {
          double rest = left - RATE / 20.0 / Math.max(1, cluster.version() - version);
          if (rest > 0) {
            starve(done, since, rest);
          } else {
            // Once reading is quick again, a repeat answers first, and nobody waits for this scan.
            if (share() > 0) {
              lastScanMillis = (world.nowNanos() - since) / World.MILLISECOND;
            }
            done.complete(null);
          }
        });
    return done;
  }

  /** How much of the slow time has passed; 0 before it and after it. */
  private double share() {
    double share = (world.nowNanos() - slowFrom) / (double) (SLOW_SECONDS * SECOND);
    return share > 0 && share < 1 ? share : 0;
  }

  private long about(double millis) {
    return (long) (millis * (0.75 + world.random().nextDouble() / 2));
  }
}
