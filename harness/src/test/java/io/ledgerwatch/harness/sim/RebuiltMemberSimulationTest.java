package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * While a member is rebuilt it skips a commit. It comes back with no history, and has halted. The
 * bank is so small that later transfers write over both accounts.
 */
class RebuiltMemberSimulationTest {
  private static final String MEMBER = "replica-2";

  @Test
  void theSkippedCommitIsNamed() {
    Schedules.requireAllHold(
        3, Schedules.where(Rebuilt::new, one -> one.modes.equals(Set.of(Mode.NO_OLD_READS))));
  }

  @Test
  void soItIsWhereRepliesHaveNoPositions() {
    Schedules.requireAllHold(
        2, Schedules.withModes(Rebuilt::new, Mode.NO_OLD_READS, Mode.OWN_POSITIONS));
  }

  @Test
  void soIsTheFirstOfSeveralIfTheMemberGoesOn() {
    Schedules.requireStillHold(
        Schedules.where(GoesOn::new, one -> one.modes.equals(Set.of(Mode.NO_OLD_READS))), 1, 2);
  }

  @Test
  void soIsTheFirstAfterAnOldBackupIfTheMemberHaltsBeforeItIsReadAgain() {
    Schedules.requireAllHold(
        2,
        Schedules.where(FromAnOldBackup::new, one -> one.modes.equals(Set.of(Mode.NO_OLD_READS))));
  }

  /** The backup is older than the last verified snapshot, and the feed goes on where it was. */
  private static final class FromAnOldBackup extends RunSchedule {
    private final Outcast outcast = new Outcast(cluster, MEMBER);
    private long backup;

    FromAnOldBackup(long seed) {
      super(seed, false, drawn -> Specs.of(new Bank(seed, 400, 400_000, 0, 5), 2, 40, 2, 1, 2));
      troubled = false;
    }

    @Override
    public Store connect(SimNode node) {
      return outcast.connect(node, super.connect(node));
    }

    @Override
    public void plan() {
      underLoad(500, 1000, () -> backup = cluster.copy(MEMBER).version());
      underLoad(
          3500,
          4000,
          () -> {
            cluster.copy(MEMBER).restoreTo(backup);
            cluster.copy(MEMBER).reseed(2000 * World.MILLISECOND);
            world.after(
                1500 * World.MILLISECOND,
                () -> {
                  outcast.leave();
                  outcast.halt();
                });
          });
    }

    @Override
    public void judge(RunState report) {
      long first = cluster.transfersAfter(backup).get(0).version();
      require(
          report.findings().size() == 1
              && report.findings().get(0).copies().equals(List.of(MEMBER))
              && Long.valueOf(first).equals(report.findings().get(0).firstBadCommit()),
          Invariant.RIGHT_FINDING,
          "not one entry at " + first,
          report);
    }
  }

  private static final class GoesOn extends BugSchedule {
    private final Plant skips = new Plant(Bug.SKIPPED_ENTRY, MEMBER, 12);

    GoesOn(long seed) {
      super(seed, drawn -> Specs.of(new Bank(seed, 100, 1_000_000, 0, 5), 2, 40, 2, 1, 2));
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          2000,
          () -> {
            cluster.copy(MEMBER).reseed(3000 * World.MILLISECOND);
            arm(skips);
          });
    }

    @Override
    public void judge(RunState report) {
      Long first = skips.struck().get(0).version();
      require(
          report.findings().stream().anyMatch(entry -> first.equals(entry.firstBadCommit())),
          Invariant.RIGHT_FINDING,
          "the first skipped commit is not named",
          report);
    }
  }

  private static final class Rebuilt extends BugSchedule {
    private final Outcast outcast = new Outcast(cluster, MEMBER);

    Rebuilt(long seed) {
      super(seed, drawn -> Specs.of(new Bank(seed, 10, 1_000_000, 0, 5), 2, 40, 2, 1, 2));
      troubled = false;
      reading = false;
    }

    @Override
    public Store connect(SimNode node) {
      return outcast.connect(node, super.connect(node));
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          2000,
          () -> {
            cluster.copy(MEMBER).reseed(2000 * World.MILLISECOND);
            arm(new Plant(Bug.SKIPPED_ENTRY, MEMBER, 1));
            world.after(
                1500 * World.MILLISECOND,
                () -> {
                  outcast.leave();
                  outcast.halt();
                });
          });
    }
  }
}
