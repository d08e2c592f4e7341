package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A slot of an ended stream goes wrong at rest, long after its receipt was looked for. */
class BorrowersSlotsSimulationTest {
  @Test
  void aSlotThatIsAddedChangedOrDeletedLaterIsFoundAtTheClose() {
    assertThat(Schedules.requireAllHold(15, seed -> new AtRest(-Math.abs(seed))))
        .containsKeys("mode ROW_BY_ROW");
  }

  private enum Harm {
    DELETED,
    CHANGED,
    ADDED,
    ADDED_AS_DRAWN,
    DELETED_ON_THE_MEMBERS
  }

  private static final class AtRest extends RunSchedule {
    private final Harm harm;
    private final List<String> victims;

    AtRest(long seed) {
      super(seed, false, spec -> Specs.lasting(spec, Duration.ofSeconds(12)));
      troubled = false;
      harm = List.of(Harm.values()).get(Math.floorMod(seed, Harm.values().length));
      victims =
          harm == Harm.DELETED_ON_THE_MEMBERS ? Cluster.COPIES.subList(0, 3) : List.of("follower");
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          1500,
          () -> spec.workerNodes().forEach(node -> faults.kill(node, 200 * World.MILLISECOND)));
      underLoad(9000, 11_000, this::strike);
    }

    private void strike() {
      long used = cluster.copy("primary").slotsWithReceipts().get(0);
      long stream = Streams.ofSlotKey(used);
      long unused = Streams.slotKey(stream, 600, 1024);
      for (String victim : victims) {
        SimCopy copy = cluster.copy(victim);
        switch (harm) {
          case DELETED, DELETED_ON_THE_MEMBERS -> copy.rot(used, null);
          case CHANGED -> copy.rot(used, "0 1 2 300");
          case ADDED -> copy.rot(unused, "0 1 2 300");
          case ADDED_AS_DRAWN ->
              copy.rot(unused, new Workload(spec.bank()).draw(stream, 600).text());
        }
      }
    }

    @Override
    public void judge(RunState report) {
      List<String> entries =
          report.findings().stream().map(one -> one.kind() + " " + one.copies()).toList();
      require(
          entries.equals(List.of("damaged-row " + victims)),
          Invariant.RIGHT_FINDING,
          harm.name(),
          report);
    }
  }
}
