package io.ledgerwatch.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.capture.Watched;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.JudgedChanges;
import io.ledgerwatch.harness.reads.Question;
import io.ledgerwatch.harness.reads.ReadDoubt;
import io.ledgerwatch.harness.reads.Suspicion;
import io.ledgerwatch.harness.reads.ToldChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Account 7 goes from 100 to 103 in window 5. Window 8 is verified before heartbeat 11. */
class ReadAuditTest {
  private final List<Receipt> fenced = new ArrayList<>();
  private final ReadAudit audit =
      new ReadAudit(1, LastBalances.NONE, "follower"::equals, found -> found.accept(fenced));

  private int judged;
  private long serials;

  ReadAuditTest() {
    for (long window = 2; window <= 20; window++) {
      audit.marked(window, window > 10 ? 8 : 1);
      Set<Long> states =
          window == 5 ? Set.of(Watched.state(7, 100), Watched.state(7, 103)) : Set.of();
      audit.history("primary", heartbeat(window), states);
      audit.history("follower", heartbeat(window), window == 17 ? null : states);
    }
  }

  @Test
  void aChangeThatHistoryHasIsRight() {
    assertThat(judge(change("follower", 100, 103, 4, heartbeat(7)))).isEmpty();
    assertThat(judged).isOne();
  }

  @Test
  void aBalanceThatHistoryLacksIsSuspectedOnceAndBeforeItIsVerified() {
    List<BalanceChange> changes = List.of(change("primary", 100, 42, 4, heartbeat(7)));
    audit.add(changes, JudgedChanges.NONE);
    assertThat(audit.judge(1).suspicions())
        .singleElement()
        .satisfies(
            found ->
                assertThat(((ReadDoubt) found.stage()).reads().summary())
                    .contains("primary", "\"42\""));

    audit.add(changes, JudgedChanges.NONE);
    assertThat(audit.judge(8).suspicions()).isEmpty();
  }

  @Test
  void aBalanceIsJudgedHoweverFarTheAuditLags() {
    for (long window = 21; window <= 400; window++) {
      audit.marked(window, Math.max(8, window - 160));
      audit.history("primary", heartbeat(window), Set.of());
    }
    audit.judge(295);

    audit.add(List.of(change("primary", 100, 42, 300, heartbeat(302))), JudgedChanges.NONE);

    assertThat(audit.judge(295).suspicions())
        .singleElement()
        .matches(one -> one.stage() instanceof ReadDoubt);
  }

  @Test
  void aMemberMayShowACommitLateUntilItIsVerifiedAndAFollowerMayNot() {
    assertThat(judge(change("primary", 100, 103, 9, heartbeat(11)))).isEmpty();
    assertThat(judge(change("primary", 100, 103, 11, heartbeat(13)))).hasSize(1);
    assertThat(judge(change("follower", 100, 103, 9, heartbeat(11)))).hasSize(1);
  }

  @Test
  void nothingIsJudgedOnADroppedBranchOrInAGap() {
    assertThat(judge(change("primary", 103, 42, 11, new Heartbeat(13, 999, 129)))).isEmpty();
    assertThat(judge(change("follower", 103, 42, 16, heartbeat(18)))).isEmpty();

    assertThat(judged).isZero();
  }

  @Test
  void aCopyThatTellsOfRestartsIsOnADroppedBranchOnlyIfItGoesBack() {
    CopyState life = new CopyState("first", "1", "", 0);
    Heartbeat madeUp = new Heartbeat(13, 999, 129);

    assertThat(judge(ToldChanges.of(1, "primary", 103, 42, heartbeat(11), madeUp, life)))
        .singleElement()
        .extracting(Suspicion::stage)
        .isInstanceOfSatisfying(
            Question.UnlessRestarted.class, stage -> assertThat(stage.before()).isEqualTo(life));
  }

  @Test
  void aBalanceThatMayBeOfACommitJustBeforeThisLeaderBarsAPassAndAccusesNobody() {
    assertThat(judge(change("primary", 100, 42, 1, heartbeat(3))))
        .singleElement()
        .matches(one -> one.stage() instanceof Question.Unanswerable);
  }

  @Test
  void noLaterCrashExcusesABalanceAfterWhichTheCopyLivedOn() {
    CopyState life = new CopyState("first", "1", "", 0);
    BalanceChange wrong = ToldChanges.of(1, "primary", 100, 42, heartbeat(4), heartbeat(4), life);
    BalanceChange last = ToldChanges.of(2, "primary", 100, 43, heartbeat(5), heartbeat(5), life);
    judge(ToldChanges.of(3, "primary", 100, 103, heartbeat(6), heartbeat(6), life));

    assertThat(judge(wrong).get(0).stage()).isInstanceOf(ReadDoubt.class);
    assertThat(judge(last).get(0).stage()).isInstanceOf(Question.UnlessCrashed.class);
  }

  @Test
  void aCopyWithNoTokensMayLoseACommitThatItShowedAndNeverAcknowledged() {
    fenced.add(new Receipt(0, 8, 7, 1, 0, 0, 0));

    assertThat(judgeWithNoTokens(103, 104)).as("a balance that a crash undid").isEmpty();
    assertThat(judgeWithNoTokens(100, 104)).as("beside a transfer that lasted").isEmpty();
    assertThat(audit.waitsBefore(20)).isFalse();
  }

  @Test
  void itMayShowNoBalanceThatSuchTransfersWouldNotHaveMade() {
    assertThat(judgeWithNoTokens(103, 104)).hasSize(1);

    fenced.add(new Receipt(0, 8, 7, 1, 0, 0, 0));
    assertThat(judgeWithNoTokens(103, 105)).hasSize(1);
  }

  private List<Suspicion> judgeWithNoTokens(long from, long to) {
    BalanceChange change =
        ToldChanges.of(
            ++serials, "primary", from, to, heartbeat(6), heartbeat(6), CopyState.UNKNOWN);
    assertThat(judge(change)).as("before the log has answered").isEmpty();
    return judge(change);
  }

  private List<Suspicion> judge(BalanceChange change) {
    audit.add(List.of(change), JudgedChanges.NONE);
    ReadAudit.Judged result = audit.judge(20);
    judged += result.changes();
    return result.suspicions();
  }

  private BalanceChange change(String copy, long from, long to, long since, Heartbeat until) {
    return ToldChanges.of(++serials, copy, from, to, heartbeat(since), until, null);
  }

  private static Heartbeat heartbeat(long ordinal) {
    return new Heartbeat(ordinal, ordinal, ordinal * 10 - 1);
  }
}
