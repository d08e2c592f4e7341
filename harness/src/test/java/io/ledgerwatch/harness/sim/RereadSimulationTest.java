package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.check.PassedWindows;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The auditors restart late in the load. The next leader must not read its first seconds again. */
class RereadSimulationTest {
  private static final String HANDED_ON = "passed windows were handed on";

  @Test
  void theNextLeaderGoesOnWhereTheLastWas() {
    Schedules.requireAllHold(1, Schedules.withNoMode(seed -> new Takeover(seed, false)));
  }

  @Test
  void alsoWhileAnotherCopyIsDown() {
    Schedules.requireAllHold(1, Schedules.withNoMode(seed -> new Takeover(seed, true)));
  }

  /** At a million transfers a second, those seconds take the next leader as long again. */
  @Test
  void alsoIfSnapshotsAreAsFarApartAsInALargeBank() {
    Schedules.requireAllHold(1, Schedules.withNoMode(SlowSnapshots::new));
  }

  @Test
  void aBugOnEitherSideOfSuchATakeoverGetsItsCommit() {
    assertThat(Schedules.requireAllHold(10, BugBesideAnAbsence::new)).containsKey(HANDED_ON);
  }

  /** The bug may be on the absent copy, among the commits that the new leader does not read. */
  private static final class BugBesideAnAbsence extends BugSchedule {
    BugBesideAnAbsence(long seed) {
      super(seed, drawn -> Specs.lasting(drawn, Duration.ofSeconds(22)));
    }

    @Override
    public void plan() {
      troubled = false;
      String absent = oneOf(List.of("replica-1", "follower"));
      boolean early = world.chance(0.4);
      Plant plant =
          draw(
              Stream.of(Bug.values())
                  .filter(bug -> bug.place() == Bug.Place.COPY || !early)
                  .toList(),
              early ? List.of(absent) : List.of("replica-2"),
              1);
      underLoad(500, 600, () -> cluster.copy(absent).goDown(20_000 * World.MILLISECOND));
      underLoad(early ? 1000 : 15_000, early ? 8000 : 21_000, () -> arm(plant));
      underLoad(
          15_000,
          17_000,
          () -> {
            if (everSaved.stream()
                .anyMatch(one -> !one.facts().part(PassedWindows.NONE).windows().isEmpty())) {
              world.mark(HANDED_ON);
            }
            leader().ifPresent(node -> faults.kill(node, 1000 * World.MILLISECOND));
          });
    }
  }

  private static final class SlowSnapshots extends Takeover {
    private static final Duration SCAN = Duration.ofSeconds(12);
    private boolean slow;

    SlowSnapshots(long seed) {
      super(seed, false);
      oldMillis = 15_500;
      underLoad(1, 100, () -> slow = true);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Void> scan(
            String copy, long version, KeyRange range, Consumer<Rows> pages) {
          Duration takes = slow && range.contains(0) && range.contains(1) ? SCAN : Duration.ZERO;
          return super.scan(copy, version, range, pages)
              .thenCompose(read -> Futures.after(node, takes));
        }
      };
    }
  }

  private static class Takeover extends RunSchedule {
    private final boolean copyDown;
    long oldMillis = 5000;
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
    public void plan() {
      if (copyDown) {
        underLoad(1000, 1100, () -> cluster.copy("replica-1").goDown(27_000 * World.MILLISECOND));
      }
      underLoad(oldMillis, oldMillis + 100, () -> old = cluster.version());
      underLoad(
          20_000,
          20_100,
          () -> {
            killed = true;
            spec.auditors().forEach(node -> faults.kill(node, 1000 * World.MILLISECOND));
          });
    }

    @Override
    public Store connect(SimNode node) {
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
    public void judge(RunState report) {
      assertThat(killed).isTrue();
      requirePass(report);
      require(!reread, Broken.Invariant.SETTLES, "old history was read again", report);
    }
  }
}
