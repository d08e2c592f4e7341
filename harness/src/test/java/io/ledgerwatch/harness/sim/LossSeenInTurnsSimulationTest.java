package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** No look at the slots reaches all members: first one answers, and then only the others. */
class LossSeenInTurnsSimulationTest {
  @Test
  void everyMemberThatLacksTheCommitIsBlamed() {
    assertThat(Schedules.requireAllHold(4, Schedules.withNoMode(InTurns::new)))
        .containsKey("named LOST_ACKED_COMMIT");
  }

  private static final class InTurns extends BugSchedule {
    InTurns(long seed) {
      super(seed);
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(300, 2000, () -> arm(new Plant(Bug.LOST_ACKED_COMMIT, null, 1)));
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Void> scan(
            String copy, long version, KeyRange range, Consumer<Rows> pages) {
          boolean oneSlot =
              range.to() - range.from() == 1 && Keys.table(range.from()) == Keys.RECEIPTS;
          return oneSlot && copy.equals("primary") == isCounted()
              ? CompletableFuture.failedFuture(
                  new StoreException(StoreException.Kind.UNAVAILABLE, "not now"))
              : super.scan(copy, version, range, pages);
        }
      };
    }

    private boolean isCounted() {
      return states().stream()
          .flatMap(state -> state.findings().stream())
          .anyMatch(one -> one.lost() != null && one.lost().exact());
    }
  }
}
