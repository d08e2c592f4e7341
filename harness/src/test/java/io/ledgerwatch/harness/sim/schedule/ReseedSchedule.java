package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.util.List;
import java.util.stream.Stream;

/** A copy comes back with no history, and a bug strikes in the history that it then serves. */
public final class ReseedSchedule extends BugSchedule {
  private final String name = oneOf(Cluster.COPIES);

  public ReseedSchedule(long seed) {
    super(seed);
  }

  @Override
  public void plan() {
    if (world.chance(0.3)) {
      world.mark("start not told");
      cluster.telling = state -> state.startingAt(0).begunAt(CopyState.NOT_RECORDED);
    }
    List<Bug> bugs =
        Stream.of(Bug.values())
            .filter(bug -> bug.place() != Bug.Place.READ && bug.fits(cluster, name))
            .toList();
    Plant plant = draw(bugs, List.of(name), 1);
    SimCopy copy = cluster.copy(name);
    long away = world.nanosBetween(1, 2500);
    long later = world.nanosBetween(0, world.chance(0.5) ? 100 : 1500);
    underLoad(
        1,
        Specs.LOAD.toMillis() - 3000,
        () -> {
          faults.tell("reseed " + name, away);
          copy.reseed(away);
          world.after(away + later, () -> armUnderLoad(plant));
        });
  }

  private void armUnderLoad(Plant plant) {
    if (states().stream().allMatch(state -> state.phase() == RunState.Phase.LOAD)) {
      if (plant.bug() == Bug.APPLIED_TWICE) {
        truth.distrustStore(); // A settlement may read the second version from the slot.
      }
      arm(plant);
    }
  }

  @Override
  public void judge(RunState report) {
    if (plants.stream().anyMatch(plant -> plant.hasStruck() && looksLikeTheGap(plant))) {
      requireHonestFail(plants.get(0), report);
    } else {
      super.judge(report);
    }
    if (report.notChecked().stream().anyMatch(line -> line.contains("by snapshot only"))) {
      world.mark(report.findings().isEmpty() ? "gap" : "gap and finding");
    }
  }

  /**
   * What only a snapshot shows, and a skip at a place that only the copy could number, may as well
   * have happened in the gap.
   */
  private boolean looksLikeTheGap(Plant plant) {
    boolean listed = !modes.contains(Mode.NO_HISTORY);
    return switch (plant.bug()) {
      case BIT_ROT -> true;
      case EXTRA_ROW -> !listed;
      case SKIPPED_ENTRY ->
          !(listed && cluster.isNumbered(name) && cluster.isNumbered("replica-1"));
      default -> false;
    };
  }

  private void requireHonestFail(Plant plant, RunState report) {
    require(
        report.ending().verdict() == Verdict.FAIL || mayGoUnseen(plant),
        Invariant.PASS_EARNED,
        "no fail",
        report);
    for (Finding entry : report.findings()) {
      require(
          entry.copies().contains(name) || entry.unexamined().contains(name),
          Invariant.RIGHT_FINDING,
          "cleared " + name,
          report);
      require(
          !entry.firstProven() || (!plant.struck().isEmpty() && isFirst(entry, plant)),
          Invariant.RIGHT_FINDING,
          "an innocent commit is proven first",
          report);
    }
  }
}
