package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The auditors restart late in the load. The next leader must not read its first seconds again. */
class RereadSimulationTest {
  @Test
  void theNextLeaderGoesOnWhereTheLastWas() {
    Schedules.requireAllHold(1, Schedules.withNoMode(seed -> new Takeover(seed, false)));
  }

  @Test
  @KnownIssue(
      value = "progress is one point for all copies, so one that is down holds it back",
      failsWith = "old history was read again.*committed=[1-9].*PASS")
  void alsoWhileAnotherCopyIsDown() {
    Schedules.requireAllHold(1, Schedules.withNoMode(seed -> new Takeover(seed, true)));
  }

  private static final class Takeover extends RunSchedule {
    private final boolean copyDown;
    private long old;
    private boolean killed;
    private boolean reread;

    Takeover(long seed, boolean copyDown) {
      super(
          seed,
          false,
          drawn ->
              Specs.lasting(
                  Specs.of(new Bank(seed, 100, 100_000, 0, 5), 2, 20, 2, 1, 3),
                  Duration.ofSeconds(30)));
      this.copyDown = copyDown;
      troubled = false;
      reading = false;
    }

    @Override
    void plan() {
      if (copyDown) {
        underLoad(1000, 1100, () -> cluster.copy("replica-1").goDown(27_000 * World.MILLISECOND));
      }
      underLoad(5000, 5100, () -> old = cluster.version());
      underLoad(
          20_000,
          20_100,
          () -> {
            killed = true;
            spec.auditors().forEach(node -> faults.kill(node, 1000 * World.MILLISECOND));
          });
    }

    @Override
    Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Optional<RowHistory> history() {
          return super.history()
              .map(
                  inner ->
                      (copy, range, after, through, pages) -> {
                        reread |=
                            killed && copy.equals("replica-2") && range.contains(0) && after < old;
                        return inner.changes(copy, range, after, through, pages);
                      });
        }
      };
    }

    @Override
    void judge(RunState report) {
      assertThat(killed).isTrue();
      requirePass(report);
      require(!reread, Broken.Invariant.SETTLES, "old history was read again", report);
    }
  }
}
