package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A search is cut short, and another leader has to finish it. */
class LostSearchSimulationTest {
  @Test
  void aWrongListingIsTakenBackThoughNobodyHasItAnyMore() {
    assertThat(Schedules.requireAllHold(6, WrongListing::new))
        .containsKey("named ROW_DROPPED_FROM_HISTORY");
  }

  /** The copy goes down before it is asked again, and the auditors die once they have blamed it. */
  private static final class WrongListing extends BugSchedule {
    private final Plant plant = new Plant(Bug.ROW_DROPPED_FROM_HISTORY, "replica-2", 1);

    WrongListing(long seed) {
      super(seed);
      troubled = false;
      reading = false;
      modes.remove(Mode.NO_HISTORY);
      modes.remove(Mode.NO_OLD_READS);
    }

    @Override
    public void plan() {
      underLoad(300, 3000, () -> arm(plant));
      when(plant::hasStruck, () -> cluster.copy(plant.copy).goDown(4000 * World.MILLISECOND));
      when(
          () -> spec.logGroups().get(0).stream().anyMatch(this::hasAFinding),
          () -> spec.auditors().forEach(node -> faults.kill(node, 500 * World.MILLISECOND)));
    }

    private boolean hasAFinding(String node) {
      return shelf(node).filter(saved -> !saved.facts().filings().isEmpty()).isPresent();
    }

    private void when(BooleanSupplier holds, Runnable action) {
      world.after(World.MILLISECOND, holds.getAsBoolean() ? action : () -> when(holds, action));
    }
  }
}
