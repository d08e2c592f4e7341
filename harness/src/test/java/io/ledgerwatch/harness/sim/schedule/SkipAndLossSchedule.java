package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.List;

/** One member skips a commit, and then the store goes back. The loss is what every member lacks. */
public final class SkipAndLossSchedule extends RunSchedule {
  private final Plant skip = new Plant(Bug.SKIPPED_ENTRY, "primary", 1);
  private List<Commit> lost = List.of();

  public SkipAndLossSchedule(long seed) {
    super(seed, false);
    troubled = false;
  }

  @Override
  public void plan() {
    truth.distrustStore();
    underLoad(
        300,
        Specs.LOAD.toMillis() - 2000,
        () -> {
          cluster.arm(skip);
          goBackAfterTheSkip();
        });
  }

  private void goBackAfterTheSkip() {
    if (!skip.hasStruck()) {
      world.after(10 * World.MILLISECOND, this::goBackAfterTheSkip);
      return;
    }
    long last = cluster.version();
    world.after(
        world.nanosBetween(100, 400),
        () -> {
          faults.tell("%s; back from %d to %d".formatted(skip, cluster.version(), last), 0);
          lost = cluster.goBackTo(last, null);
        });
  }

  @Override
  public void judge(RunState report) {
    List<Commit> told =
        lost.stream().filter(one -> one.isTransfer() && one.heardBy() != null).toList();
    if (told.size() < 2) {
      return;
    }
    List<Finding> losses =
        report.findings().stream()
            .filter(one -> one.kind().equals(Kind.LOST_HISTORY.label()))
            .toList();
    require(losses.size() == 1, Invariant.RIGHT_FINDING, "not one loss", report);
    Finding loss = losses.get(0);
    long amount = told.stream().mapToLong(Commit::amount).sum();
    require(
        loss.copies().equals(Cluster.COPIES)
            && loss.lost().equals(new Finding.Lost(told.size(), amount, true))
            && (loss.firstBadCommit() == null || loss.firstBadCommit() == told.get(0).version()),
        Invariant.RIGHT_FINDING,
        told.size() + " are lost, from " + told.get(0).version(),
        report);
    world.mark(report.findings().size() == 2 ? "both named" : "the loss named");
  }
}
