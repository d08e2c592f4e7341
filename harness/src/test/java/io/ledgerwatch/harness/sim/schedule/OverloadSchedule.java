package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Pace;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Cores;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The plan asks for ten times what the audit can carry, or for all that the store can. */
public final class OverloadSchedule extends PacedSchedule {
  /** The transfers a second that the bottleneck can just carry. */
  private static final int CAPACITY = 600;

  private static final long SECOND = 1000 * World.MILLISECOND;
  private static final long TRANSFER_NANOS = SECOND / CAPACITY;
  private static final long CALL_NANOS = 90_000;
  private static final long ROW_NANOS = 25_000;
  private static final int CHANGES_PER_TRANSFER = 3;
  private static final int CORES = 2;

  /** What is too slow. */
  private enum Bottleneck {
    EVERY_FEED,
    ONE_FEED,
    /** One stream serves every copy, and no heartbeat is found before it has been decoded. */
    DECODER,
    /** Calls, snapshots, the store's commits and all history share one small machine. */
    CORES
  }

  /** What is asked of the run. */
  private enum Aim {
    PASS,
    NAME_A_BUG,
    MISS_THE_LEAST_LOAD
  }

  private final Bottleneck bottleneck;
  private final Aim aim;
  private final Cores machine = new Cores(world, CORES);
  private final Map<String, Cores> feeds = new HashMap<>();
  private CompletableFuture<Void> decoded = FREE;
  private long decodedVersion;
  private long armedAt;
  private long namedAt;

  public OverloadSchedule(long seed) {
    super(
        seed,
        seed % 5 < 2 || aim(seed) == Aim.MISS_THE_LEAST_LOAD ? 10 * CAPACITY : 0,
        Duration.ofSeconds(30),
        Duration.ZERO,
        aim(seed) == Aim.MISS_THE_LEAST_LOAD ? 0.8 : 0.01);
    bottleneck = Bottleneck.values()[(int) (seed % Bottleneck.values().length)];
    aim = aim(seed);
  }

  private static Aim aim(long seed) {
    return Aim.values()[(int) (seed / Bottleneck.values().length % Aim.values().length)];
  }

  @Override
  public void plan() {
    world.mark(bottleneck + " " + aim);
    if (aim == Aim.NAME_A_BUG) {
      Plant plant = new Plant(oneOf(List.of(Bug.TORN_REPLICATION, Bug.BIT_ROT)), "replica-1", 1);
      underLoad(
          1000,
          20_000,
          () -> {
            cluster.arm(plant);
            armedAt = world.nowNanos();
            awaitFinding();
          });
    }
  }

  @Override
  public Store connect(SimNode node) {
    if (bottleneck == Bottleneck.CORES) {
      node.runOn(machine, CALL_NANOS);
    }
    return super.connect(node);
  }

  @Override
  public CompletableFuture<Void> changes(SimNode node, String copy, int count) {
    requireNotTheLeader(node);
    long nanos = count * TRANSFER_NANOS / CHANGES_PER_TRANSFER;
    if (bottleneck == Bottleneck.CORES) {
      // A third of one core goes to calls, snapshots and commits.
      return machine.spend(nanos * (3 * CORES - 1) / 3 / Cluster.COPIES.size());
    }
    return bottleneck == Bottleneck.DECODER
            || (bottleneck == Bottleneck.ONE_FEED && !copy.equals("replica-1"))
        ? FREE
        : feeds.computeIfAbsent(copy, first -> new Cores(world, 1)).spend(nanos);
  }

  @Override
  public CompletableFuture<Void> rows(SimNode node, String copy, int count) {
    requireNotTheLeader(node);
    return machine.spend(count * ROW_NANOS);
  }

  @Override
  public CompletableFuture<Void> heartbeats() {
    return decoded;
  }

  @Override
  public CompletableFuture<Void> transactions(int count) {
    if (bottleneck == Bottleneck.DECODER) {
      long nanos = (cluster.version() - decodedVersion) * TRANSFER_NANOS;
      decodedVersion = cluster.version();
      Cores decoder = feeds.computeIfAbsent("", first -> new Cores(world, 1));
      decoded = decoded.thenCompose(earlier -> decoder.spend(nanos));
    }
    return machine.spend(count * TRANSFER_NANOS / 10);
  }

  @Override
  public void judge(RunState report) {
    requireOneLeader(report);
    if (aim == Aim.NAME_A_BUG) {
      long millis = (namedAt - armedAt) / World.MILLISECOND;
      require(namedAt > 0 && millis < 10_000, Invariant.SETTLES, "named after " + millis, report);
      return;
    }
    if (aim == Aim.PASS) {
      requirePass(report);
    } else {
      List<Reason> reasons = report.ending().reasons();
      require(
          reasons.size() == 1
              && reasons.get(0).code() == ReasonCode.TOO_LITTLE_LOAD
              && reasons.get(0).text().contains("The audit set the pace"),
          Invariant.SETTLES,
          "another reason",
          report);
    }
    requireRate(0.8 * CAPACITY, report);
    require(report.pauses().isEmpty(), Invariant.SETTLES, "paused", report);
    require(longestBacklogMillis < 5000, Invariant.SETTLES, "a long backlog", report);
    require(longestLagMillis < 10_000, Invariant.SETTLES, "a long lag", report);
    require(
        granted.getMin() > CAPACITY / 3 && granted.getMax() < 2 * CAPACITY,
        Invariant.SETTLES,
        "it swung: " + granted,
        report);
    Pace pace = report.gauges().pace();
    require(pace.setBy() == Pace.Setter.AUDIT, Invariant.SETTLES, pace.toString(), report);
  }

  private void requireNotTheLeader(SimNode node) {
    if (namedAt == 0 && leaders.contains(node.self())) {
      world.fail(new Broken(Invariant.SETTLES, "the leader read rows"));
    }
  }

  private void awaitFinding() {
    if (states().stream().anyMatch(state -> !state.findings().isEmpty())) {
      namedAt = world.nowNanos();
    } else {
      world.after(SECOND / 10, this::awaitFinding);
    }
  }
}
