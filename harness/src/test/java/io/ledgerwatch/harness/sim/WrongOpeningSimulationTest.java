package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The first snapshot of replica-1 lacks accounts, while replica-2 gives none. */
class WrongOpeningSimulationTest {
  @Test
  void itCountsThoughTheOtherIsCollectedOrTheLeaderDiesWaitingForIt() {
    assertThat(Schedules.requireAllHold(4, Schedules.withNoMode(WrongOpening::new)))
        .containsKeys("COLLECTED", "UNAVAILABLE");
  }

  private static final class WrongOpening extends RunSchedule {
    private StoreException.Kind refusal;
    private boolean lied;

    WrongOpening(long seed) {
      super(seed, false);
      troubled = false;
      reading = false;
      refusal =
          seed / 1000 % 2 == 0 ? StoreException.Kind.COLLECTED : StoreException.Kind.UNAVAILABLE;
    }

    @Override
    public void plan() {
      world.mark(refusal.name());
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Void> scan(
            String copy, long version, KeyRange range, Consumer<Rows> pages) {
          if (range.contains(0) && copy.equals("replica-2") && refusal != null) {
            StoreException refused = new StoreException(refusal, "no snapshot");
            refusal = refusal == StoreException.Kind.COLLECTED ? null : refusal;
            return CompletableFuture.failedFuture(refused);
          }
          if (range.contains(0) && copy.equals("replica-1") && !lied) {
            lied = true;
            world.after(3000 * World.MILLISECOND, WrongOpening.this::killAWaitingLeader);
            return super.scan(copy, version, range, page -> {});
          }
          return super.scan(copy, version, range, pages);
        }
      };
    }

    private void killAWaitingLeader() {
      if (refusal != null) {
        refusal = null;
        world.node(spec.auditors().get(0)).kill();
      }
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().stream()
              .map(Finding::copies)
              .toList()
              .equals(List.of(List.of("replica-1"))),
          Invariant.PASS_EARNED,
          "not one entry on replica-1",
          report);
    }
  }
}
