package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A member drops a leg. Just after, a follower that borrows its history goes wrong too. */
class BorrowersOwnFaultSimulationTest {
  @Test
  void bothAreBlamed() {
    play("replica-2", 1, Bug.SKIPPED_ENTRY);
  }

  @Test
  void alsoIfThatMemberIsTheLender() {
    play("primary", 1, Bug.SKIPPED_ENTRY);
  }

  @Test
  void aBorrowersRottenRowIsBlamedBesideOneFaultOfItsLender() {
    play("primary", 1, Bug.BIT_ROT);
  }

  @Test
  void aBorrowersRottenRowIsBlamedBesideManyFaultsOfItsLender() {
    assertThat(play(3, "primary", 8, Bug.BIT_ROT).get("both blamed")).isGreaterThanOrEqualTo(2);
  }

  @Test
  void aBorrowerThatDropsALegAndThenSkipsACommitGetsAnEntryForEach() {
    Schedules.requireAllHold(
        4,
        Schedules.where(
            seed -> new TwoOfItsOwn(-seed),
            one -> one.modes.equals(Set.of(Mode.DOWNSTREAM, Mode.BORROWED))));
  }

  @Test
  void aSoundBorrowerIsNotBlamedForItsLendersWrongRow() {
    Schedules.requireAllHold(8, seed -> new LendersFault(-seed));
  }

  @Test
  void aSoundBorrowerIsNotBlamedForAMemberThatLendsWhileTheFirstIsAway() {
    Schedules.requireAllHold(
        2,
        Schedules.where(
            seed ->
                new BugSchedule(-seed) {
                  @Override
                  public void plan() {
                    troubled = false;
                    underLoad(
                        1000, 1200, () -> cluster.copy("primary").goDown(8000 * World.MILLISECOND));
                    underLoad(
                        1200, 1300, () -> arm(new Plant(Bug.SILENT_CORRUPTION, "replica-1", 1)));
                  }
                },
            one -> one.modes.equals(Set.of(Mode.DOWNSTREAM, Mode.BORROWED))));
  }

  private static void play(String member, int strikes, Bug second) {
    assertThat(play(2, member, strikes, second).get("both blamed")).isGreaterThanOrEqualTo(2);
  }

  private static Map<String, Integer> play(int seeds, String member, int strikes, Bug second) {
    return Schedules.requireAllHold(
        seeds,
        Schedules.where(
            seed -> new TwoFaults(-seed, member, strikes, second),
            one -> one.modes.equals(Set.of(Mode.DOWNSTREAM, Mode.BORROWED))));
  }

  @Test
  void aSettlementThatWentByTheLendersSkipBlamesNoOtherMember() {
    Schedules.requireStillHold(seed -> new LendersFault(-seed).hurrying(), 7);
  }

  private static final class LendersFault extends BugSchedule {
    LendersFault(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      List<Bug> ofOneCopy =
          Stream.of(Bug.values()).filter(bug -> bug.place() != Bug.Place.STORE).toList();
      Plant plant = draw(ofOneCopy, List.of("primary"), world.chance(0.5) ? 50 : 1);
      underLoad(300, 6000, () -> arm(plant));
    }
  }

  /** The bank is so large that the wrong row is not written again, so neither bug is excused. */
  private static final class TwoOfItsOwn extends BugSchedule {
    TwoOfItsOwn(long seed) {
      super(seed, drawn -> Specs.of(new Bank(1, 20_000, 20_000_000, 0, 5), 2, 40, 2, 1, 2));
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(1000, 1100, () -> arm(new Plant(Bug.TORN_REPLICATION, "follower", 1)));
      underLoad(1200, 1600, () -> arm(new Plant(Bug.SKIPPED_ENTRY, "follower", 1)));
    }

    @Override
    public boolean mayGoUnseen(Plant plant) {
      return false;
    }

    @Override
    public void judge(RunState report) {
      assertThat(plants).hasSize(2).allMatch(Plant::hasStruck);
      super.judge(report);
    }
  }

  private static final class TwoFaults extends BugSchedule {
    private final String member;
    private final int strikes;
    private final Bug second;

    TwoFaults(long seed, String member, int strikes, Bug second) {
      super(seed, drawn -> Specs.of(new Bank(1, 400, 400_000, 0, 5), 2, 40, 2, 1, 2));
      this.member = member;
      this.strikes = strikes;
      this.second = second;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          2000,
          () -> {
            arm(new Plant(Bug.TORN_REPLICATION, member, strikes));
            armAfterTheFirstStrike();
          });
    }

    private void armAfterTheFirstStrike() {
      if (plants.get(0).hasStruck()) {
        arm(new Plant(second, "follower", 1));
      } else {
        world.after(World.MILLISECOND, this::armAfterTheFirstStrike);
      }
    }

    @Override
    public void judge(RunState report) {
      assertThat(plants).hasSize(2).allMatch(Plant::hasStruck);
      List<String> blamed =
          report.findings().stream()
              .flatMap(one -> one.copies().stream())
              .distinct()
              .sorted()
              .toList();
      if (blamed.equals(List.of("follower", member))) {
        world.mark("both blamed");
        return;
      }
      require(
          leavesNoMemberClear()
              && blamed.equals(List.of(member))
              && report.findings().get(0).unexamined().contains("follower"),
          Broken.Invariant.RIGHT_FINDING,
          "only " + blamed + " blamed",
          report);
    }

    /** A second strike on an account carries the first one's error to the others, as their own. */
    private boolean leavesNoMemberClear() {
      return LongStream.range(0, spec.bank().accounts())
          .anyMatch(
              key -> plants.get(0).struck().stream().filter(one -> one.touches(key)).count() > 1);
    }
  }
}
