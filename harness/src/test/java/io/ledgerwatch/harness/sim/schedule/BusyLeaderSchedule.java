package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import java.time.Duration;

/** The leader's own loop is busy for seconds at a time, or is stuck for good. */
public final class BusyLeaderSchedule extends PacedSchedule {
  private final boolean stuck;

  public BusyLeaderSchedule(long seed) {
    super(seed, 50, Duration.ofSeconds(25), Duration.ZERO, 0.01);
    stuck = seed % 3 == 0;
  }

  @Override
  public void plan() {
    for (int at = 1000; at < (stuck ? 2000 : 18_000); at += 6000) {
      long millis = stuck ? 1_000_000 : world.random().nextLong(1000, 5000);
      underLoad(at, at + 500, () -> world.node(leader().orElseThrow()).occupy(after(millis)));
    }
  }

  @Override
  public void judge(RunState report) {
    requirePass(report);
    if (stuck) {
      require(leaders.size() == 2, Invariant.SETTLES, "led by " + leaders, report);
    } else {
      requireOneLeader(report);
    }
    world.mark(stuck ? "replaced" : "stayed");
  }
}
