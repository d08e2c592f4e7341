package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A swap puts the balances of a second before on every copy, and no history lists that. */
class TableSwapSimulationTest {
  @Test
  void aSwapIsOneEntry() {
    Schedules.requireAllHold(
        4, Schedules.withModes(Swap::new, Mode.OWN_POSITIONS, Mode.NO_OLD_READS));
  }

  @Test
  void soItIsOnAnyStoreWithARowHistory() {
    Schedules.requireAllHold(
        8, Schedules.where(Swap::new, one -> !one.modes.contains(Mode.NO_HISTORY)));
  }

  @Test
  void soItIsWithABorrower() {
    Schedules.requireAllHold(
        6, Schedules.withModes(seed -> new Swap(-Math.abs(seed)), Mode.NO_OLD_READS));
  }

  @Test
  void soItIsWithNoRowHistory() {
    Schedules.requireAllHold(16, Schedules.withModes(Swap::new, Mode.NO_HISTORY));
    Schedules.requireStillHold(Schedules.withModes(Swap::new, Mode.NO_HISTORY), 9233);
  }

  @Test
  void aSwapOnOneCopyAndDamageOnAnotherStayApart() {
    Schedules.requireAllHold(6, Schedules.withModes(TwoFaults::new, Mode.NO_HISTORY));
  }

  /** A swap on all three, which each was read at another time, would give the same answers. */
  @Test
  void twoSwapsThatShareACopyAreNotPassedOffAsOneFault() {
    assertThat(Schedules.requireAllHold(2, Schedules.withModes(TwoSwaps::new, Mode.NO_HISTORY)))
        .containsKey("one entry");
  }

  @Test
  void eachEntryOfTwoSwapsReplaysAsOne() {
    Schedules.requireStillHold(Schedules.withModes(TwoSwaps::new, Mode.NO_HISTORY), 12);
  }

  private static class Swap extends RunSchedule {
    private long copiedAt;
    private long swappedAt;

    Swap(long seed) {
      super(seed, false);
      troubled = false;
      truth.distrustStore();
    }

    @Override
    public void plan() {
      underLoad(1000, 2000, this::fillTheNewTable);
    }

    private void fillTheNewTable() {
      copiedAt = cluster.copy("primary").newest();
      List<String> balances =
          LongStream.range(0, spec.bank().accounts())
              .mapToObj(cluster.copy("primary")::value)
              .toList();
      world.after(
          1000 * World.MILLISECOND,
          () -> {
            swappedAt = cluster.copy("primary").newest();
            swap(balances);
          });
    }

    void swap(List<String> balances) {
      Cluster.COPIES.forEach(copy -> swap(copy, balances));
    }

    final void swap(String copy, List<String> balances) {
      for (int account = 0; account < balances.size(); account++) {
        cluster.copy(copy).rot(account, balances.get(account));
      }
    }

    @Override
    public void judge(RunState report) {
      int entries = report.findings().size();
      require(entries == 1, Invariant.RIGHT_FINDING, "one swap is " + entries + " entries", report);
      Finding entry = report.findings().get(0);
      Long named = entry.firstBadCommit();
      require(
          named == null || (named > copiedAt && named <= swappedAt && !entry.firstProven()),
          Invariant.RIGHT_FINDING,
          "that commit was not undone",
          report);
      require(
          entry.copies().equals(Cluster.COPIES),
          Invariant.RIGHT_FINDING,
          "not damage on every copy",
          report);
      require(
          entry.goodThrough() <= swappedAt,
          Invariant.RIGHT_FINDING,
          "swapped at " + swappedAt,
          report);
    }
  }

  private static final class TwoSwaps extends Swap {
    TwoSwaps(long seed) {
      super(seed);
    }

    @Override
    void swap(List<String> balances) {
      for (int account = 0; account < balances.size(); account++) {
        for (String copy : List.of("replica-2", account % 2 == 0 ? "replica-1" : "follower")) {
          cluster.copy(copy).rot(account, balances.get(account));
        }
      }
    }

    @Override
    public void judge(RunState report) {
      List<Finding> entries = report.findings();
      world.mark(entries.size() == 1 ? "one entry" : "not one entry");
      require(
          entries.size() > 1
              || entries.stream()
                  .anyMatch(one -> one.summary().contains("one fault left them or several")),
          Invariant.RIGHT_FINDING,
          "too sure of one fault",
          report);
    }
  }

  /** The other damage is to another account, which may be written over before any read. */
  private static final class TwoFaults extends Swap {
    TwoFaults(long seed) {
      super(seed);
    }

    @Override
    void swap(List<String> balances) {
      swap("replica-1", balances.subList(0, balances.size() - 1));
      cluster.copy("follower").rot(balances.size() - 1, "150");
    }

    @Override
    public void judge(RunState report) {
      List<String> blamed =
          report.findings().stream().map(one -> String.join(",", one.copies())).sorted().toList();
      boolean read =
          everSaved.stream()
              .flatMap(saved -> saved.facts().filings().stream())
              .map(Filing::exhibit)
              .anyMatch(
                  one ->
                      (one instanceof StepExhibit step && step.copy().equals("follower"))
                          || (one instanceof RowExhibit row && row.copy().equals("follower")));
      require(
          blamed.equals(read ? List.of("follower", "replica-1") : List.of("replica-1")),
          Invariant.RIGHT_FINDING,
          "not one entry for each",
          report);
    }
  }
}
