package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * A follower is restored from a backup, and its feed goes on where it was. The audit has passed
 * most of the commits that it then lacks.
 */
class RestoredFollowerSimulationTest {
  @Test
  void theFirstTransferThatItLostIsNamed() {
    assertThat(Schedules.requireAllHold(5, seed -> new Restore(-seed, 8000))).containsKey("named");
  }

  @Test
  void noneIsNamedOnceLaterTransfersHaveTakenTheSlotsOfTheFirst() {
    assertThat(Schedules.requireAllHold(2, seed -> new Restore(-seed, 28_000)))
        .containsKey("bounded");
  }

  @Test
  void oneWithAHistoryOfItsOwnIsNotBlamedAtALaterCommit() {
    Schedules.requireAllHold(
        3, Schedules.withModes(seed -> new Restore(seed, 5000), Mode.DOWNSTREAM));
  }

  @Test
  void alsoIfItCatchesUpOverEverySlotBeforeItIsRead() {
    Schedules.requireAllHold(
        1,
        Schedules.where(
            seed -> {
              Restore run = new Restore(seed, 5000);
              run.lags = true;
              return run;
            },
            one -> one.modes.equals(Set.of(Mode.DOWNSTREAM))));
  }

  @Test
  void itsHistoryNamesTheFirstLostTransferThoughLaterOnesHaveTakenEverySlot() {
    assertThat(
            Schedules.requireAllHold(
                2,
                Schedules.where(
                    seed -> {
                      Restore run = new Restore(seed, 11_000);
                      run.lags = true;
                      run.backupMillis = 9000;
                      return run;
                    },
                    one -> one.modes.equals(Set.of(Mode.DOWNSTREAM)))))
        .containsKey("named");
  }

  @Test
  @KnownIssue(
      value = "the audit looks for the follower's next heartbeat only above its former position",
      failsWith = "(?s)not one entry.*INCONCLUSIVE.*closing-incomplete.*waited for follower")
  void aRestoreIsFoundThoughTheRunEndsBeforeTheFollowerReachesItsFormerPosition() {
    Schedules.requireAllHold(
        1,
        Schedules.where(
            seed -> new Restore(seed, 15_000, 5000),
            one -> one.modes.equals(Set.of(Mode.DOWNSTREAM))));
  }

  @Test
  void theBoundsHoldTheFirstLostTransferIfNeitherSlotsNorHistoryShowIt() {
    Schedules.requireAllHold(
        1,
        Schedules.where(
            seed -> {
              Restore run = new Restore(seed, 5000);
              run.lags = true;
              run.dropsHistory = true;
              return run;
            },
            one -> one.modes.equals(Set.of(Mode.DOWNSTREAM))));
  }

  private static final class Restore extends RunSchedule {
    private final long atMillis;
    private boolean lags;
    private boolean dropsHistory;
    private long backupMillis = 1000;
    private long backup;

    Restore(long seed, long atMillis) {
      this(seed, atMillis, 22_000);
    }

    Restore(long seed, long atMillis, long millisLeft) {
      super(
          seed,
          false,
          drawn ->
              Specs.lasting(
                  Specs.of(new Bank(seed, 400, 400_000, 0, 5), 2, 40, 2, 1, 2),
                  Duration.ofMillis(atMillis + millisLeft)));
      this.atMillis = atMillis;
      troubled = false;
    }

    @Override
    public void plan() {
      SimCopy follower = cluster.copy("follower");
      underLoad(backupMillis, backupMillis + 1000, () -> backup = follower.version());
      if (world.chance(0.5)) {
        // What is sent to it from here on is lost too, and the windows show that by themselves.
        underLoad(atMillis - 1000, atMillis, () -> follower.stall(2000 * World.MILLISECOND));
      }
      underLoad(
          atMillis,
          atMillis + 1000,
          () -> {
            follower.restoreTo(backup);
            follower.stall(lags ? 20_000 * World.MILLISECOND : 0);
            if (dropsHistory) {
              world.after(20_000 * World.MILLISECOND, follower::collectAll);
            }
          });
    }

    @Override
    public void judge(RunState report) {
      long first = cluster.transfersAfter(backup).get(0).version();
      String truly = "; the first lost transfer is at " + first;
      require(
          report.findings().stream()
              .map(Finding::copies)
              .toList()
              .equals(List.of(List.of("follower"))),
          Invariant.RIGHT_FINDING,
          "not one entry" + truly,
          report);
      Finding entry = report.findings().get(0);
      Long named = entry.firstBadCommit();
      boolean mayBeUnknown =
          modes.containsAll(List.of(Mode.NO_HISTORY, Mode.OWN_POSITIONS))
              || cluster.transfers() > 3L * spec.workers() * spec.slots() / 4;
      world.mark(named == null ? "bounded" : "named");
      require(
          entry.goodThrough() < first
              && first <= entry.badAt()
              && (named == null ? mayBeUnknown : named == first),
          Invariant.RIGHT_FINDING,
          "wrong commit" + truly,
          report);
    }
  }
}
