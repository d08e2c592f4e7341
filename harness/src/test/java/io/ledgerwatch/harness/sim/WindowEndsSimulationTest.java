package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WindowEndsSimulationTest {
  @Test
  void driftThatHealedBeforeTheWholeHarnessWasKilledIsStillAudited() {
    Schedules.requireAllHold(4, Schedules.withModes(HealedDrift::new, Mode.NO_HISTORY));
  }

  /** For three seconds' versions, scans of the primary show too much in one account. */
  private static final class HealedDrift extends RunSchedule {
    private long first = Long.MAX_VALUE;
    private long last = Long.MAX_VALUE;

    HealedDrift(long seed) {
      super(seed, false, spec -> Specs.delayed(spec, Duration.ofSeconds(20)));
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(1000, 1100, () -> first = cluster.version());
      underLoad(4000, 4100, () -> last = cluster.version());
      underLoad(6500, 7000, () -> Specs.nodes(spec).forEach(this::restart));
    }

    private void restart(String node) {
      world.node(node).kill();
      world.after(1000 * World.MILLISECOND, () -> boot(node));
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Void> scan(
            String copy, long version, KeyRange range, Consumer<Rows> pages) {
          boolean drifts = copy.equals("primary") && first < version && version <= last;
          return super.scan(
              copy, version, range, page -> pages.accept(drifts ? raised(page) : page));
        }
      };
    }

    private static Rows raised(Rows page) {
      Rows shown = new Rows(page.version(), page.size());
      for (int i = 0; i < page.size(); i++) {
        long key = page.keys().get(i);
        shown.add(
            key,
            key == 1 ? Decimal.bytes(Decimal.read(page.values(), i) + 7) : page.values().get(i));
      }
      return shown;
    }

    @Override
    public void judge(RunState report) {
      require(
          report.ending().verdict() != Verdict.PASS,
          Broken.Invariant.RIGHT_FINDING,
          "passed",
          report);
    }
  }
}
