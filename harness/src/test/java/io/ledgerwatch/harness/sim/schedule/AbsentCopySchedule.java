package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.List;
import java.util.stream.Stream;

/**
 * A copy is out of reach when a bug strikes, or just after. If it returns it is examined. If it
 * never does, the run ends all the same, says so, and blames nothing that is innocent.
 */
public final class AbsentCopySchedule extends BugSchedule {
  private static final long FOR_GOOD = Long.MAX_VALUE / 4;

  private final boolean returns = world.chance(0.5);
  private final String absent = world.chance(0.4) ? "primary" : oneOf(Cluster.COPIES);

  public AbsentCopySchedule(long seed) {
    super(seed);
  }

  @Override
  public void plan() {
    List<Bug> bugs =
        Stream.of(Bug.values())
            .filter(bug -> bug.place() != Bug.Place.READ && bug != Bug.SLIPPED_NUMBERS)
            .toList();
    Plant plant =
        draw(
            bugs,
            world.chance(0.5) && !absent.equals("primary")
                ? Cluster.COPIES
                : List.of(absent, "replica-2"),
            1);
    long lasts = returns ? world.nanosBetween(1000, 6000) : FOR_GOOD;
    underLoad(
        300,
        Specs.LOAD.toMillis() - 1000,
        () -> {
          arm(plant);
          world.after(
              world.nanosBetween(0, 400),
              () -> {
                faults.tell(absent + " is down", lasts);
                cluster.copy(absent).goDown(lasts);
              });
        });
  }

  @Override
  public void judge(RunState report) {
    if (returns) {
      super.judge(report);
      boolean examined =
          report.findings().stream()
              .flatMap(one -> one.unexamined().stream())
              .allMatch(cluster::borrows);
      require(examined, Invariant.RIGHT_FINDING, absent + " came back", report);
      world.mark("copy examined on its return");
      return;
    }
    require(
        report.ending().verdict() != Verdict.PASS,
        Invariant.PASS_EARNED,
        absent + " is gone",
        report);
    require(report.findings().size() <= 1, Invariant.RIGHT_FINDING, "several entries", report);
    Plant plant = plants.get(0);
    if (report.findings().isEmpty()) {
      boolean unseen =
          !plant.hasStruck() || mayGoUnseen(plant) || plant.copies().equals(List.of(absent));
      require(unseen, Invariant.RIGHT_FINDING, "no entry for " + plant.bug(), report);
    }
    report.findings().forEach(entry -> judge(entry, plant, report));
  }

  private void judge(Finding entry, Plant plant, RunState report) {
    require(plant.hasStruck(), Invariant.NO_FALSE_ALARM, "nothing struck", report);
    Long named = entry.firstBadCommit();
    boolean right =
        named == null
            || plant.struck().stream().anyMatch(one -> one.version() == named)
            || isFirst(entry, plant);
    require(right, Invariant.RIGHT_FINDING, "an innocent commit is named", report);
    require(
        named == null || plant.struck().stream().anyMatch(one -> one.version() <= entry.badAt()),
        Invariant.RIGHT_FINDING,
        "a version that was right is called wrong",
        report);
    if (entry.unexamined().contains(absent)) {
      world.mark("copy not examined");
      require(!entry.firstProven(), Invariant.RIGHT_FINDING, "proven without " + absent, report);
    }
    // What transfers read from a damaged copy, they write to all.
    boolean spread = plant.copies().equals(List.of(absent)) && named == null;
    if (spread && !entry.copies().contains(absent)) {
      world.mark("cause lost with its copy");
      require(
          entry.unexamined().contains(absent),
          Invariant.RIGHT_FINDING,
          "cleared " + absent,
          report);
    } else {
      List<String> stated =
          Stream.concat(entry.copies().stream(), entry.unexamined().stream()).toList();
      require(
          plant.copies().containsAll(entry.copies()) && stated.containsAll(plant.copies()),
          Invariant.RIGHT_FINDING,
          "wrong copies",
          report);
    }
  }
}
