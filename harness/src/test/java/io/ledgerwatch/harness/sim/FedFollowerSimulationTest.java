package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The follower is one that Ledgerwatch feeds from the store's change stream. */
class FedFollowerSimulationTest {
  @Test
  void theMembersAreBlamedForAnUnverifiedLossThatOnlyTheFollowerKeeps() {
    Schedules.requireAllHold(6, Schedules.withNoMode(MembersRestored::new));
  }

  private static final class MembersRestored extends LossSchedule {
    MembersRestored(long seed) {
      super(seed, spec -> Specs.delayed(spec, Duration.ofSeconds(5)));
      troubled = false;
    }

    @Override
    public void plan() {
      restoreAllButTheFollower();
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Optional<ChangeStream> changeStream() {
          return Optional.of((after, listener) -> new CompletableFuture<>());
        }

        /** As on the reference store, its tail token is renewed with the members'. */
        @Override
        public CompletableFuture<CopyState> state(String copy) {
          return super.state(copy)
              .thenCombine(
                  super.state("primary"),
                  (own, primary) ->
                      new CopyState(own.life(), primary.tail(), own.history(), own.historyStart()));
        }
      };
    }
  }
}
