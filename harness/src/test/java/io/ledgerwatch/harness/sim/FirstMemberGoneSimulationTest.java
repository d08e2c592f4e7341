package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Members have positions of their own, and the one whose positions findings use goes for good. */
class FirstMemberGoneSimulationTest {
  private static final long FOR_GOOD = Long.MAX_VALUE / 4;

  @Test
  void withNoRowHistoryACommitThatItNeverPlacedIsNotPutAtTheEndOfItsWindow() {
    assertThat(goneInTheSearch(false)).containsKey("bounded");
  }

  @Test
  void thatCommitIsNamedFromTheOtherMembers() {
    assertThat(goneInTheSearch(true)).doesNotContainKey("bounded");
  }

  private static Map<String, Integer> goneInTheSearch(boolean othersAnswer) {
    return Schedules.requireAllHold(
        4,
        Schedules.withModes(
            seed -> new GoneInTheSearch(seed, othersAnswer), Mode.OWN_POSITIONS, Mode.NO_HISTORY));
  }

  @Test
  void laterDamageIsNotPutWhereItLeft() {
    assertThat(
            Schedules.requireAllHold(
                8, Schedules.withModes(GoneBeforeTheDamage::new, Mode.OWN_POSITIONS)))
        .containsKey("unbounded");
  }

  @Test
  void aCommitThatItToreIsNamedThoughItIsGoneIfItsHistoryListsEveryWrite() {
    assertThat(
            Schedules.requireAllHold(
                3, Schedules.withNoMode(seed -> new GoneAfterATear(seed, true))))
        .containsKey("named")
        .doesNotContainKey("bounded");
  }

  @Test
  void withoutThatPromiseOnlyItsNextWriteShowsThatTheRowDidNotHaveItsNewBalanceAlready() {
    assertThat(
            Schedules.requireAllHold(
                3, Schedules.withNoMode(seed -> new GoneAfterATear(seed, false))))
        .containsKeys("named", "bounded");
  }

  /** It goes when it is asked what it held in the row that it did not write. */
  private static final class GoneAfterATear extends BugSchedule {
    private final Plant plant = new Plant(Bug.TORN_REPLICATION, "primary", 1);
    private final boolean promised;
    private boolean writtenAgain;

    GoneAfterATear(long seed, boolean promised) {
      super(seed);
      this.promised = promised;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(300, 2000, () -> arm(plant));
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Set<Promise> promises() {
          Set<Promise> all = new HashSet<>(super.promises());
          if (promised) {
            all.add(Promise.HISTORY_LISTS_EVERY_WRITE);
          }
          return all;
        }

        @Override
        public CompletableFuture<Void> scan(
            String copy, long version, KeyRange range, Consumer<Rows> pages) {
          if (copy.equals("primary")
              && range.equals(KeyRange.single(range.from()))
              && spec.bank().keys().contains(range.from())
              && plant.hasStruck()) {
            SimCopy torn = cluster.copy(copy);
            writtenAgain = torn.changes(range, version, torn.newest()).size() > 0;
            torn.goDown(FOR_GOOD);
            world.mark("gone");
          }
          return super.scan(copy, version, range, pages);
        }
      };
    }

    @Override
    public void judge(RunState report) {
      require(report.findings().size() == 1, Invariant.RIGHT_FINDING, "not one entry", report);
      Finding entry = report.findings().get(0);
      long bad = plant.struck().get(0).version();
      boolean named = entry.firstBadCommit() != null;
      require(
          world.markers().containsKey("gone")
              && entry.copies().equals(List.of("primary"))
              && (named
                  ? entry.firstBadCommit() == bad && (promised || writtenAgain)
                  : entry.badAt() == bad && entry.summary().contains("is the suspect")),
          Invariant.RIGHT_FINDING,
          plant.toString(),
          report);
      world.mark(named ? "named" : "bounded");
    }
  }

  /** It goes when it is asked for the slot of a refused transfer that was applied. */
  private static final class GoneInTheSearch extends BugSchedule {
    private final Plant plant = new Plant(Bug.ABORTED_BUT_APPLIED, null, 1);
    private final boolean othersAnswer;

    GoneInTheSearch(long seed, boolean othersAnswer) {
      super(seed);
      this.othersAnswer = othersAnswer;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(300, 2000, () -> arm(plant));
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
          if (keys.length == 1
              && spec.auditors().contains(node.self())
              && plant.struck().stream().anyMatch(one -> slotOf(one) == keys[0])) {
            if (copy.equals("primary")) {
              cluster.copy(copy).goDown(FOR_GOOD);
            } else if (!othersAnswer) {
              return CompletableFuture.failedFuture(
                  new StoreException(StoreException.Kind.UNAVAILABLE, "no answer"));
            }
          }
          return super.read(copy, version, keys);
        }
      };
    }

    private long slotOf(Commit commit) {
      return Streams.slotKey(commit.id().stream(), commit.id().sequence(), spec.slots());
    }

    @Override
    public void judge(RunState report) {
      require(report.findings().size() == 1, Invariant.RIGHT_FINDING, "not one entry", report);
      Finding entry = report.findings().get(0);
      long bad = plant.struck().get(0).version();
      boolean named = entry.firstBadCommit() != null;
      require(
          named ? isFirst(entry, plant) : entry.goodThrough() < bad && bad <= entry.badAt(),
          Invariant.RIGHT_FINDING,
          plant.toString(),
          report);
      world.mark(named ? "named" : "bounded");
    }
  }

  private static final class GoneBeforeTheDamage extends BugSchedule {
    private long damagedAt;

    GoneBeforeTheDamage(long seed) {
      super(seed);
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(
          300,
          2000,
          () -> {
            cluster.copy("primary").goDown(FOR_GOOD);
            world.after(world.nanosBetween(1000, 3000), this::damage);
          });
    }

    private void damage() {
      damagedAt = cluster.version();
      arm(new Plant(Bug.BIT_ROT, "replica-2", 1));
    }

    @Override
    public void judge(RunState report) {
      for (Finding entry : report.findings()) {
        require(
            entry.badAt() >= damagedAt && !entry.summary().contains(" " + Finding.UNBOUNDED),
            Invariant.RIGHT_FINDING,
            "damaged at " + damagedAt,
            report);
        world.mark(entry.firstBadCommit() == null ? "unbounded" : "named");
      }
    }
  }
}
