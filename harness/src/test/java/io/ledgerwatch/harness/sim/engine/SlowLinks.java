package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import java.util.List;

/** Slow links that last to the end of a run. None may do more harm than the death of its node. */
public enum SlowLinks {
  ONE_AUDITOR,
  THE_LEADER,
  EVERY_AUDITOR,
  ONE_AUDITOR_AND_ONE_DEAD,
  A_WORKER,
  A_DEAF_WORKER,
  A_LOG_NODE;

  /** Three auditors, and two worker nodes on one log group. */
  public static RunSpec nodes(RunSpec drawn) {
    return Specs.of(drawn.bank(), 2, drawn.rate() + 20, 2, 1, 3);
  }

  /** Strikes as the load begins. The seed says which, and how slow. */
  public static void plan(RunSchedule run, long seed) {
    SlowLinks which = values()[(int) (seed % values().length)];
    long nanos = run.world.nanosBetween(200, 1500);
    new SimLauncher(run);
    run.underLoad(1, 200, () -> which.strike(run, nanos));
  }

  private void strike(RunSchedule run, long nanos) {
    run.faults.tell(this + " by " + nanos / World.MILLISECOND + " ms", 0);
    String leader = run.leader().orElseThrow();
    List<String> others = run.spec.auditors().stream().filter(one -> !one.equals(leader)).toList();
    World world = run.world;
    switch (this) {
      case ONE_AUDITOR -> world.slow(run.oneOf(others), nanos);
      case THE_LEADER -> world.slow(leader, nanos);
      case EVERY_AUDITOR -> run.spec.auditors().forEach(node -> world.slow(node, nanos));
      case ONE_AUDITOR_AND_ONE_DEAD -> {
        world.slow(others.get(0), nanos);
        world.node(others.get(1)).kill();
      }
      case A_WORKER -> world.slow("worker-1", nanos);
      case A_DEAF_WORKER -> Specs.nodes(run.spec).forEach(node -> world.cut(node, "worker-1"));
      case A_LOG_NODE -> world.slow("log-1", nanos);
    }
  }
}
