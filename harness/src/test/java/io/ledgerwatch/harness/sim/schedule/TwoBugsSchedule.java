package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Two bugs of different shapes, or on different copies, armed at once. They are two entries. */
public final class TwoBugsSchedule extends BugSchedule {
  public TwoBugsSchedule(long seed) {
    this(seed, UnaryOperator.identity());
  }

  public TwoBugsSchedule(long seed, UnaryOperator<RunSpec> change) {
    super(seed, change);
    // A copy that lists no changes gets one entry for all that is wrong with it.
    modes.remove(Mode.NO_HISTORY);
  }

  @Override
  public void plan() {
    // After a slip nothing is judged by itself, and a wrong read may be of the other bug's row.
    // Without positions, a swap shows only as balances that differed already.
    List<Bug> bugs =
        Stream.of(Bug.values())
            .filter(bug -> bug != Bug.REORDERED_ENTRY || cluster.isNumbered("follower"))
            .filter(bug -> bug != Bug.SLIPPED_NUMBERS && bug.place() != Bug.Place.READ)
            .toList();
    Plant one = draw(bugs, Cluster.COPIES, 1);
    Plant other =
        Stream.generate(() -> draw(bugs, Cluster.COPIES, 1))
            .filter(plant -> !plant.resembles(one))
            .findFirst()
            .orElseThrow();
    underLoad(300, Specs.LOAD.toMillis() - 1000, () -> List.of(one, other).forEach(this::arm));
  }
}
