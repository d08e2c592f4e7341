package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.testing.KnownIssue;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A member drops a leg. Just after, a follower that borrows its history skips a commit. */
class BorrowersOwnFaultSimulationTest {
  @Test
  void bothAreBlamed() {
    play("replica-2");
  }

  @Test
  void alsoIfThatMemberIsTheLender() {
    play("primary");
  }

  @Test
  void andIfTheStoreHasNoHistory() {
    Schedules.requireAllHold(2, withNoHistory(Bug.SKIPPED_ENTRY));
  }

  @Test
  @KnownIssue(
      value = "with no history, a borrower's rows are not examined once its lender is wrong",
      failsWith = "only \\[primary] blamed.*unexamined \\[[^\\]]*follower]")
  void soIsARowThatRotsThere() {
    Schedules.requireAllHold(2, withNoHistory(Bug.BIT_ROT));
  }

  @Test
  @KnownIssue(
      value = "with no history, what the lender gives wrongly can be laid to its borrower",
      failsWith = "an entry for no bug(?s:.*)-follower: commit null")
  void aSoundBorrowerIsNotBlamedForItsLendersWrongRow() {
    Schedules.requireStillHold(
        Schedules.withModes(seed -> new LendersFault(-seed), Mode.NO_HISTORY), 63, 101, 114);
  }

  private static LongFunction<Schedule> withNoHistory(Bug second) {
    return Schedules.where(
        seed -> new TwoFaults(-seed, "primary", second),
        one -> one.modes.equals(Set.of(Mode.DOWNSTREAM, Mode.BORROWED, Mode.NO_HISTORY)));
  }

  private static void play(String member) {
    Schedules.requireAllHold(
        2,
        Schedules.where(
            seed -> new TwoFaults(-seed, member, Bug.SKIPPED_ENTRY),
            one -> one.modes.equals(Set.of(Mode.DOWNSTREAM, Mode.BORROWED))));
  }

  private static final class LendersFault extends BugSchedule {
    LendersFault(long seed) {
      super(seed);
    }

    @Override
    void plan() {
      List<Bug> ofOneCopy =
          Stream.of(Bug.values()).filter(bug -> bug.place() != Bug.Place.STORE).toList();
      Plant plant = draw(ofOneCopy, List.of("primary"), world.chance(0.5) ? 50 : 1);
      underLoad(300, 6000, () -> arm(plant));
    }
  }

  private static final class TwoFaults extends BugSchedule {
    private final String member;
    private final Bug second;

    TwoFaults(long seed, String member, Bug second) {
      super(seed, drawn -> Specs.of(new Bank(1, 400, 400_000, 0, 5), 2, 40, 2, 1, 2));
      this.member = member;
      this.second = second;
      troubled = false;
      reading = false;
    }

    @Override
    void plan() {
      underLoad(
          1000,
          2000,
          () -> {
            arm(new Plant(Bug.TORN_REPLICATION, member, 1));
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
    void judge(RunState report) {
      assertThat(plants).hasSize(2).allMatch(Plant::hasStruck);
      List<String> blamed =
          report.findings().stream()
              .flatMap(one -> one.copies().stream())
              .distinct()
              .sorted()
              .toList();
      require(
          blamed.equals(List.of("follower", member)),
          Broken.Invariant.RIGHT_FINDING,
          "only " + blamed + " blamed",
          report);
    }
  }
}
