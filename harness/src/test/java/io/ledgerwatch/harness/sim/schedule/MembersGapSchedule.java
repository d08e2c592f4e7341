package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.util.List;

/** Money is moved on every copy, in a commit that the members' history loses. */
public final class MembersGapSchedule extends RunSchedule {
  private static final List<String> MEMBERS = Cluster.COPIES.subList(0, 3);

  private final long account = world.random().nextLong(spec.bank().accounts() - 1);
  private boolean struck;

  public MembersGapSchedule(long seed) {
    super(seed, false);
  }

  @Override
  public void plan() {
    underLoad(
        500,
        Specs.LOAD.toMillis() - 2000,
        () -> {
          long lasts = world.nanosBetween(2500, 4000);
          MEMBERS.forEach(copy -> cluster.copy(copy).reseed(lasts));
          world.after(lasts / 2, () -> Outcast.payEverywhere(cluster, account, 11));
          struck = true;
        });
  }

  @Override
  public void judge(RunState report) {
    if (!struck) {
      requirePass(report);
      return;
    }
    require(report.findings().size() == 1, Invariant.RIGHT_FINDING, "not one entry", report);
    Finding entry = report.findings().get(0);
    // Unless it is downstream the follower is a member too, and no rows of the others are owed.
    boolean rowsOwed = modes.contains(Mode.DOWNSTREAM) && !troubled;
    for (String member : MEMBERS) {
      boolean told =
          entry.copies().contains(member) || (!rowsOwed && entry.unexamined().contains(member));
      require(told, Invariant.RIGHT_FINDING, member + " is cleared", report);
    }
    if (entry.firstBadCommit() != null && entry.copies().equals(Cluster.COPIES)) {
      world.mark("listed by the follower, blamed on all");
    }
  }
}
