package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import org.junit.jupiter.api.Test;

/**
 * A replica restarts with its place in the log, but with no accounts and no markers. It goes on
 * applying, and leaves out each write to a row that it lacks.
 */
class EmptiedReplicaSimulationTest {
  private static final String VICTIM = "replica-1";

  @Test
  void itsRowsAreDamagedThoughItShowsNoHeartbeatAgain() {
    Schedules.requireAllHold(
        2, Schedules.withModes(Emptied::new, Mode.NO_OLD_READS, Mode.OWN_POSITIONS));
  }

  private static final class Emptied extends RunSchedule {
    private long version;

    Emptied(long seed) {
      super(seed, false);
      troubled = false;
      reading = true;
    }

    @Override
    public void plan() {
      underLoad(
          2000,
          4000,
          () -> {
            SimCopy copy = cluster.copy(VICTIM);
            copy.goDown(500 * World.MILLISECOND);
            version = cluster.copy("primary").positionOf(copy.version());
            copy.loseTables(Keys.ACCOUNTS, Keys.MARKERS);
          });
    }

    @Override
    public void judge(RunState report) {
      assertThat(report.findings()).extracting(Finding::kind).containsExactly("malformed-row");
      Finding found = report.findings().get(0);
      assertThat(found.copies()).containsExactly(VICTIM);
      assertThat(version).isBetween(found.goodThrough(), found.badAt());
    }
  }
}
