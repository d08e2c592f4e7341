package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A sound store, to which happens what may happen to one. It must pass. */
public class SoundSchedule extends RunSchedule {
  public SoundSchedule(long seed) {
    this(seed, UnaryOperator.identity());
  }

  public SoundSchedule(long seed, UnaryOperator<RunSpec> change) {
    super(seed, false, change);
  }

  @Override
  public void plan() {
    sometimes("failover", this::failOver);
    sometimes(
        "every worker paused",
        lasts -> spec.workerNodes().forEach(node -> faults.pause(node, lasts)));
    sometimes("copy behind", lasts -> anyCopy().stall(lasts));
    sometimes("copy down", lasts -> anyCopy().goDown(lasts));
    sometimes("copy re-seeded", lasts -> anyCopy().reseed(lasts));
    sometimes(
        "gap on every copy",
        lasts -> Cluster.COPIES.forEach(copy -> cluster.copy(copy).reseed(lasts)));
  }

  @Override
  public void judge(RunState report) {
    requirePass(report);
    if (report.ending().verdict() == Verdict.PASS) {
      truth.checkFinal(report.counts());
    }
    if (report.notChecked().stream().anyMatch(line -> line.contains("by snapshot only"))) {
      world.mark("checked by snapshot only");
    }
  }

  /** The primary shows some commits of which nobody is told, and a failover takes them back. */
  public void failOver(long lasts) {
    long last = cluster.version();
    cluster.fork(false);
    world.after(
        lasts / 8,
        () -> {
          if (cluster.goBackTo(last, null).stream().anyMatch(Commit::isTransfer)) {
            world.mark("transfers taken back");
          }
        });
  }

  private void sometimes(String what, Consumer<Long> event) {
    if (world.chance(0.2)) {
      long lasts = world.nanosBetween(2500, 5000);
      underLoad(
          1,
          Specs.LOAD.toMillis(),
          () -> {
            world.mark(what);
            faults.tell(what, lasts);
            event.accept(lasts);
          });
    }
  }

  private SimCopy anyCopy() {
    return cluster.copy(oneOf(Cluster.COPIES));
  }
}
