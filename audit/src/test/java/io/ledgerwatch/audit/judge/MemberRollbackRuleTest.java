package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.LostMarker;
import io.ledgerwatch.audit.exhibit.MemberRollback;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The member c had been checked through version 90, and now lacks the transfer at 51. */
class MemberRollbackRuleTest {
  private static final List<String> ALL = List.of("a", "b", "c");
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 99, 9900, 0, 5), ALL, false, true));
  private static final Transfer FIRST = new Transfer(1, 0, 3, 4, 5, Outcome.COMMITTED, 51, false);
  private static final Map<String, Long> KEPT = Map.of("a", 1L, "b", 1L, "c", 0L);

  @Test
  void itIsBlamedOnceItHasPassedThatVersion() {
    assertThat(findings(lapse(51, 51, KEPT, true)))
        .singleElement()
        .satisfies(
            entry -> {
              assertThat(entry.id()).isEqualTo("lost-history-51-c");
              assertThat(entry.firstProven()).isTrue();
              assertThat(entry.summary()).contains("checked through version 90, went back");
              assertThat(entry.lost()).isEqualTo(new Finding.Lost(30, 150, true));
            });
  }

  @Test
  void untilThenItMayBeCatchingUp() {
    assertThat(findings(lapse(51, 50, KEPT, true))).isEmpty();
  }

  @Test
  void oneThatNeverShowedTheTransferMayBeDeposed() {
    assertThat(findings(lapse(91, 95, KEPT, true))).isEmpty();
  }

  @Test
  void unlessItHasALaterTransferOfTheOthers() {
    Transfer later = new Transfer(2, 0, 7, 8, 5, Outcome.COMMITTED, 120, false);
    Function<Boolean, Exhibit> holding =
        shared ->
            new MemberRollback(
                "c",
                90,
                FIRST,
                91,
                true,
                KEPT,
                95,
                later,
                shared,
                new Finding.Lost(30, 150, true),
                true,
                false);
    assertThat(findings(holding.apply(true)))
        .extracting(Finding::id)
        .containsExactly("lost-history-91-c");
    assertThat(findings(holding.apply(true)).get(0).summary()).doesNotContain("went back");
    assertThat(findings(holding.apply(false))).isEmpty();
  }

  @Test
  void orLacksAHeartbeatThatItHadShown() {
    Exhibit lapse =
        new MemberRollback(
            "c",
            90,
            FIRST,
            91,
            true,
            KEPT,
            95,
            null,
            true,
            new Finding.Lost(30, 150, true),
            true,
            false);
    assertThat(findings(lapse)).extracting(Finding::id).containsExactly("lost-history-91-c");
    assertThat(findings(lapse).get(0).summary()).contains("checked through version 90, went back");
  }

  @Test
  void aLaterTransferShowsThatItWentOnToo() {
    Transfer later = new Transfer(2, 0, 7, 8, 5, Outcome.COMMITTED, 120, false);
    Finding.Lost lost = new Finding.Lost(30, 150, true);
    Exhibit lapse =
        new MemberRollback("c", 90, FIRST, 51, true, KEPT, 50, later, false, lost, true, false);

    assertThat(findings(lapse).get(0).summary()).contains("checked through version 90, went back");
  }

  @Test
  void whatNoMemberKeepsIsNotItsLossAlone() {
    assertThat(findings(lapse(51, 60, Map.of("a", 0L, "b", 0L, "c", 0L), true))).isEmpty();
  }

  @Test
  void balancesThatDoNotFollowFromItsReceiptsMayHideAnEarlierStart() {
    assertThat(findings(lapse(51, 60, KEPT, false)))
        .singleElement()
        .satisfies(
            entry -> {
              assertThat(entry.firstProven()).isFalse();
              assertThat(entry.goodThrough()).isZero();
              assertThat(entry.lost()).isEqualTo(new Finding.Lost(30, 150, false));
            });
  }

  @Test
  void theOthersHaveNotLostWhatItAloneAcknowledgedThen() {
    assertThat(findings(loss(53, "c"), lapse(51, 60, KEPT, true)))
        .extracting(Finding::id)
        .containsExactly("lost-history-51-c");
  }

  /** A heartbeat had version 50, which it then gave to a transfer that the others have at 95. */
  @Test
  void norHaveTheyMisplacedWhatItAcknowledgedAtAnEarlierVersion() {
    Transfer told = new Transfer(2, 0, 7, 8, 5, Outcome.COMMITTED, 50, false);
    Exhibit.Change slot = new Exhibit.Change(95, Streams.slotKey(2, 0, 64), null, "0 7 8 5");
    List<PlacementExhibit.Shown> shown =
        Stream.of("a", "b")
            .map(
                copy ->
                    new PlacementExhibit.Shown(
                        copy,
                        true,
                        99,
                        List.of(new PlacementExhibit.Write(95, 95, slot)),
                        List.of()))
            .toList();
    Exhibit misplaced = new PlacementExhibit(TransferId.of(told), told, shown);

    assertThat(findings(misplaced))
        .extracting(Finding::id)
        .containsExactly("misplaced-commit-50-a-b");
    assertThat(findings(misplaced, lapse(51, 60, KEPT, true)))
        .extracting(Finding::id)
        .containsExactly("lost-history-51-c");
  }

  /** It was read through 90. A heartbeat had version 94, which it gave to a later transfer. */
  @Test
  void norDoTheyLackWhatItAloneShowsThatEarly() {
    assertThat(findings(shownOnlyOn("c")))
        .extracting(Finding::id)
        .containsExactly("missing-commit-94-a-b");
    assertThat(findings(shownOnlyOn("c"), lapse(95, 99, KEPT, true, true)))
        .extracting(Finding::id)
        .containsExactly("lost-history-95-c");
    assertThat(findings(shownOnlyOn("bc"), lapse(95, 99, KEPT, true, true)))
        .extracting(Finding::id)
        .contains("missing-commit-94-a");
  }

  private static Exhibit shownOnlyOn(String copies) {
    Transfer told = new Transfer(2, 0, 7, 8, 5, Outcome.COMMITTED, 94, false);
    Exhibit.Change slot = new Exhibit.Change(94, Streams.slotKey(2, 0, 64), null, "0 7 8 5");
    List<PlacementExhibit.Write> receipt = List.of(new PlacementExhibit.Write(94, 94, slot));
    return new PlacementExhibit(
        TransferId.of(told),
        told,
        Stream.of("a", "b", "c")
            .map(
                copy ->
                    new PlacementExhibit.Shown(
                        copy, true, 99, copies.contains(copy) ? receipt : List.of(), List.of()))
            .toList());
  }

  @Test
  void aLossOfMostMembersThatBeginsThereSaysItAll() {
    assertThat(findings(loss(51, "a"), lapse(51, 60, Map.of("a", 1L, "b", 0L, "c", 0L), true)))
        .extracting(Finding::id)
        .containsExactly("lost-history-51-b-c");
  }

  @Test
  void aLaterLossOfEveryMemberIsAnotherEntry() {
    assertThat(findings(loss(95, ""), lapse(51, 60, KEPT, true)))
        .extracting(Finding::id)
        .containsExactly("lost-history-51-c", "lost-history-95-a-b-c");
  }

  @Test
  void soItIsIfThatMemberShowsNoMoreHeartbeatsAndLacksItAtTheClose() {
    assertThat(besideALossOfTheOthers(null, true))
        .containsExactly("lost-history-51-c", "lost-history-95-a-b");
    assertThat(besideALossOfTheOthers(null, false)).containsExactly("lost-history-51-c");
    assertThat(besideALossOfTheOthers("0 7 8 5", true)).containsExactly("lost-history-51-c");
  }

  @Test
  void aMarkerThatTheOthersLackMayBeItsOwn() {
    Exhibit marker =
        new LostMarker(Court.MARKER, 3, 91, 99, List.of(new Exhibit.Slot("a", true, "2")));
    assertThat(findings(marker, lapse(51, 60, KEPT, true)))
        .extracting(Finding::id)
        .containsExactly("lost-history-51-c");
  }

  @Test
  void withNoRestartAndNoHistoryOnlyLaterCommitsWithTheirBalancesShowALoss() {
    Transfer later = new Transfer(2, 0, 7, 8, 5, Outcome.COMMITTED, 120, false);

    assertThat(Court.ruling(inOneLife(later, true, 95))).startsWith("LOST_HISTORY [c]");
    assertThat(Court.ruling(inOneLife(null, true, 95)))
        .isEqualTo("WRONG_READ [c] UNPROVEN - (89,95]");
    assertThat(Court.ruling(inOneLife(later, false, 90)))
        .isEqualTo("WRONG_READ [c] UNPROVEN - (89,%d]", Finding.UNBOUNDED);
  }

  @Test
  void suchWrongReadsExplainNoLossOfTheOthers() {
    assertThat(findings(loss(96, "c"), inOneLife(null, false, 95)))
        .extracting(Finding::id)
        .containsExactlyInAnyOrder("lost-history-96-a-b", "wrong-read-95-c");
  }

  @Test
  void norIsWhatWasWorkedOutFromThemBelieved() {
    List<Exhibit.Change> gone = List.of(new Exhibit.Change(60, 3, "100", null));
    Exhibit step =
        new StepExhibit(
            "c", StepExhibit.Grain.READS, 60, 60, List.of(3L), gone, List.of(), List.of());

    assertThat(findings(step, inOneLife(null, false, 95)))
        .extracting(Finding::id)
        .containsExactly("wrong-read-95-c");
  }

  @Test
  void theyYieldToWrongReadsThatHaveAPlace() {
    assertThat(findings(RetractionTest.MISREAD, inOneLife(null, false, 95)))
        .isEqualTo(findings(RetractionTest.MISREAD));
  }

  @Test
  void aMemberThatWentBackLessFarIsBlamedWithTheOthers() {
    assertThat(Court.only(keptByOneThatWentBack(true)).copies()).containsExactly("a", "b", "c");
    assertThat(Court.only(keptByOneThatWentBack(true)).remark()).endsWith("gone from c too.");
    assertThat(Court.only(keptByOneThatWentBack(false)).copies()).containsExactly("a", "b");
    assertThat(Court.only(keptByOneThatWentBack(false)).remark()).endsWith("still on c.");
  }

  @Test
  void unlessItWentBackFirstAndTookThatTransferAlone() {
    assertThat(findings(keptByOneThatWentBack(true), lapse(51, 60, KEPT, true)))
        .extracting(Finding::id)
        .containsExactly("lost-history-51-c");
  }

  @Test
  void oneTransferThatEveryCopyLacksMayHaveBeenRolledBack() {
    List<Exhibit.Slot> slots = ALL.stream().map(one -> new Exhibit.Slot(one, true, null)).toList();
    Finding entry =
        findings(new LossExhibit(null, FIRST, 51, 45, 99, new Finding.Lost(1, 5, true), slots))
            .get(0);

    assertThat(entry.kind()).isEqualTo("missing-commit");
    assertThat(entry.summary()).endsWith("or was lost again before it was read.");
  }

  private static Exhibit keptByOneThatWentBack(boolean wentBack) {
    return ((LossExhibit) loss(53, ""))
        .seenIn(
            List.of(
                new Exhibit.Slot("a", true, null),
                new Exhibit.Slot("b", true, null),
                new Exhibit.Slot("c", false, "0 7 8 5", wentBack)));
  }

  private static Exhibit inOneLife(Transfer later, boolean whole, long passed) {
    Finding.Lost lost = new Finding.Lost(30, 150, true);
    return new MemberRollback(
        "c", 90, FIRST, 51, true, KEPT, passed, later, true, lost, whole, true);
  }

  private static Stream<String> besideALossOfTheOthers(String itsSlot, boolean exact) {
    LossExhibit loss =
        ((LossExhibit) loss(95, ""))
            .seenIn(
                List.of(
                    new Exhibit.Slot("a", true, null),
                    new Exhibit.Slot("b", true, null),
                    new Exhibit.Slot("c", false, itsSlot)));
    return findings(exact ? loss : loss.inexact(), lapse(51, 60, KEPT, true)).stream()
        .map(Finding::id);
  }

  private static Exhibit lapse(long at, long passed, Map<String, Long> reached, boolean whole) {
    return lapse(at, passed, reached, whole, false);
  }

  private static Exhibit lapse(
      long at, long passed, Map<String, Long> reached, boolean whole, boolean shared) {
    return new MemberRollback(
        "c",
        90,
        FIRST,
        at,
        true,
        reached,
        passed,
        null,
        shared,
        new Finding.Lost(30, 150, true),
        whole,
        false);
  }

  private static Exhibit loss(long at, String keeper) {
    Transfer told = new Transfer(2, 0, 7, 8, 5, Outcome.COMMITTED, at, false);
    List<Exhibit.Slot> slots =
        ALL.stream()
            .map(one -> new Exhibit.Slot(one, true, one.equals(keeper) ? "0 7 8 5" : null))
            .toList();
    return new LossExhibit(null, told, at, 45, 99, new Finding.Lost(2, 10, true), slots);
  }

  private static List<Finding> findings(Exhibit... exhibits) {
    List<Filing> filings =
        Stream.of(exhibits)
            .map(one -> new Filing(one, Check.LEDGER, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    return Grouping.entries(JUDGE, filings, SearchExtent.through(ALL, 90)).stream()
        .map(Grouping.Entry::finding)
        .toList();
  }
}
