package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Money is moved by hand on every copy. The auditors restart as soon as they have filed something,
 * and with them go the earlier rows, without which no search finds those accounts again.
 */
class LostRowSearchSimulationTest {
  private static final long ACCOUNTS = 3000;

  @Test
  void theNextLeaderFindsOutThatTheRowsAreStored() {
    assertThat(
            Schedules.requireAllHold(
                4, Schedules.where(MovedByHand::new, one -> !one.modes.contains(Mode.NO_HISTORY))))
        .containsEntry("damaged-row", 4);
  }

  @Test
  void theCloseEndsThoughEachNewSnapshotOfAMisreadingCopyFails() {
    Schedules.requireAllHold(2, Schedules.withNoMode(AlsoMisreads::new));
  }

  private static class MovedByHand extends RunSchedule {
    private static final Duration TO_END = Duration.ofSeconds(60);

    MovedByHand(long seed) {
      super(
          seed, false, drawn -> Specs.of(new Bank(seed, ACCOUNTS, 60_000, 0.9, 5), 2, 40, 2, 1, 2));
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(2000, 4000, this::strike);
      restartOnceFiled();
    }

    void strike() {
      for (String copy : Cluster.COPIES) {
        Outcast.move(cluster.copy(copy), ACCOUNTS - 2, 1);
        Outcast.move(cluster.copy(copy), ACCOUNTS - 1, -1);
      }
    }

    void restart() {
      spec.auditors().forEach(node -> faults.kill(node, 500 * World.MILLISECOND));
    }

    private void restartOnceFiled() {
      boolean filed = everSaved.stream().anyMatch(saved -> !saved.facts().filings().isEmpty());
      world.after(10 * World.MILLISECOND, filed ? this::restart : this::restartOnceFiled);
    }

    boolean areRight(List<String> kinds) {
      return !kinds.isEmpty() && !kinds.contains("wrong-read");
    }

    @Override
    public void judge(RunState report) {
      List<String> kinds = report.findings().stream().map(Finding::kind).toList();
      require(areRight(kinds), Broken.Invariant.RIGHT_FINDING, kinds.toString(), report);
      assertThat(Duration.ofNanos(world.nowNanos())).isLessThan(TO_END);
      kinds.stream().distinct().forEach(world::mark);
    }
  }

  private static final class AlsoMisreads extends MovedByHand {
    AlsoMisreads(long seed) {
      super(seed);
      reading = true;
    }

    @Override
    void strike() {
      cluster.copy("replica-2").misread(SimCopy.ReadFault.NO_ROWS, 700 * World.MILLISECOND);
    }

    @Override
    void restart() {
      super.strike();
      super.restart();
    }

    @Override
    boolean areRight(List<String> kinds) {
      return kinds.contains("wrong-read");
    }
  }
}
