package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.Outcome.COMMITTED;
import static io.ledgerwatch.audit.Outcome.UNKNOWN;
import static io.ledgerwatch.audit.judge.Court.MARKER;
import static io.ledgerwatch.audit.judge.Court.SLOT;
import static io.ledgerwatch.audit.judge.Court.accounts;
import static io.ledgerwatch.audit.judge.Court.only;
import static io.ledgerwatch.audit.judge.Court.ruling;
import static io.ledgerwatch.audit.judge.Court.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit.Grain;
import io.ledgerwatch.audit.exhibit.StepExhibit.Peer;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Terms;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One step of copy b at version 50, in which a transfer moves 5 from account 1 to account 2. */
class StepRuleTest {
  private static final Change RECEIPT = row(SLOT, null, "70 1 2 5");
  private static final Change DEBIT = row(1, "100", "95");
  private static final Change CREDIT = row(2, "100", "105");

  @Test
  void aWholeTransferAFenceAndAMarkerAreSound() {
    assertThat(ruling(step(RECEIPT, DEBIT, CREDIT))).isEmpty();
    assertThat(ruling(step(row(SLOT, null, "70 1 0 0"), row(MARKER, "1", "2")))).isEmpty();
    assertThat(ruling(step())).isEmpty();
  }

  @Test
  void eachWayToDifferFromTheReceiptHasItsKind() {
    assertThat(ruling(step(RECEIPT, DEBIT))).isEqualTo("MISSING_LEG [b] OWN 50 (49,50]");
    assertThat(ruling(step(RECEIPT, DEBIT, row(3, "100", "105")))).startsWith("MISPLACED_LEG");
    assertThat(ruling(step(RECEIPT, DEBIT, row(2, "100", "106")))).startsWith("WRONG_AMOUNT");
    assertThat(ruling(step(RECEIPT, DEBIT, CREDIT, row(3, "9", "9")))).startsWith("STRAY_WRITE");
    assertThat(ruling(step(RECEIPT, DEBIT, row(2, "100", "x")))).startsWith("MALFORMED_ROW");
  }

  @Test
  void aFeeIsAThirdLeg() {
    Change receipt = row(SLOT, null, "70 1 2 5 0 2");
    Change debit = row(1, "100", "93");

    assertThat(ruling(step(receipt, debit, CREDIT, row(0, "7", "9")))).isEmpty();
    assertThat(ruling(step(receipt, debit, CREDIT))).startsWith("MISSING_LEG");
    assertThat(ruling(step(receipt, DEBIT, CREDIT, row(0, "7", "9")))).startsWith("WRONG_AMOUNT");
    assertThat(ruling(step(row(SLOT, null, "70 1 2 5 2 2"), debit, row(2, "1", "8")))).isEmpty();
    assertThat(ruling(step(row(SLOT, null, "70 1 2 5 1 2"), DEBIT, CREDIT))).isEmpty();
  }

  @Test
  void aRepeatMustMoveNothing() {
    Change repeat = row(SLOT, null, "70 1 2 0 3");

    assertThat(ruling(step(repeat))).isEmpty();
    assertThat(ruling(step(repeat, DEBIT, CREDIT))).isEqualTo("REPEATED_COMMIT [b] OWN 50 (49,50]");
    assertThat(ruling(step(repeat, DEBIT, CREDIT, row(0, "1", "3")))).startsWith("REPEATED");
    assertThat(ruling(step(repeat, row(0, "100", "95"), CREDIT))).startsWith("STRAY_WRITE");
    assertThat(ruling(step(repeat, row(1, "100", "105"), CREDIT))).startsWith("STRAY_WRITE");
    assertThat(ruling(step(repeat, DEBIT, row(3, "100", "105")))).startsWith("STRAY_WRITE");
    assertThat(ruling(step(repeat, DEBIT, row(2, "100", "95")))).startsWith("STRAY_WRITE");
    assertThat(ruling(step(RECEIPT, row(1, "100", "90"), row(2, "100", "110"))))
        .startsWith("WRONG_AMOUNT");
  }

  @Test
  void ofAStoresOwnFunctionOnlyTheNetChangeIsJudged() {
    Bank bank = new Bank(7, 100, 10_000, 0, 10, new Terms(true, 0, 0, 1));
    Setting custom = new Setting(bank, Court.COPIES, false, true);

    assertThat(ruling(custom, step(RECEIPT, DEBIT, CREDIT, row(3, "9", "9")))).isEmpty();
    assertThat(ruling(custom, step(RECEIPT, DEBIT, CREDIT, row(3, "9", "8"))))
        .startsWith("STRAY_WRITE");
  }

  @Test
  void aSlotThatHoldsNoReceiptIsMalformedAndNoAccount() {
    Anomaly anomaly = only(step(row(SLOT, null, "x")));

    assertThat(anomaly.kind()).isEqualTo(Kind.MALFORMED_ROW);
    assertThat(anomaly.accounts()).isEmpty();
  }

  @Test
  void anOverdraftIsSaidToBeBelowZero() {
    Exhibit overdraft = step(RECEIPT, row(1, "3", "-2"), CREDIT);
    Judge judge = new Judge(Court.PLAIN);
    List<Filing> filings =
        Filings.merge(judge, List.of(Court.entry(overdraft).getValue()), List.of());

    Finding finding = Grouping.entries(judge, filings, SearchExtent.NONE).get(0).finding();

    assertThat(Explanation.of(finding))
        .contains("Account 1 is below zero: a transfer took more than it had. It has -2 on b.");
  }

  @Test
  void aRowThatWasNoBalanceBeforeIsNotThisStepsFault() {
    assertThat(ruling(step(RECEIPT, DEBIT, row(2, "x", "105")))).isEmpty();
  }

  @Test
  void bothLegsOfALoggedTransferWithNoReceiptLackThatReceipt() {
    assertThat(ruling(logged(transfer(COMMITTED, 50), DEBIT, CREDIT))).startsWith("MISSING_LEG");
    assertThat(ruling(step(DEBIT, CREDIT))).startsWith("STRAY_WRITE");
    assertThat(ruling(logged(transfer(COMMITTED, 50), DEBIT))).startsWith("STRAY_WRITE");
    assertThat(ruling(logged(transfer(COMMITTED, 50), DEBIT, row(2, "100", "106"))))
        .startsWith("STRAY_WRITE");
    assertThat(ruling(logged(transfer(COMMITTED, 50), DEBIT, row(3, "9", "9"))))
        .startsWith("STRAY_WRITE");
    assertThat(ruling(logged(transfer(COMMITTED, 50), row(SLOT, null, "70 1 2 4"), DEBIT, CREDIT)))
        .startsWith("WRONG_AMOUNT");
  }

  @Test
  void theLogsRecordIsGivenOnlyForTheSameReceipt() {
    Transfer record = transfer(COMMITTED, 50);

    assertThat(only(logged(record, RECEIPT, DEBIT)).transfers()).containsExactly(record);
    assertThat(only(logged(record, row(SLOT, null, "70 1 2 4"), DEBIT)).transfers())
        .extracting(Transfer::outcome)
        .containsExactly(UNKNOWN);
    assertThat(only(step(row(SLOT, null, "70 1 0 0"), DEBIT)).transfers()).isEmpty();
  }

  @Test
  void aCopyThatLacksItsPeersFenceOrMarkerHasSkippedACommit() {
    Change marker = row(MARKER, "1", "2");

    assertThat(ruling(beside(Grain.POSITION, marker)))
        .isEqualTo("MISSING_COMMIT [b] OWN 50 (49,50]");
    assertThat(ruling(beside(Grain.POSITION, marker, marker))).isEmpty();
    assertThat(ruling(beside(Grain.POSITION, DEBIT))).isEmpty();
    assertThat(accounts(only(beside(Grain.POSITION, marker)))).isEmpty();
  }

  @Test
  void theRightValueOverAWrongOneIsInherited() {
    Change over = row(2, "90", "105");

    assertThat(only(beside(Grain.POSITION, CREDIT, RECEIPT, DEBIT, over)).blame())
        .isEqualTo(Anomaly.Blame.INHERITED);
    assertThat(only(beside(Grain.POSITION, over, RECEIPT, DEBIT, over)).blame())
        .isEqualTo(Anomaly.Blame.OWN);
    assertThat(only(beside(Grain.POSITION, CREDIT, RECEIPT, DEBIT, row(2, "100", "106"))).blame())
        .isEqualTo(Anomaly.Blame.OWN);
  }

  @Test
  void besideAFaultOfItsOwnTheInheritedRowIsLeftOut() {
    Change over = row(2, "90", "105");

    assertThat(accounts(only(beside(Grain.POSITION, CREDIT, RECEIPT, row(1, "100", "94"), over))))
        .isEqualTo("1=95 {b=94}");
    assertThat(accounts(only(beside(Grain.POSITION, CREDIT, RECEIPT, DEBIT, over))))
        .isEqualTo("2=95 {b=105, a=105}");
  }

  @Test
  void aBalanceIsGivenOnlyWhereSomeAnswerShowsIt() {
    assertThat(accounts(only(step(RECEIPT, DEBIT)))).isEqualTo("2=null {}");
    assertThat(accounts(only(beside(Grain.POSITION, CREDIT, RECEIPT, DEBIT))))
        .isEqualTo("2=105 {b=100, a=105}");
    assertThat(accounts(only(beside(Grain.POSITION, row(2, "90", "105"), RECEIPT, DEBIT))))
        .isEqualTo("2=95 {b=90, a=105}");
    assertThat(accounts(only(beside(Grain.READS, row(2, "90", "105"), RECEIPT, DEBIT))))
        .isEqualTo("2=null {}");
    assertThat(accounts(only(beside(Grain.READS, CREDIT, RECEIPT, DEBIT))))
        .isEqualTo("2=105 {b=100, a=105}");
  }

  @Test
  void aLegThatOnlyAPeerListsIsMissingOnceTheRowHasBeenRead() {
    StepExhibit listed = (StepExhibit) beside(Grain.POSITION, CREDIT, RECEIPT, DEBIT);

    assertThat(only(listed.holding(List.of(row(2, "100", "100")))).blame())
        .isEqualTo(Anomaly.Blame.OWN);
    assertThat(only(listed.holding(List.of(row(3, "100", "100")))).blame())
        .isEqualTo(Anomaly.Blame.UNREAD);
    assertThat(only(((StepExhibit) step(RECEIPT, DEBIT)).holding(List.of())).blame())
        .isEqualTo(Anomaly.Blame.OWN);
  }

  @Test
  void readsAloneProveNoCommitFirstAndTellNoKindButAMalformedRow() {
    Change wrong = row(2, "100", "106");

    assertThat(ruling(beside(Grain.READS, CREDIT, RECEIPT, DEBIT)))
        .isEqualTo("WRONG_BALANCE [b] UNPROVEN 50 (49,50]");
    assertThat(ruling(beside(Grain.READS, wrong, RECEIPT, DEBIT, wrong)))
        .startsWith("WRONG_BALANCE");
    assertThat(ruling(beside(Grain.READS, CREDIT, RECEIPT, DEBIT, row(2, "100", "x"))))
        .startsWith("MALFORMED_ROW");
    assertThat(ruling(beside(Grain.READS, CREDIT, RECEIPT, DEBIT, row(2, "90", "105"))))
        .startsWith("WRONG_AMOUNT [b] INHERITED");
  }

  @Test
  void byReadsOneWrongRowOnOneCopyMayBeDamage() {
    Change wrong = row(2, "100", "106");

    assertThat(ruling(beside(Grain.READS, CREDIT, RECEIPT, DEBIT, wrong)))
        .isEqualTo("DAMAGED_ROW [b] UNPROVEN - (49,50]");
    assertThat(ruling(beside(Grain.READS, DEBIT, RECEIPT, row(1, "100", "94"), wrong)))
        .startsWith("WRONG_BALANCE");
  }

  @Test
  void afterAGapSuchARowMayHaveBeenWrongLongBeforeTheCommitThatHealedIt() {
    StepExhibit healed =
        (StepExhibit)
            beside(Grain.READS, row(2, "100", "98"), RECEIPT, DEBIT, row(2, "1100", "105"));

    assertThat(ruling(healed.followingAGap())).isEqualTo("DAMAGED_ROW [b] UNPROVEN - (0,50]");
    assertThat(only(healed.followingAGap()).remark()).contains("went unread");
    assertThat(only(healed).remark()).doesNotContain("went unread");
  }

  @Test
  void aWindowGivesBoundsAndNoneForASlot() {
    assertThat(ruling(step(row(SLOT, null, "x")))).isEqualTo("MALFORMED_ROW [b] OWN 50 (49,50]");
    assertThat(ruling(window(DEBIT))).isEqualTo("STRAY_WRITE [b] UNPROVEN - (40,50]");
    assertThat(only(window(DEBIT)).remark()).contains("between two heartbeats");
    assertThat(ruling(window(row(SLOT, null, "x"))))
        .isEqualTo("MALFORMED_ROW [b] UNPROVEN - (0,50]");
  }

  @Test
  void aCommitThatNoMemberShowsGoesByTheCopysNumber() {
    assertThat(only(at(Grain.POSITION, 40, List.of(), List.of(), DEBIT)).remark())
        .contains("b's own");
    assertThat(only(step(DEBIT)).remark()).isEmpty();
  }

  private static Change row(long key, String before, String after) {
    return new Change(50, key, before, after);
  }

  private static Exhibit step(Change... changes) {
    return at(Grain.POSITION, 50, List.of(), List.of(), changes);
  }

  private static Exhibit window(Change... changes) {
    return at(Grain.WINDOW, 40, List.of(), List.of(), changes);
  }

  private static Exhibit logged(Transfer record, Change... changes) {
    return at(Grain.POSITION, 50, List.of(), List.of(record), changes);
  }

  private static Exhibit beside(Grain grain, Change onPeer, Change... changes) {
    return at(grain, 50, List.of(new Peer("a", onPeer)), List.of(), changes);
  }

  private static Exhibit at(
      Grain grain, long position, List<Peer> peers, List<Transfer> logged, Change... changes) {
    List<Long> keys = List.of(0L, 1L, 2L, 3L, SLOT, MARKER);
    return new StepExhibit("b", grain, position, 50, keys, List.of(changes), peers, logged);
  }
}
