package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.CostlyStore;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Mode;
import java.time.Duration;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A longer run with no fault of the harness, in which work takes time. A subclass says how much.
 */
public abstract class PacedSchedule extends RunSchedule implements CostlyStore.Costs {
  static final int ACCOUNTS = 2000;
  public static final CompletableFuture<Void> FREE = CompletableFuture.completedFuture(null);
  private static final long LOOK_NANOS = 200 * World.MILLISECOND;

  /** Every node that was seen to lead once load had started. */
  final Set<String> leaders = new HashSet<>();

  long longestBacklogMillis;
  long longestLagMillis;

  /** The rates that were granted after the first quarter of a minute. */
  final LongSummaryStatistics granted = new LongSummaryStatistics();

  private final StringBuilder course = new StringBuilder();
  private long toldAt;

  PacedSchedule(long seed, long rate, Duration load, Duration auditDelay, double minLoad) {
    super(seed, false, drawn -> plan(drawn, rate, load, auditDelay, minLoad));
    troubled = false;
    reading = false;
    modes.retainAll(Set.of(Mode.OWN_POSITIONS, Mode.DOWNSTREAM, Mode.SHARDS));
    look();
  }

  private static RunSpec plan(
      RunSpec drawn, long rate, Duration load, Duration auditDelay, double minLoad) {
    Bank bank = new Bank(drawn.bank().seed(), ACCOUNTS, ACCOUNTS * 1000L, 0.3, 5);
    RunSpec nodes = Specs.of(bank, 8, rate, 2, 1, 3);
    return new RunSpec(
        bank,
        nodes.workers(),
        rate,
        rate,
        load,
        auditDelay,
        false,
        minLoad,
        nodes.maxPause(),
        nodes.startUp(),
        nodes.workerNodes(),
        nodes.logGroups(),
        nodes.auditors());
  }

  @Override
  public CompletableFuture<Void> changes(SimNode node, String copy, int count) {
    return FREE;
  }

  @Override
  public CompletableFuture<Void> heartbeats() {
    return FREE;
  }

  @Override
  public CompletableFuture<Void> rows(SimNode node, String copy, int count) {
    return FREE;
  }

  @Override
  public CompletableFuture<Void> transactions(int count) {
    return FREE;
  }

  @Override
  public Store connect(SimNode node) {
    return new CostlyStore(super.connect(node), node, this);
  }

  final CompletableFuture<Void> after(long millis) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    world.after(millis * World.MILLISECOND, () -> done.complete(null));
    return done;
  }

  final void requireRate(double perSecond, RunState report) {
    double rate = report.counts().committed() * 1000.0 / spec.duration().toMillis();
    require(rate >= perSecond, Invariant.SETTLES, rate + " a second, not " + perSecond, report);
  }

  final void requireOneLeader(RunState report) {
    require(leaders.size() == 1, Invariant.SETTLES, "led by " + leaders, report);
  }

  @Override
  public String story() {
    return course + super.story();
  }

  private void look() {
    for (RunState state : states()) {
      if (state.loadStartedAt() != null && state.reachesStore() && state.ending() == null) {
        leaders.add(state.leader());
        RunState.Gauges now = state.gauges();
        longestBacklogMillis = Math.max(longestBacklogMillis, now.pace().backlogMillis());
        longestLagMillis = Math.max(longestLagMillis, now.auditLagMillis());
        if (state.loadMillis() > 15_000) {
          granted.accept(now.pace().grantedPerSecond());
        }
        if (state.elapsedMillis() >= toldAt + 1000) {
          toldAt = state.elapsedMillis();
          course.append(
              "%d ms: %d committed, %d granted, backlog %d ms, lag %d ms%n"
                  .formatted(
                      toldAt,
                      state.counts().committed(),
                      now.pace().grantedPerSecond(),
                      now.pace().backlogMillis(),
                      now.auditLagMillis()));
        }
      }
    }
    world.after(LOOK_NANOS, this::look);
  }
}
