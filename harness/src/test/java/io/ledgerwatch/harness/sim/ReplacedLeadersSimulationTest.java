package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.auditor.RunObserver;
import io.ledgerwatch.harness.check.PassedWindows;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.LossSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whoever leads is killed again and again, for as long as the run lasts. */
class ReplacedLeadersSimulationTest {
  private static final long SECOND = 1000 * World.MILLISECOND;
  private static final Duration MAX_PAUSE = Duration.ofSeconds(20);

  /** A worker looks for its last commits on a copy for so long, and its word is then progress. */
  private static final Duration READING_BACK = Duration.ofSeconds(15);

  private static final List<Bug> LASTING_BUGS =
      Stream.of(Bug.values()).filter(bug -> bug.place() != Bug.Place.READ).toList();

  @Test
  void aSoundRunPassesThoughAnAuditorAndAWorkerNeverAnswerItsClose() {
    Schedules.requireAllHold(4, Schedules.withNoMode(SilentNodes::new));
  }

  @Test
  void aFailedRunEndsWithItsBugNamed() {
    assertThat(Schedules.requireAllHold(12, seed -> new Failing(seed, 5, Specs.LOAD)))
        .containsKey("proven first");
  }

  @Test
  void aLossIsCountedExactly() {
    assertThat(Schedules.requireAllHold(10, GoesBack::new)).containsKey("loss counted exactly");
  }

  @Test
  void aBugIsReportedInTimeThoughALeaderDiesEveryTwoSeconds() {
    Schedules.requireAllHold(
        8, Schedules.withNoMode(seed -> new Failing(seed, 2, Duration.ofSeconds(45))));
  }

  @Test
  void aCloseThatStandsStillEndsByOneDeadline() {
    Schedules.requireAllHold(2, Schedules.withNoMode(CopyGone::new));
  }

  @Test
  void theAuditGetsOnThoughNoLeaderLastsFromOneSnapshotToTheNext() {
    Schedules.requireAllHold(2, Schedules.withNoMode(BriefLeaders::new));
  }

  @Test
  void aLostCommitThatOneLeaderHearsOfIsNamedByAnother() {
    Schedules.requireAllHold(2, Schedules.withNoMode(LostAheadOfTheAudit::new));
  }

  @Test
  void windowsThatPassAfterAFindingAreSavedAndVerifyNothing() {
    Schedules.requireAllHold(1, Schedules.withNoMode(FoundAheadOfTheAudit::new));
  }

  private static void replaceLeaders(RunSchedule run, int gapSeconds) {
    run.troubled = false;
    run.underLoad(1000, 4000, () -> killTheLeader(run, gapSeconds * SECOND));
  }

  private static void killTheLeader(RunSchedule run, long gapNanos) {
    run.leader()
        .filter(node -> run.state(node).ending() == null)
        .ifPresent(
            node -> {
              run.world.node(node).kill();
              run.world.after(SECOND / 2, () -> run.boot(node));
            });
    run.world.after(gapNanos, () -> killTheLeader(run, gapNanos));
  }

  private static Duration closeOf(RunState report) {
    return Duration.ofMillis(report.elapsedMillis() - report.loadMillis());
  }

  private abstract static class LeadersDie extends BugSchedule {
    private final int gapSeconds;

    LeadersDie(long seed, int gapSeconds, UnaryOperator<RunSpec> change) {
      super(seed, change);
      this.gapSeconds = gapSeconds;
    }

    @Override
    public void plan() {
      replaceLeaders(this, gapSeconds);
    }
  }

  /** Each of the two waits for them is longer than a leader lasts. */
  private static final class SilentNodes extends LeadersDie {
    SilentNodes(long seed) {
      super(
          seed,
          5,
          spec -> Specs.lasting(Specs.of(spec.bank(), 4, 30, 2, 1, 5), Duration.ofSeconds(15)));
    }

    @Override
    public void plan() {
      super.plan();
      underLoad(
          5000,
          6000,
          () -> Stream.of("auditor-5", "worker-2").forEach(node -> world.node(node).pause()));
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      assertThat(closeOf(report)).isLessThan(Duration.ofSeconds(30));
    }
  }

  private static final class Failing extends LeadersDie {
    private Instant armedAt;

    Failing(long seed, int gapSeconds, Duration load) {
      super(seed, gapSeconds, spec -> Specs.lasting(spec, load));
    }

    @Override
    public void plan() {
      super.plan();
      Plant plant = draw(LASTING_BUGS, Cluster.COPIES, 1);
      underLoad(
          4000,
          7000,
          () -> {
            armedAt = Instant.EPOCH.plusNanos(wallNanos());
            arm(plant);
          });
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      assertThat(report.ending().reasons())
          .extracting(Reason::code)
          .doesNotContain(ReasonCode.CLOSING_INCOMPLETE);
      assertThat(report.findings())
          .allMatch(one -> one.reportedAt().isBefore(armedAt.plusSeconds(30)));
    }
  }

  /** The looks at the members, and the patience with their reads, each outlast a leader. */
  private static final class GoesBack extends LossSchedule {
    GoesBack(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      replaceLeaders(this, 5);
      underLoad(4000, 7000, () -> goBack("back", cluster.version() - 20));
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      assertThat(closeOf(report)).isLessThan(Duration.ofSeconds(40));
    }
  }

  private static final class BriefLeaders extends LeadersDie {
    private long verified;

    BriefLeaders(long seed) {
      super(seed, 2, spec -> Specs.lasting(spec, Duration.ofSeconds(20)));
    }

    @Override
    public void plan() {
      super.plan();
      underLoad(18_000, 18_001, () -> verified = state("log-3").verifiedTransfers());
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      assertThat(verified).isGreaterThan(report.verifiedTransfers() / 2);
    }
  }

  /** Only a worker knows of the loss. */
  private static final class LostAheadOfTheAudit extends LeadersDie {
    private static final Duration LOAD = Duration.ofSeconds(60);

    private Instant armedAt;

    LostAheadOfTheAudit(long seed) {
      super(seed, 2, spec -> Specs.delayed(Specs.lasting(spec, LOAD), LOAD));
      reading = false;
    }

    @Override
    public void plan() {
      super.plan();
      underLoad(
          12_000,
          13_000,
          () -> {
            armedAt = Instant.EPOCH.plusNanos(wallNanos());
            arm(new Plant(Bug.LOST_ACKED_COMMIT, null, 1));
          });
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      assertThat(report.findings().get(0).namedAt()).isBefore(armedAt.plusSeconds(30));
    }
  }

  /** A launcher tells of a wrong listing before the audit has read any window. */
  private static final class FoundAheadOfTheAudit extends RunSchedule {
    private static final Duration LOAD = Duration.ofSeconds(60);

    FoundAheadOfTheAudit(long seed) {
      super(seed, false, spec -> Specs.delayed(Specs.lasting(spec, LOAD), LOAD));
      troubled = false;
    }

    @Override
    public void plan() {
      Exhibit.Change change = new Exhibit.Change(9, 1, "100", "104");
      Exhibit wrong = new ListingExhibit("primary", 8, 9, List.of(), List.of(change));
      Filing filing = new Filing(wrong, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of());
      underLoad(
          12_000,
          13_000,
          () -> {
            RunObserver host = new RunObserver(spec, world.start("host"), true, world::nowNanos);
            host.poll()
                .thenAccept(known -> host.learn(Facts.filed(List.of(filing))))
                .thenRun(host::poll);
          });
    }

    @Override
    public void judge(RunState report) {
      assertThat(report.findings()).hasSize(1);
      assertThat(report.verifiedTransfers()).isZero();
      assertThat(everSaved)
          .map(saved -> saved.facts().part(PassedWindows.NONE).windows().size())
          .anyMatch(windows -> windows > 30);
    }
  }

  private static final class CopyGone extends LeadersDie {
    CopyGone(long seed) {
      super(seed, 5, spec -> Specs.with(spec, false, MAX_PAUSE));
    }

    @Override
    public void plan() {
      super.plan();
      underLoad(5000, 6000, () -> cluster.copy("replica-2").goDown(1000 * SECOND));
    }

    @Override
    public void judge(RunState report) {
      assertThat(report.ending().reasons())
          .extracting(Reason::code)
          .containsExactly(ReasonCode.CLOSING_INCOMPLETE);
      assertThat(closeOf(report)).isBetween(MAX_PAUSE, MAX_PAUSE.plus(READING_BACK).plusSeconds(5));
    }
  }
}
