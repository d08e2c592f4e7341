package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnlistedHeartbeatSimulationTest {
  @Test
  void aMemberThatTakesOneHeartbeatPastItsLogIsNamedAlone() {
    Schedules.requireAllHold(6, Schedules.withModes(Unlisted::new, Mode.NO_OLD_READS));
  }

  @Test
  void theOthersAreNotBlamedIfItLeavesUnseen() {
    Schedules.requireStillHold(Schedules.withModes(Leaves::new, Mode.NO_OLD_READS), 1);
  }

  private static final class Leaves extends Unlisted {
    Leaves(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      super.plan();
      leaveAfterTheHeartbeat();
    }

    private void leaveAfterTheHeartbeat() {
      if (outcast.ownCommits().isEmpty()) {
        world.after(10 * World.MILLISECOND, this::leaveAfterTheHeartbeat);
      } else {
        cluster.copy("replica-2").goDown(Long.MAX_VALUE / 4);
      }
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().stream().noneMatch(one -> one.copies().contains("primary")),
          Invariant.RIGHT_FINDING,
          "a sound copy is blamed",
          report);
    }
  }

  private static class Unlisted extends RunSchedule {
    final Outcast outcast = new Outcast(cluster, "replica-2");

    Unlisted(long seed) {
      super(seed, false);
      troubled = false;
      truth.distrustStore();
    }

    @Override
    public Store connect(SimNode node) {
      return outcast.connect(node, super.connect(node));
    }

    @Override
    public void plan() {
      underLoad(500, 4000, outcast::commitAHeartbeatUnlisted);
    }

    @Override
    public void judge(RunState report) {
      List<String> entries =
          report.findings().stream().map(one -> one.kind() + " " + one.copies()).toList();
      require(
          entries.equals(List.of("split-brain [replica-2]")),
          Invariant.RIGHT_FINDING,
          "not that member",
          report);
    }
  }
}
