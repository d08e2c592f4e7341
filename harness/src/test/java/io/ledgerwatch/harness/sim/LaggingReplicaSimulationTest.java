package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import io.ledgerwatch.harness.sim.store.Plant;
import org.junit.jupiter.api.Test;

class LaggingReplicaSimulationTest {
  @Test
  void aReplicaThatIsBehindAndTakesNoWriteIsNoSplitBrainWhateverItsSettings() {
    Schedules.requireAllHold(4, Schedules.withModes(Behind::new, Mode.NO_OLD_READS));
  }

  /** A skip on the other replica starts the search while this one is behind. */
  private static final class Behind extends BugSchedule {
    private final Outcast replica = new Outcast(cluster, "replica-2");

    Behind(long seed) {
      super(seed);
      troubled = false;
    }

    @Override
    public Store connect(SimNode node) {
      return replica.connect(node, super.connect(node));
    }

    @Override
    public void plan() {
      underLoad(
          500,
          2000,
          () -> {
            replica.commitUnlisted("preserve_commit_order = OFF");
            replica.takeWrites(null);
            cluster.copy("replica-2").stall(8000 * World.MILLISECOND);
            arm(new Plant(Bug.SKIPPED_ENTRY, "replica-1", 1));
          });
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().stream().noneMatch(one -> one.kind().equals(Kind.SPLIT_BRAIN.label())),
          Invariant.RIGHT_FINDING,
          "a replica that took no write is called a split brain",
          report);
    }
  }
}
