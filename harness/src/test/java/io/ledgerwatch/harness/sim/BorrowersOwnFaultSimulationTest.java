package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import io.ledgerwatch.testing.KnownIssue;
import java.util.List;
import java.util.Set;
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
  @KnownIssue(
      value = "with no history, a borrower is not examined once its lender is wrong",
      failsWith = "only \\[primary] blamed.*unexamined \\[[^\\]]*follower]")
  void andIfTheStoreHasNoHistory() {
    Schedules.requireAllHold(
        1,
        Schedules.where(
            seed -> new TwoFaults(-seed, "primary"),
            one -> one.modes.equals(Set.of(Mode.DOWNSTREAM, Mode.BORROWED, Mode.NO_HISTORY))));
  }

  private static void play(String member) {
    Schedules.requireAllHold(
        2,
        Schedules.where(
            seed -> new TwoFaults(-seed, member),
            one -> one.modes.equals(Set.of(Mode.DOWNSTREAM, Mode.BORROWED))));
  }

  private static final class TwoFaults extends BugSchedule {
    private final String member;

    TwoFaults(long seed, String member) {
      super(seed, drawn -> Specs.of(new Bank(1, 400, 400_000, 0, 5), 2, 40, 2, 1, 2));
      this.member = member;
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
            skipAfterTheFirstStrike();
          });
    }

    private void skipAfterTheFirstStrike() {
      if (plants.get(0).hasStruck()) {
        arm(new Plant(Bug.SKIPPED_ENTRY, "follower", 1));
      } else {
        world.after(World.MILLISECOND, this::skipAfterTheFirstStrike);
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
