package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.Outcome.ABORTED;
import static io.ledgerwatch.audit.Outcome.COMMITTED;
import static io.ledgerwatch.audit.Outcome.UNKNOWN;
import static io.ledgerwatch.audit.judge.Court.MARKER;
import static io.ledgerwatch.audit.judge.Court.SLOT;
import static io.ledgerwatch.audit.judge.Court.STREAM;
import static io.ledgerwatch.audit.judge.Court.entry;
import static io.ledgerwatch.audit.judge.Court.line;
import static io.ledgerwatch.audit.judge.Court.only;
import static io.ledgerwatch.audit.judge.Court.ruling;
import static io.ledgerwatch.audit.judge.Court.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.DisputeExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.Exhibit.Slot;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit.Fork;
import io.ledgerwatch.audit.exhibit.LossExhibit.NoReply;
import io.ledgerwatch.audit.exhibit.LostMarker;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Shown;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A transfer that was acknowledged at 50. Version 40 has survived, and 60 has been read since. */
class LossRuleTest {
  private static final Transfer TOLD = transfer(COMMITTED, 50);
  private static final Finding.Lost ONE = new Finding.Lost(1, 5, true);
  private static final Slot LACKS = new Slot("a", true, "6 1 2 5");
  private static final Slot KEEPS = new Slot("b", true, "70 1 2 5");
  private static final Slot BEHIND = new Slot("c", false, null);
  private static final Heartbeat LAST = new Heartbeat(9, 1, 70);
  private static final Fork FORK = new Fork(LAST, new Heartbeat(8, 1, 30));

  @Test
  void onlyACurrentSlotThatLacksAnAcknowledgedTransferShowsALoss() {
    assertThat(ruling(loss(null, TOLD, 50, ONE, LACKS, BEHIND)))
        .isEqualTo("MISSING_COMMIT [a] OWN 50 (49,50]");
    assertThat(ruling(loss(null, TOLD, 50, ONE, KEEPS, BEHIND))).isEmpty();
    assertThat(ruling(loss(null, transfer(UNKNOWN, 0), 50, ONE, LACKS))).isEmpty();
    assertThat(ruling(loss(new Fork(LAST, LAST), null, 0, ONE, LACKS))).isEmpty();
  }

  @Test
  void aForkASurvivingCopyOrASecondTransferShowsThatHistoryWentBack() {
    assertThat(ruling(loss(FORK, TOLD, 50, ONE, LACKS))).startsWith("LOST_HISTORY [a]");
    assertThat(ruling(loss(null, TOLD, 50, ONE, LACKS, KEEPS))).startsWith("LOST_HISTORY [a]");
    assertThat(ruling(loss(null, TOLD, 50, new Finding.Lost(2, 9, true), LACKS)))
        .startsWith("LOST_HISTORY [a]");
  }

  @Test
  void aForkBlamesOnlyTheCopiesThatAreSeenToGoOnFromIt() {
    assertThat(ruling(loss(FORK, TOLD, 50, ONE, KEEPS))).startsWith("LOST_HISTORY []");
    assertThat(ruling(loss(FORK, null, 0, ONE))).isEqualTo("LOST_HISTORY [] OWN - (40,60]");
    assertThat(ruling(loss(FORK, transfer(UNKNOWN, 0), 50, ONE, KEEPS)))
        .isEqualTo("LOST_HISTORY [b] OWN - (40,60]");
    assertThat(only(loss(FORK, transfer(UNKNOWN, 0), 50, ONE, KEEPS)).examined())
        .containsExactly("b");
  }

  @Test
  void anEntryListsTheCopiesThatMayHaveALossAsNotExamined() {
    assertThat(finding(loss(FORK, TOLD, 50, ONE, KEEPS, BEHIND)).unexamined())
        .containsExactly("a", "c");
    for (Exhibit unread :
        List.of(
            loss(FORK, TOLD, 50, ONE),
            disputed(COMMITTED, ABORTED, 50, BEHIND),
            unkept(MARKER, new Slot("", true, null)))) {
      Finding entry = finding(unread);

      assertThat(entry.copies()).isEmpty();
      assertThat(entry.unexamined()).isEqualTo(Court.COPIES).allMatch(entry::mayBeOn);
      assertThat(entry.firstProven()).isFalse();
      assertThat(entry.summary()).startsWith("On copies that are not known, at version");
    }
  }

  private static Finding finding(Exhibit exhibit) {
    return Grouping.entries(
            new Judge(Court.PLAIN),
            List.of(entry(exhibit).getValue()),
            SearchExtent.through(Court.COPIES, 99))
        .get(0)
        .finding();
  }

  @Test
  void aCopyThatWasNeverReadIsNotBlamed() {
    assertThat(only(loss(FORK, null, 0, ONE)).copies()).as("copies that nobody read").isEmpty();
  }

  @Test
  void withNoPositionOrNoExactCountTheBoundsAreWider() {
    assertThat(ruling(loss(null, TOLD, 0, ONE, LACKS)))
        .isEqualTo("MISSING_COMMIT [a] OWN - (40,60]");
    assertThat(ruling(loss(null, TOLD, 50, ONE.inexact(), LACKS)))
        .isEqualTo("MISSING_COMMIT [a] UNPROVEN 50 (40,50]");
  }

  @Test
  void aLossOfUnknownStartThatReachesBelowWhatWasVerifiedHasNoLowerBound() {
    assertThat(ruling(unstarted(TOLD, 35))).endsWith("- (0,35]");
    assertThat(ruling(unstarted(TOLD, 50))).endsWith("- (40,50]");
    assertThat(ruling(unstarted(transfer(UNKNOWN, 0), 35))).endsWith("- (40,60]");
    assertThat(ruling(loss(null, TOLD, 35, ONE.inexact(), LACKS))).endsWith("35 (34,35]");
  }

  private static Exhibit unstarted(Transfer first, long position) {
    return new LossExhibit(
        FORK,
        first,
        position,
        40,
        60,
        ONE.inexact(),
        List.of(LACKS),
        true,
        false,
        LossExhibit.NoReply.NONE);
  }

  @Test
  void itSaysHowFarHistoryWentBack() {
    Heartbeat endless = new Heartbeat(9, 1, Finding.UNBOUNDED);

    assertThat(only(loss(FORK, TOLD, 50, ONE, LACKS)).remark())
        .isEqualTo("History went back from version 70 to 49.");
    assertThat(only(loss(FORK, TOLD, 50, ONE.inexact(), LACKS)).remark())
        .endsWith("no earlier than 40.");
    assertThat(only(loss(FORK, TOLD, 0, ONE, LACKS)).remark()).endsWith("no earlier than 40.");
    assertThat(only(loss(new Fork(endless, Heartbeat.NONE), TOLD, 50, ONE, LACKS)).remark())
        .isEqualTo("History went back to nothing.");
    assertThat(only(loss(new Fork(LAST, LAST), TOLD, 50, ONE, LACKS, KEEPS)).remark())
        .isEqualTo("The first lost transfer is still on b.");
  }

  @Test
  void aReplyAndASettlementConflictOnlyIfBothAreDefinite() {
    assertThat(ruling(disputed(UNKNOWN, ABORTED, 50, LACKS))).isEmpty();
    assertThat(ruling(disputed(COMMITTED, UNKNOWN, 50, LACKS))).isEmpty();
    assertThat(ruling(disputed(COMMITTED, COMMITTED, 50, LACKS))).isEmpty();
  }

  @Test
  void aListedCommitWithNoReplyBeginsTheLossAndMakesItsFiguresLowerBounds() {
    Anomaly begins = only(beside(NoReply.beginningWith(transfer(ABORTED, 0), 50)));
    Anomaly within = only(beside(new NoReply(null, true, false)));

    assertThat(line(begins)).isEqualTo("LOST_HISTORY [a] OWN 50 (49,50]");
    assertThat(begins.transfers())
        .extracting(Transfer::outcome)
        .containsExactly(UNKNOWN, COMMITTED);
    assertThat(begins.remark()).contains("It begins with " + TOLD.id());
    assertThat(within.lost()).isEqualTo(ONE.inexact());
    assertThat(within.remark()).endsWith("waiting for their replies are lost too.");
  }

  @Test
  void oneThatMayHaveComeFirstUnseenLeavesTheStartUnproven() {
    Exhibit loss = beside(new NoReply(null, false, true));

    assertThat(ruling(loss)).startsWith("LOST_HISTORY [a] UNPROVEN 50");
    assertThat(only(loss).lost()).isEqualTo(ONE);
    assertThat(only(loss).remark()).contains("no earlier than 40", "may have committed earlier");
    assertThat(LossRule.keptAtLeast(loss)).isEqualTo(40);
  }

  @Test
  void aLossThatMayEndLaterHasItsCommitButOnlyLowerBounds() {
    Exhibit loss =
        new LossExhibit(FORK, TOLD, 50, 40, 60, ONE, List.of(LACKS), false, true, NoReply.NONE);

    assertThat(ruling(loss)).isEqualTo("LOST_HISTORY [a] OWN 50 (49,50]");
    assertThat(only(loss).lost()).isEqualTo(ONE.inexact());
  }

  private static Exhibit beside(NoReply unanswered) {
    return new LossExhibit(FORK, TOLD, 50, 40, 60, ONE, List.of(LACKS), false, false, unanswered);
  }

  @Test
  void theSlotsSayWhoContradictsTheReply() {
    Anomaly lost = only(disputed(COMMITTED, ABORTED, 50, LACKS, KEEPS, BEHIND));
    Anomaly applied =
        only(disputed(ABORTED, COMMITTED, 0, LACKS, new Slot("b", false, "70 1 2 5"), BEHIND));

    assertThat(line(lost)).isEqualTo("MISSING_COMMIT [a] UNPROVEN 50 (49,50]");
    assertThat(lost.lost()).isEqualTo(ONE.inexact());
    assertThat(line(applied)).isEqualTo("ABORTED_COMMIT [b] UNPROVEN - (59,60]");
    assertThat(applied.lost()).isNull();
    assertThat(applied.examined()).containsExactly("a", "b");
    assertThat(ruling(disputed(COMMITTED, ABORTED, 50, BEHIND))).startsWith("DISPUTED_OUTCOME []");
  }

  @Test
  void aCopyWhoseHistoryHadTheMissingTransferWentBack() {
    Exhibit loss = loss(null, TOLD, 50, ONE, LACKS);

    assertThat(kindBeside(loss, 70, "a", "b")).isEqualTo(Kind.LOST_HISTORY);
    assertThat(kindBeside(loss, 70, "b", "a")).isEqualTo(Kind.MISSING_COMMIT);
    assertThat(kindBeside(loss, 71, "a", "b")).isEqualTo(Kind.MISSING_COMMIT);
    assertThat(kindBeside(disputed(COMMITTED, ABORTED, 50, LACKS), 70, "a", "b"))
        .isEqualTo(Kind.MISSING_COMMIT);
    assertThat(kindBeside(loss(FORK, null, 0, ONE), 70, "a", "b")).isEqualTo(Kind.LOST_HISTORY);
  }

  @Test
  void aFenceOrAMarkerIsLostOnceEveryCurrentRowLacksIt() {
    assertThat(ruling(unkept(SLOT, LACKS))).isEqualTo("MISSING_COMMIT [a] UNPROVEN - (40,60]");
    assertThat(ruling(unkept(SLOT))).isEmpty();
    assertThat(ruling(unkept(SLOT, LACKS, BEHIND))).isEmpty();
    assertThat(ruling(unkept(SLOT, LACKS, new Slot("b", true, "70 7 0 0")))).isEmpty();
    assertThat(ruling(unkept(MARKER, new Slot("b", true, "70")))).isEmpty();
    assertThat(ruling(unkept(MARKER, new Slot("the store", true, null))))
        .startsWith("MISSING_COMMIT []");
    assertThat(only(unkept(MARKER, new Slot("b", true, "69"))).remark()).contains("marker 70");
    assertThat(only(unkept(SLOT, LACKS)).remark()).contains("fence 70");
  }

  private static Kind kindBeside(Exhibit loss, long sequence, String had, String lacked) {
    Write write = new Write(50, 50, new Change(50, SLOT, null, "70 1 2 5"));
    List<Shown> shown =
        List.of(
            new Shown(had, true, 60, List.of(write), List.of()),
            new Shown(lacked, true, 60, List.of(), List.of()));
    Exhibit placement = new PlacementExhibit(new TransferId(STREAM, sequence), TOLD, shown);
    List<Map.Entry<Anomaly, Filing>> all = new ArrayList<>(List.of(entry(loss), entry(placement)));
    LossRule.apply(all);
    return all.get(0).getKey().kind();
  }

  private static Exhibit loss(
      Fork fork, Transfer first, long position, Finding.Lost lost, Slot... slots) {
    return new LossExhibit(fork, first, position, 40, 60, lost, List.of(slots));
  }

  private static Exhibit disputed(Outcome told, Outcome settled, long position, Slot... slots) {
    return new DisputeExhibit(
        new Dispute(transfer(told, position), transfer(settled, 0)), position, 60, List.of(slots));
  }

  private static Exhibit unkept(long key, Slot... rows) {
    return new LostMarker(key, 70, 40, 60, List.of(rows));
  }
}
