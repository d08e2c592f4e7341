package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnlistedHeartbeatSimulationTest {
  @Test
  void aMemberThatTakesOneHeartbeatPastItsLogIsNamedAlone() {
    Schedules.requireAllHold(6, Schedules.withModes(Unlisted::new, Mode.NO_OLD_READS));
  }

  private static final class Unlisted extends RunSchedule {
    private final Outcast outcast = new Outcast(cluster, "replica-2");

    Unlisted(long seed) {
      super(seed, false);
      troubled = false;
      truth.distrustStore();
    }

    @Override
    Store connect(SimNode node) {
      return outcast.connect(node, super.connect(node));
    }

    @Override
    void plan() {
      underLoad(500, 4000, outcast::commitAHeartbeatUnlisted);
    }

    @Override
    void judge(RunState report) {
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
