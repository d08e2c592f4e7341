package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

/** A second fault strikes before the audit has come to the first. */
class FirstCommitSimulationTest {
  @Test
  void aBadCommitThatSurvivesARestoreIsNamed() {
    assertThat(Schedules.requireAllHold(24, BugAndRestore::new)).containsKey("named");
  }

  @Test
  void aRestoreAloneIsProvenFirst() {
    assertThat(Schedules.requireAllHold(12, RestoreAlone::new)).containsKey("proven");
  }

  @Test
  void aRestoreThatKeepsReceiptsWithoutTheirLegsIsNotProvenToBeginLater() {
    assertThat(Schedules.requireAllHold(16, TornRestore::new)).containsKey("a torn one named");
  }

  @Test
  void aLossWhoseSurvivingBalancesCannotBeReadIsNeitherExactNorProvenFirst() {
    assertThat(Schedules.requireAllHold(4, UnreadTornRestore::new)).containsKey("unread");
  }

  @Test
  void aLossAmongUnansweredCommitsIsExactOnlyIfItCountsThemAll() {
    assertThat(Schedules.requireAllHold(6, UnansweredAndRestore::new)).containsKey("bounded");
  }

  @Test
  void withNoRowHistoryACopysOwnNumberIsThatOfTheCommit() {
    assertThat(
            Schedules.requireAllHold(
                3,
                Schedules.withModes(
                    SkipOnTheFirstMember::new, Mode.OWN_POSITIONS, Mode.NO_HISTORY)))
        .containsKey("named by a copy's own position");
  }

  @Test
  void aCommitThatTheFirstMemberNeverShowedHasNoBoundBelowIt() {
    assertThat(
            Schedules.requireAllHold(
                3, Schedules.withModes(TearAndAbsence::new, Mode.OWN_POSITIONS)))
        .containsKey("unplaced");
  }

  @Test
  void aCopyThatWasSeenToLackTheLossStaysBlamedWhenItGoesAway() {
    assertThat(Schedules.requireAllHold(4, RestoreAndAbsence::new)).containsKey("went away");
    Schedules.requireStillHold(RestoreAndAbsence::new, 9600050, 9600056);
  }

  @Test
  void noCommitIsProvenFirstWithoutTheLog() {
    assertThat(Schedules.requireAllHold(8, LieAndDeadLog::new)).containsKey("the later one named");
  }

  private static final class SkipOnTheFirstMember extends BugSchedule {
    SkipOnTheFirstMember(long seed) {
      super(seed);
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(300, 2000, () -> arm(new Plant(Bug.SKIPPED_ENTRY, "primary", 1)));
    }
  }

  private abstract static class LateAudit extends RunSchedule {
    LateAudit(long seed) {
      super(seed, false, LateAudit::delayed);
      troubled = false;
      reading = false;
      truth.distrustStore();
    }

    private static RunSpec delayed(RunSpec spec) {
      return Specs.delayed(spec, Duration.ofSeconds(6));
    }

    final void afterStrike(Plant plant, Runnable next) {
      world.after(World.MILLISECOND, plant.hasStruck() ? next : () -> afterStrike(plant, next));
    }

    /** The backup is taken now. Some time later the store goes back to it. */
    final void restore() {
      long last = cluster.version();
      world.after(world.nanosBetween(600, 1200), () -> cluster.goBackTo(last, null));
    }
  }

  private static final class TearAndAbsence extends LateAudit {
    private final Plant tear = new Plant(Bug.TORN_REPLICATION, "replica-2", 1);

    TearAndAbsence(long seed) {
      super(seed);
      modes.remove(Mode.NO_HISTORY);
    }

    @Override
    public void plan() {
      underLoad(300, 1000, () -> cluster.arm(tear));
      afterStrike(tear, () -> cluster.copy("primary").goDown(Long.MAX_VALUE / 4));
    }

    @Override
    public void judge(RunState report) {
      Finding entry = report.findings().get(0);
      require(
          entry.badAt() >= tear.struck().get(0).version(),
          Invariant.RIGHT_FINDING,
          tear.toString(),
          report);
      world.mark(entry.badAt() == Finding.UNBOUNDED ? "unplaced" : "placed");
    }
  }

  /** Half the time, no heartbeat after the bad commit survives. */
  private static final class BugAndRestore extends LateAudit {
    private final Plant plant =
        world.chance(0.5)
            ? new Plant(oneOf(List.of(Bug.TORN_COMMIT, Bug.MISROUTED_CREDIT)), null, 1)
            : new Plant(Bug.TORN_REPLICATION, oneOf(Cluster.COPIES), 1);

    BugAndRestore(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      long wait = world.chance(0.5) ? 0 : world.nanosBetween(300, 2000);
      underLoad(300, 3000, () -> cluster.arm(plant));
      afterStrike(plant, () -> world.after(wait, this::restore));
    }

    @Override
    public void judge(RunState report) {
      if (!plant.hasStruck()) {
        return;
      }
      Long bad = plant.struck().get(0).version();
      boolean named = report.findings().stream().map(Finding::firstBadCommit).anyMatch(bad::equals);
      world.mark(named ? "named" : "not named");
      boolean unseen =
          modes.contains(Mode.NO_HISTORY)
              && report.findings().stream().noneMatch(Finding::firstProven);
      require(named || unseen, Invariant.RIGHT_FINDING, plant.toString(), report);
    }
  }

  private static final class RestoreAlone extends LateAudit {
    RestoreAlone(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      underLoad(300, 6000, this::restore);
    }

    @Override
    public void judge(RunState report) {
      require(report.findings().size() == 1, Invariant.RIGHT_FINDING, "not one entry", report);
      Finding loss = report.findings().get(0);
      boolean provable = loss.firstBadCommit() != null && !modes.contains(Mode.NO_HISTORY);
      require(loss.firstProven() == provable, Invariant.RIGHT_FINDING, "wrong proof", report);
      world.mark(provable ? "proven" : "not provable");
    }
  }

  /** The backup has the accounts of one moment, and all else of a later one. */
  private static class TornRestore extends RunSchedule {
    List<Long> torn = List.of();

    TornRestore(long seed) {
      super(seed, false);
      troubled = false;
      truth.distrustStore();
    }

    @Override
    public void plan() {
      underLoad(300, 3000, () -> later(200, 800, this::backUp));
    }

    /** Takes the present version to an action. */
    private void later(long fromMillis, long toMillis, LongConsumer action) {
      long now = cluster.version();
      world.after(world.nanosBetween(fromMillis, toMillis), () -> action.accept(now));
    }

    private void backUp(long accountsAt) {
      later(
          600,
          3000,
          last -> {
            cluster.goBackTo(last, null);
            cluster.takeBalancesBackTo(accountsAt);
            torn = cluster.transfersAfter(accountsAt).stream().map(Commit::version).toList();
          });
    }

    @Override
    public void judge(RunState report) {
      require(report.findings().size() == 1, Invariant.RIGHT_FINDING, "not one entry", report);
      Finding loss = report.findings().get(0);
      boolean modest = !loss.firstProven() && !loss.lost().exact() && !loss.accounts().isEmpty();
      require(
          torn.isEmpty()
              || (modest && loss.goodThrough() < torn.get(0) && loss.badAt() >= torn.get(0)),
          Invariant.RIGHT_FINDING,
          "torn: " + torn,
          report);
      world.mark(torn.contains(loss.firstBadCommit()) ? "a torn one named" : "bounded");
    }
  }

  /** After the restore, no copy answers a scan of its accounts. */
  private static final class UnreadTornRestore extends TornRestore {
    UnreadTornRestore(long seed) {
      super(seed);
      modes.remove(Mode.NO_OLD_READS);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Void> scan(
            String copy, long version, KeyRange range, Consumer<Rows> pages) {
          return !torn.isEmpty() && range.contains(0)
              ? CompletableFuture.failedFuture(
                  new StoreException(StoreException.Kind.UNAVAILABLE, "no scans"))
              : super.scan(copy, version, range, pages);
        }
      };
    }

    @Override
    public void judge(RunState report) {
      if (!torn.isEmpty()) {
        Finding loss = report.findings().get(0);
        require(
            !loss.firstProven() && !loss.lost().exact() && loss.goodThrough() < torn.get(0),
            Invariant.RIGHT_FINDING,
            "torn: " + torn,
            report);
        world.mark("unread");
      }
    }
  }

  /** The store goes back just after a commit that no fence has settled yet. */
  private static final class UnansweredAndRestore extends RunSchedule {
    private List<Commit> lost = List.of();

    UnansweredAndRestore(long seed) {
      super(seed, false);
      troubled = false;
      truth.distrustStore();
    }

    @Override
    public void plan() {
      underLoad(300, 3000, this::loseReplies);
    }

    private void loseReplies() {
      long last = cluster.version();
      long until = world.nowNanos() + world.nanosBetween(1500, 2500);
      cluster.unanswered =
          commit -> {
            if (commit.isTransfer() && world.nowNanos() > until) {
              cluster.unanswered = later -> false;
              world.after(1, () -> lost = cluster.goBackTo(last, null));
            }
            return commit.isTransfer() && (world.nowNanos() > until || world.chance(0.4));
          };
    }

    @Override
    public void judge(RunState report) {
      Finding.Lost said = report.findings().get(0).lost();
      long truly = lost.stream().filter(Commit::isTransfer).count();
      require(
          said.exact() ? said.transfers() == truly : said.transfers() <= truly,
          Invariant.RIGHT_FINDING,
          "lost " + truly,
          report);
      world.mark(said.exact() ? "exact" : "bounded");
    }
  }

  /** The log is closed, and the count exact, only after the follower has gone. */
  private static final class RestoreAndAbsence extends LateAudit {
    RestoreAndAbsence(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      underLoad(300, 6000, this::restore);
      watch();
    }

    private void watch() {
      if (states().stream()
          .flatMap(state -> state.findings().stream())
          .anyMatch(one -> one.unexamined().isEmpty() && one.lost().transfers() > 0)) {
        world.mark("went away");
        cluster.copy("follower").goDown(Long.MAX_VALUE / 4);
      } else {
        world.after(20 * World.MILLISECOND, this::watch);
      }
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().get(0).copies().equals(Cluster.COPIES),
          Invariant.RIGHT_FINDING,
          "wrong copies",
          report);
    }
  }

  /** Only the log and the workers could show the first bug. */
  private static final class LieAndDeadLog extends LateAudit {
    private final Plant lie =
        new Plant(oneOf(List.of(Bug.LOST_ACKED_COMMIT, Bug.ABORTED_BUT_APPLIED)), null, 1);
    private final Plant tear = new Plant(Bug.TORN_REPLICATION, "replica-2", 1);

    LieAndDeadLog(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      underLoad(300, 1000, () -> cluster.arm(lie));
      afterStrike(lie, () -> world.after(500 * World.MILLISECOND, () -> cluster.arm(tear)));
      afterStrike(
          tear,
          () ->
              Specs.nodes(spec).stream()
                  .filter(node -> !spec.auditors().contains(node))
                  .forEach(node -> world.node(node).kill()));
    }

    @Override
    public void judge(RunState report) {
      for (Finding entry : report.findings()) {
        require(!entry.firstProven(), Invariant.RIGHT_FINDING, lie.toString(), report);
        world.mark("the later one named");
      }
    }
  }
}
