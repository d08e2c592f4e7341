package io.ledgerwatch.cli.trial;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Reporter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A judge that called everything right would make every trial worthless. */
class ScorerTest {
  private static final Instant VISIBLE = Instant.parse("2027-01-05T02:00:00Z");
  private static final Reason NO_QUORUM =
      new Reason(ReasonCode.QUORUM_LOST, "The log lost its quorum.");

  private PlanFile plan = PlanFile.quick();
  private final List<Strike> strikes = new ArrayList<>();
  private final List<Finding> findings = new ArrayList<>();
  private RunState.Ending ending = new RunState.Ending(Verdict.PASS, List.of());
  private List<Reason> objections = List.of();
  private Counts counts = new Counts(100, 5, 0, 0);
  private long verifiedThrough = 40;
  private Integer exitStatus;
  private boolean replays = true;
  private String kind = "torn";
  private Finding.Lost lost;

  @Test
  void aCleanPassIsRightUnlessItLeftSomethingOpen() {
    assertThat(judged()).isEqualTo(Grade.RIGHT);
    counts = new Counts(100, 5, 1, 0);
    assertThat(judged()).isEqualTo(Grade.FALSE_PASS);
    counts = new Counts(101, 5, 0, 0);
    assertThat(judged()).isEqualTo(Grade.FALSE_PASS);
  }

  @Test
  void aFindingWithNoStrikeIsAFalseAlarm() {
    find(50L, 1, "replica-2");
    assertThat(judged()).isEqualTo(Grade.FALSE_ALARM);
  }

  @Test
  void onlyTheFirstStrikeIsTheRightCommit() {
    strike(0, 60L, "replica-2");
    strike(0, 50L, "replica-2");
    find(60L, 1, "replica-2");
    assertThat(judged()).isEqualTo(Grade.MISNAMED);
    findings.clear();
    find(50L, 1, "replica-2");
    assertThat(judged()).isEqualTo(Grade.RIGHT);
    replays = false;
    assertThat(judged()).isEqualTo(Grade.NOT_REPLAYED);
    find(60L, 1, "replica-2");
    assertThat(judged()).isEqualTo(Grade.EXTRA_ENTRY);
  }

  @Test
  void anInnocentCommitMayNotBeBlamed() {
    strike(0, null, "primary");
    find(50L, 1, "primary");
    assertThat(judged()).isEqualTo(Grade.MISNAMED);
  }

  @Test
  void aHealthyCopyMayNotBeBlamed() {
    strike(0, 50L, "replica-2");
    find(50L, 1, "replica-2", "follower");
    assertThat(judged()).isEqualTo(Grade.WRONG_COPIES);
  }

  @Test
  void aStruckCopyMayNotBeLeftOut() {
    strike(0, 50L, null);
    find(50L, 1, "primary", "replica-1", "replica-2");
    assertThat(judged()).isEqualTo(Grade.WRONG_COPIES);
  }

  @Test
  void aLossMustBeNamedAndCountedAndSpareTheCopyThatKeptIt() {
    plan = plan.set("bugs.0.name=restored-members");
    strikes.add(
        new Strike(
            "restored-members",
            null,
            50L,
            VISIBLE.toString(),
            0,
            1,
            null,
            new Strike.Lost(7, 20, List.of("follower"))));
    assertThat(judgedAs("missing-commit", new Finding.Lost(7, 20, true)))
        .isEqualTo(Grade.MISDESCRIBED);
    assertThat(judgedAs("lost-history", null)).isEqualTo(Grade.MISDESCRIBED);
    assertThat(judgedAs("lost-history", new Finding.Lost(6, 18, true)))
        .isEqualTo(Grade.MISDESCRIBED);
    assertThat(judgedAs("lost-history", new Finding.Lost(7, 21, true)))
        .isEqualTo(Grade.MISDESCRIBED);
    assertThat(judgedAs("lost-history", new Finding.Lost(7, 20, true))).isEqualTo(Grade.RIGHT);
    findings.clear();
    find(50L, 1, "primary", "replica-1", "replica-2", "follower");
    assertThat(judged()).isEqualTo(Grade.WRONG_COPIES);
  }

  @Test
  void severalDroppedCommitsMayBeLostHistoryIfTheyAreCountedRight() {
    plan = plan.set("bugs.0.name=lost-acked-commit");
    List<Grade> grades = new ArrayList<>();
    kind = "lost-history";
    lost = new Finding.Lost(2, 5, true);
    find(50L, 1, "primary", "replica-1", "replica-2", "follower");
    for (int n = 1; n <= 3; n++) {
      strikes.add(
          new Strike("lost-acked-commit", null, 49L + n, VISIBLE.toString(), 0, n, null, null));
      grades.add(judged());
    }
    assertThat(grades).containsExactly(Grade.MISDESCRIBED, Grade.RIGHT, Grade.MISDESCRIBED);
  }

  @Test
  void storedDamageMayNotBeCalledAWrongRead() {
    strike(0, 50L, "primary");
    kind = "wrong-read";
    find(50L, 1, "primary");
    assertThat(judged()).isEqualTo(Grade.MISDESCRIBED);
  }

  @Test
  void aCommitThatNeverHadAPositionMustLieWithinTheBounds() {
    plan = plan.set("bugs.0.name=lost-acked-commit");
    find(null, 1, "primary", "replica-1", "replica-2", "follower");
    for (long near : new long[] {40, 41, 60, 61}) {
      strikes.clear();
      strikes.add(
          new Strike("lost-acked-commit", null, null, VISIBLE.toString(), 0, 1, near, null));
      assertThat(judged()).isEqualTo(near == 41 || near == 60 ? Grade.RIGHT : Grade.MISNAMED);
    }
  }

  @Test
  void boundsStandInForACommitOnlyIfItsReplyCarriedNoPosition() {
    find(null, 1, "primary");
    strike(0, 50L, "primary");
    assertThat(judged()).isEqualTo(Grade.MISNAMED);
    strikes.set(
        0, new Strike("torn-replication", "primary", 50L, VISIBLE.toString(), 0, 1, 50L, null));
    assertThat(judged()).isEqualTo(Grade.RIGHT);
    findings.clear();
    find(51L, 1, "primary");
    assertThat(judged()).isEqualTo(Grade.MISNAMED);
  }

  @Test
  void eachOfTwoBugsNeedsItsEntry() {
    strike(0, 50L, "follower");
    strike(1, 70L, "primary");
    find(50L, 1, "follower");
    assertThat(judged()).isEqualTo(Grade.MISSED);
    find(70L, 31, "primary");
    assertThat(judged()).isEqualTo(Grade.LATE);
  }

  @Test
  void aStrikeThatTheChecksPassedIsMissed() {
    strike(0, 50L, "primary");
    assertThat(judged()).isEqualTo(Grade.FALSE_PASS);
    objections = List.of(new Reason(ReasonCode.BUG_MISSED, "Missed."));
    assertThat(judged()).isEqualTo(Grade.MISSED);
    ending = new RunState.Ending(Verdict.INCONCLUSIVE, List.of(NO_QUORUM));
    assertThat(judged()).isEqualTo(Grade.INCONCLUSIVE);
    verifiedThrough = 50;
    assertThat(judged()).isEqualTo(Grade.MISSED);
  }

  @Test
  void aCrashOrAStrayExitStatusIsBroken() {
    exitStatus = 1;
    assertThat(judged()).isEqualTo(Grade.BROKEN);
    exitStatus = null;
    objections = List.of(new Reason(ReasonCode.INTERNAL_ERROR, "A node crashed."));
    assertThat(judged()).isEqualTo(Grade.BROKEN);
  }

  private Grade judgedAs(String entryKind, Finding.Lost counted) {
    kind = entryKind;
    lost = counted;
    findings.clear();
    find(50L, 1, "primary", "replica-1", "replica-2");
    return judged();
  }

  private void strike(int bug, Long version, String copy) {
    plan = plan.set("bugs." + bug + ".name=torn-replication");
    strikes.add(
        new Strike("torn-replication", copy, version, VISIBLE.toString(), bug, 1, null, null));
  }

  private void find(Long commit, int afterSeconds, String... copies) {
    Instant at = VISIBLE.plusSeconds(afterSeconds);
    findings.add(
        new Finding(
            "f" + commit,
            kind,
            Check.COMMITS,
            "Torn.",
            List.of(copies),
            commit,
            true,
            commit == null ? 40 : commit - 1,
            commit == null ? 60 : commit,
            1,
            List.of(),
            List.of(),
            List.of(),
            at,
            at,
            List.of(),
            lost,
            null));
  }

  private Grade judged() {
    Reporter reporter =
        new Reporter(
            new Reporter.Setup(
                plan.plan().toTree(),
                Duration.ofSeconds(10),
                15,
                Subject.copies(plan.plan()),
                plan.plan().objectives()),
            () -> VISIBLE,
            List.of());
    reporter.state(
        new RunState(
            "auditor-1",
            true,
            RunState.Phase.ENDED,
            VISIBLE,
            1,
            1,
            counts,
            0,
            Map.of("primary", verifiedThrough),
            Map.of(),
            100,
            ReadCounts.ZERO,
            findings,
            List.of(),
            List.of(),
            List.of(),
            RunState.Gauges.NONE,
            ending));
    Report report = reporter.finish(objections);
    int status = exitStatus == null ? report.exitStatus() : exitStatus;
    return Scorer.score("run", plan.plan(), report, status, strikes, entry -> replays).judgement();
  }
}
