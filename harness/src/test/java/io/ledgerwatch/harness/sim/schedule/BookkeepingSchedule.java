package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Commit;
import java.time.Duration;
import java.util.List;

/** The store acknowledges fences or markers and drops them: one, or all from some time on. */
public final class BookkeepingSchedule extends RunSchedule {
  private final boolean fences = world.chance(0.6);
  private final int strikes = world.chance(0.5) ? 1 : Integer.MAX_VALUE;

  public BookkeepingSchedule(long seed) {
    this(seed, Duration.ZERO);
  }

  public BookkeepingSchedule(long seed, Duration auditDelay) {
    super(seed, false, spec -> Specs.delayed(spec, auditDelay));
    troubled = false;
  }

  @Override
  public void plan() {
    underLoad(
        300,
        Specs.LOAD.toMillis() - 3000,
        () -> {
          cluster.drop(fences ? Commit::isFence : Commit::isProbe, strikes);
          if (fences) {
            // The workers fence what gets no reply, and the leader what a dead worker left open.
            String worker = oneOf(spec.workerNodes());
            world.cut(SimStore.NAME, worker);
            world.after(world.nanosBetween(100, 300), () -> heal(worker));
          } else {
            leader().ifPresent(node -> faults.pause(node, world.nanosBetween(1500, 2500)));
          }
        });
  }

  @Override
  public void judge(RunState report) {
    List<Commit> told = cluster.dropped().stream().filter(one -> one.heardBy() != null).toList();
    if (cluster.dropped().isEmpty()) {
      requirePass(report);
    } else if (!told.isEmpty()) {
      world.mark(fences ? "fence dropped" : "marker dropped");
      require(report.findings().size() == 1, Invariant.PASS_EARNED, "not one entry", report);
      Finding entry = report.findings().get(0);
      require(
          entry.kind().equals(Kind.MISSING_COMMIT.label())
              && entry.lost() == null
              && entry.copies().containsAll(Cluster.COPIES.subList(0, 3))
              && told.stream()
                  .anyMatch(
                      one -> entry.goodThrough() < one.version() && one.version() <= entry.badAt()),
          Invariant.RIGHT_FINDING,
          "wrong entry",
          report);
    }
  }

  private void heal(String worker) {
    world.heal(SimStore.NAME, worker);
    if (world.chance(0.4)) {
      faults.tell("restart " + worker, 0);
      boot(worker);
    }
  }
}
