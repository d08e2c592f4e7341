package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.testing.KnownIssue;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A swap puts the balances of a second before on every copy, and no history lists that. */
class TableSwapSimulationTest {
  @Test
  @KnownIssue(
      value = "the rows that went back are told apart by when and where they were met",
      failsWith = "one swap is [2-9] entries")
  void aSwapIsOneEntry() {
    Schedules.requireAllHold(
        4, Schedules.withModes(Swap::new, Mode.OWN_POSITIONS, Mode.NO_OLD_READS));
  }

  private static final class Swap extends RunSchedule {
    Swap(long seed) {
      super(seed, false);
      troubled = false;
      truth.distrustStore();
    }

    @Override
    void plan() {
      underLoad(1000, 2000, this::fillTheNewTable);
    }

    private void fillTheNewTable() {
      List<String> balances =
          LongStream.range(0, spec.bank().accounts())
              .mapToObj(cluster.copy("primary")::value)
              .toList();
      world.after(
          1000 * World.MILLISECOND,
          () -> {
            for (int account = 0; account < balances.size(); account++) {
              for (String copy : Cluster.COPIES) {
                cluster.copy(copy).rot(account, balances.get(account));
              }
            }
          });
    }

    @Override
    void judge(RunState report) {
      int entries = report.findings().size();
      require(entries == 1, Invariant.RIGHT_FINDING, "one swap is " + entries + " entries", report);
    }
  }
}
