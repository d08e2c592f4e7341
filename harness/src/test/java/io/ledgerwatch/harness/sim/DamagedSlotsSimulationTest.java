package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DamagedSlotsSimulationTest {
  @Test
  void aMemberWhoseSlotsOrMarkersAreDamagedAtRestIsBlamedAlone() {
    assertThat(Schedules.requireAllHold(20, Damage::new))
        .containsKeys(Stream.of(Harm.values()).map(Harm::name).toArray(String[]::new));
  }

  @Test
  void withNoRowHistoryJunkInASlotBringsNoOldReceiptUpAgainstTheOthers() {
    Schedules.requireStillHold(Damage::new, 9600077);
  }

  @Test
  void verifiedThroughStopsBeforeDamageThatIsTakenForAWrongRead() {
    Schedules.requireStillHold(Damage::new, 36);
  }

  @Test
  void aDamagedReceiptIsFoundWhileAnotherCopyStaysDown() {
    Schedules.requireAllHold(
        5,
        seed -> {
          Damage run = new Damage(seed);
          run.anotherIsDown = true;
          return run;
        });
  }

  @Test
  void withNoRowHistoryADamagedReceiptIsNotBlamedOnACommit() {
    Schedules.requireAllHold(5, Schedules.withModes(Damage::new, Mode.NO_HISTORY));
  }

  @Test
  void norIsOneOfAFollower() {
    Schedules.requireAllHold(
        2,
        Schedules.withModes(
            seed -> {
              Damage run = new Damage(5 * seed);
              run.victim = "follower";
              return run;
            },
            Mode.NO_HISTORY,
            Mode.DOWNSTREAM));
  }

  private enum Harm {
    AMOUNTS,
    REMOVAL,
    JUNK,
    ONE_RECEIPT,
    MARKERS
  }

  static final class Damage extends RunSchedule {
    private final Harm harm;
    private String victim = "replica-2";
    private boolean anotherIsDown;
    private boolean struck;
    private long damagedAt;

    Damage(long seed) {
      super(seed, false);
      troubled = false;
      harm = List.of(Harm.values()).get(Math.floorMod(seed, Harm.values().length));
    }

    @Override
    public void plan() {
      if (anotherIsDown) {
        underLoad(300, 500, () -> cluster.copy("replica-1").goDown(Long.MAX_VALUE / 4));
      }
      underLoad(
          1000,
          6000,
          () -> {
            struck = strike(cluster.copy(victim));
            damagedAt = cluster.copy("primary").newest();
          });
    }

    private boolean strike(SimCopy copy) {
      AtomicBoolean first = new AtomicBoolean(true);
      return switch (harm) {
        case AMOUNTS -> copy.rotTable(Keys.RECEIPTS, text -> text + "9");
        case REMOVAL -> copy.rotTable(Keys.RECEIPTS, text -> null);
        case JUNK -> copy.rotTable(Keys.RECEIPTS, text -> "junk");
        case ONE_RECEIPT ->
            copy.rotTable(Keys.RECEIPTS, text -> first.getAndSet(false) ? text + "9" : text);
        case MARKERS -> copy.rotTable(Keys.MARKERS, text -> text.contains(" ") ? text : "0" + text);
      };
    }

    @Override
    public void judge(RunState report) {
      if (!struck) {
        requirePass(report);
        return;
      }
      world.mark(harm.name());
      require(report.ending().verdict() == Verdict.FAIL, Invariant.PASS_EARNED, "no fail", report);
      require(
          report.findings().stream().allMatch(one -> one.copies().equals(List.of(victim))),
          Invariant.NO_FALSE_ALARM,
          "a sound copy is blamed",
          report);
      require(
          report.findings().stream()
              .allMatch(one -> one.firstBadCommit() == null && one.goodThrough() <= damagedAt),
          Invariant.RIGHT_FINDING,
          "a commit is blamed for " + harm + " at " + damagedAt,
          report);
      require(
          report.verifiedThrough().getOrDefault(victim, 0L) <= damagedAt,
          Invariant.RIGHT_FINDING,
          "verified past the damage at " + damagedAt,
          report);
    }
  }
}
