package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.Outcome.ABORTED;
import static io.ledgerwatch.audit.Outcome.COMMITTED;
import static io.ledgerwatch.audit.judge.Court.BANK;
import static io.ledgerwatch.audit.judge.Court.COPIES;
import static io.ledgerwatch.audit.judge.Court.SLOT;
import static io.ledgerwatch.audit.judge.Court.STREAM;
import static io.ledgerwatch.audit.judge.Court.accounts;
import static io.ledgerwatch.audit.judge.Court.only;
import static io.ledgerwatch.audit.judge.Court.ruling;
import static io.ledgerwatch.audit.judge.Court.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Shown;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Write;
import io.ledgerwatch.audit.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Where the copies show one transfer. It belongs at 50, and the next heartbeat is at 60. */
class ReceiptPlacementTest {
  private static final Transfer TOLD = transfer(COMMITTED, 50);
  private static final String RECEIPT = "70 1 2 5";
  private static final Setting FED =
      new Setting(
          BANK, List.of("a", "b", "c", "follower"), true, true, List.of(), 64, List.of("follower"));

  @Test
  void aTransferIsOnEveryCopyOrOnNone() {
    assertThat(ruling(placed(TOLD, at("a", 50), at("b", 50)))).isEmpty();
    assertThat(ruling(placed(transfer(ABORTED, 0), lacks("a"), lacks("b")))).isEmpty();
    assertThat(ruling(placed(TOLD, at("a", 50), lacks("b"))))
        .isEqualTo("MISSING_COMMIT [b] OWN 50 (49,50]");
  }

  @Test
  void aCopyWhoseSlotHadTheReceiptAlreadyLacksNothing() {
    assertThat(ruling(placed(TOLD, at("a", 50), with(lacks("b"), SLOT, RECEIPT, RECEIPT))))
        .isEmpty();
  }

  @Test
  void aBorrowerThatShowsItLateShowsItsLenderToLackIt() {
    Setting lent = new Setting(BANK, COPIES, false, true, List.of("c"));

    assertThat(ruling(lent, placed(transfer(COMMITTED, 65), lacks("a"), lacks("b"), at("c", 65))))
        .isEqualTo("MISSING_COMMIT [a] OWN 65 (64,65]");
  }

  @Test
  void aCopyNeedNotHaveWhatBelongsAfterTheHeartbeat() {
    Transfer late = transfer(COMMITTED, 65);

    assertThat(ruling(placed(late, at("a", 65), lacks("b")))).isEmpty();
    assertThat(ruling(placed(late, shown("a", true, 0, write(65)), lacks("b"))))
        .startsWith("MISSING_COMMIT [b]");
  }

  @Test
  void withNoHistoryAReceiptThatShowsLaterThanItsReplyAccusesNoOtherCopy() {
    Setting byReads = new Setting(BANK, COPIES, false, false);
    Shown again = shown("a", false, 60, write(55));

    assertThat(ruling(byReads, placed(TOLD, again, lacks("b")))).isEmpty();
    assertThat(ruling(placed(TOLD, again, lacks("b")))).startsWith("MISSING_COMMIT [b]");
    assertThat(ruling(byReads, placed(transfer(COMMITTED, 0), again, lacks("b"))))
        .startsWith("MISSING_COMMIT [b]");
    assertThat(ruling(byReads, placed(TOLD, at("a", 50), lacks("b"))))
        .startsWith("MISSING_COMMIT [b]");
  }

  @Test
  void aReceiptThatMustNotBeThereHasItsKind() {
    assertThat(ruling(placed(TOLD, over(null, "70 1 2 6")))).startsWith("INVENTED_COMMIT [b]");
    assertThat(ruling(placed(transfer(ABORTED, 0), at("b", 50)))).startsWith("ABORTED_COMMIT [b]");
    assertThat(ruling(placed(TOLD, over(RECEIPT, RECEIPT)))).startsWith("REPEATED_COMMIT [b]");
    assertThat(ruling(placed(TOLD, over("70 7 0 0", RECEIPT)))).startsWith("ABORTED_COMMIT [b]");
    assertThat(ruling(placed(TOLD, over("6 1 2 5", RECEIPT)))).isEmpty();
    assertThat(ruling(placed(TOLD, shown("b", true, 60, write(50), write(55)))))
        .isEqualTo("REPEATED_COMMIT [b] OWN 55 (54,55]");
  }

  @Test
  void aSettlementByTheOneCopyThatSkippedTheCommitDoesNotAccuseTheOthers() {
    Transfer settled = new Transfer(STREAM, 70, 1, 2, 5, ABORTED, 0, true);

    assertThat(ruling(placed(settled, at("a", 50), at("b", 50), lacks("c"))))
        .isEqualTo("MISSING_COMMIT [c] OWN 50 (49,50]");
    assertThat(ruling(placed(settled, at("a", 50), lacks("b"), lacks("c"))))
        .startsWith("ABORTED_COMMIT [a]");
    assertThat(ruling(placed(settled, at("a", 50), lacks("b")))).startsWith("ABORTED_COMMIT [a]");
    assertThat(ruling(placed(transfer(ABORTED, 0), at("a", 50), at("b", 50), lacks("c"))))
        .startsWith("ABORTED_COMMIT [a]");
  }

  @Test
  void aFollowerAloneIsBelievedOnlyWithTheLogOrWithMostMembersAway() {
    Transfer drawn = Transfer.unknown(STREAM, new Workload(BANK).draw(STREAM, 70));
    Write write = new Write(50, 50, new Change(50, SLOT, null, drawn.receipt().text()));
    Shown follower = shown("follower", true, 60, write);

    assertThat(ruling(FED, placed(null, lacks("a"), lacks("b"), follower)))
        .startsWith("INVENTED_COMMIT [follower]");
    assertThat(ruling(FED, placed(drawn, lacks("a"), lacks("b"), follower)))
        .startsWith("MISSING_COMMIT [a]");
    assertThat(ruling(FED, placed(null, lacks("a"), follower))).startsWith("MISSING_COMMIT [a]");
    assertThat(ruling(FED, placed(null, lacks("a"), shown("b", true, 60, write), follower)))
        .isEqualTo("MISSING_COMMIT [a] OWN 50 (49,50]");
  }

  @Test
  void mostMembersGiveTheVersionAndTheReplyBreaksATie() {
    assertThat(ruling(placed(transfer(COMMITTED, 52), at("a", 52), at("b", 50), at("c", 50))))
        .isEqualTo("MISPLACED_COMMIT [a] OWN 50 (49,50]");
    assertThat(ruling(placed(transfer(COMMITTED, 52), at("a", 50), at("b", 52))))
        .isEqualTo("MISPLACED_COMMIT [a] OWN 50 (49,50]");
    assertThat(ruling(placed(transfer(COMMITTED, 52), at("a", 65), at("b", 52))))
        .isEqualTo("MISPLACED_COMMIT [a] OWN 52 (51,52]");
  }

  @Test
  void aFollowerThatRepeatsAMemberHasNoVoteAndNoBlame() {
    assertThat(ruling(FED, placed(TOLD, at("a", 48), at("b", 50), at("follower", 48))))
        .isEqualTo("MISPLACED_COMMIT [a] OWN 48 (47,48]");
    assertThat(ruling(FED, placed(TOLD, at("b", 50), at("follower", 48))))
        .isEqualTo("MISPLACED_COMMIT [follower] OWN 48 (47,48]");
    assertThat(ruling(FED, placed(transfer(COMMITTED, 48), at("b", 50), at("follower", 50))))
        .isEqualTo(
            "MISPLACED_COMMIT [b] OWN 48 (47,48]; MISPLACED_COMMIT [follower] OWN 48 (47,48]");
  }

  @Test
  void aCopyWhoseHeartbeatHasSlippedAsFarIsRenumbered() {
    assertThat(ruling(placed(TOLD, at("a", 50), shown("b", true, 59, write(49)))))
        .isEqualTo("RENUMBERED [b] OWN 50 (49,50]");
    assertThat(ruling(placed(TOLD, at("a", 50), shown("b", true, 0, write(49)))))
        .isEqualTo("RENUMBERED [b] OWN 50 (49,50]");
    assertThat(ruling(placed(TOLD, at("a", 50), at("b", 49))))
        .isEqualTo("MISPLACED_COMMIT [b] OWN 49 (48,49]");
  }

  @Test
  void onlyAReplyThatGaveAVersionBindsTheCopies() {
    assertThat(ruling(placed(TOLD, at("a", 52)))).isEqualTo("MISPLACED_COMMIT [a] OWN 50 (49,50]");
    assertThat(ruling(placed(transfer(COMMITTED, 0), at("a", 52)))).isEmpty();
    assertThat(ruling(placed(new Transfer(STREAM, 70, 1, 2, 5, COMMITTED, 50, true), at("a", 52))))
        .isEmpty();
  }

  @Test
  void aCopyWithNumbersOfItsOwnIsHeldOnlyToItsSideOfTheHeartbeat() {
    Shown before = shown("b", false, 900, new Write(50, 50, slot(800)));
    Shown after = shown("b", false, 900, new Write(55, 55, slot(950)));

    assertThat(ruling(placed(TOLD, at("a", 50), before))).isEmpty();
    assertThat(ruling(placed(TOLD, before))).isEmpty();
    assertThat(ruling(placed(TOLD, at("a", 50), after)))
        .isEqualTo("MISPLACED_COMMIT [b] OWN 50 (49,50]");
    assertThat(only(placed(TOLD, at("a", 50), after)).examined()).containsExactly("a", "b");
    assertThat(only(placed(TOLD, at("a", 52), before)).examined()).containsExactly("a");
    assertThat(only(placed(TOLD, lacks("a"), before)).examined()).containsExactly("a", "b");
  }

  @Test
  void aCommitThatSuchACopyMovedIsNamedButNotProvenFirst() {
    Shown after = shown("b", false, 900, new Write(55, 55, slot(950)));
    Finding entry = finding(placed(TOLD, at("a", 50), after));

    assertThat(entry.firstBadCommit()).isEqualTo(50);
    assertThat(entry.firstProven()).isFalse();
    assertThat(entry.goodThrough()).isZero();
    assertThat(entry.summary()).contains("earlier commits may be out of order too");
  }

  @Test
  void aSkipOnSuchACopyIsProvenFirstAndSoIsAMoveOnACopyWithTheMembersNumbers() {
    Shown inPlace = shown("c", false, 900, new Write(50, 50, slot(800)));

    assertThat(
            List.of(
                finding(placed(TOLD, at("a", 50), shown("b", false, 900))),
                finding(placed(TOLD, at("a", 50), at("b", 52), inPlace))))
        .allSatisfy(
            entry -> {
              assertThat(entry.firstProven()).isTrue();
              assertThat(entry.goodThrough()).isEqualTo(49);
              assertThat(entry.summary()).doesNotContain("out of order");
            });
  }

  @Test
  void suchACopyThatIsEarlyIsWrongFromWhereTheMembersPlaceIt() {
    Transfer late = transfer(COMMITTED, 65);

    assertThat(
            ruling(placed(late, at("a", 65), shown("b", false, 900, new Write(55, 55, slot(800))))))
        .isEqualTo("MISPLACED_COMMIT [b] OWN 55 (54,55]");
    assertThat(
            ruling(
                placed(late, at("a", 65), shown("b", false, 900, new Write(55, 800, slot(800))))))
        .isEqualTo("MISPLACED_COMMIT [b] OWN 65 (64,65]");
  }

  @Test
  void besideSuchAMemberAFollowersNumbersBindNothing() {
    Shown member = shown("a", false, 900, new Write(50, 50, slot(800)));

    assertThat(ruling(FED, placed(TOLD, member, at("follower", 52)))).isEmpty();
    assertThat(ruling(FED, placed(TOLD, member, at("follower", 65))))
        .startsWith("MISPLACED_COMMIT [follower]");
  }

  @Test
  void withNoNumbersMostCopiesGiveTheSide() {
    Shown early = shown("a", false, 60, write(50));
    Shown late = shown("b", false, 60, write(65));

    assertThat(ruling(placed(TOLD, early, late, shown("c", false, 60, write(66)))))
        .isEqualTo("MISPLACED_COMMIT [a] OWN 50 (49,50]");
  }

  @Test
  void aVersionThatNoMemberShowsIsCalledTheCopysOwn() {
    Shown own = shown("b", false, 900, new Write(40, 800, slot(800)));

    assertThat(only(placed(transfer(ABORTED, 0), own)).remark())
        .isEqualTo("That version is b's own.");
    assertThat(only(placed(transfer(ABORTED, 0), at("b", 50))).remark()).isEmpty();
  }

  @Test
  void aCopyThatHeldOtherRowsHadGoneWrongBefore() {
    Shown has = with(at("a", 50), 1, "100", "95");

    assertThat(only(placed(TOLD, has, with(lacks("b"), 1, "90", "90"))).blame())
        .isEqualTo(Anomaly.Blame.INHERITED);
    assertThat(only(placed(TOLD, has, with(lacks("b"), 1, "100", "100"))).blame())
        .isEqualTo(Anomaly.Blame.OWN);
    assertThat(only(placed(TOLD, with(has, 1, "90", "85"), lacks("b"))).blame())
        .isEqualTo(Anomaly.Blame.OWN);
    assertThat(only(placed(TOLD, has, with(lacks("b"), 2, "90", "90"))).blame())
        .isEqualTo(Anomaly.Blame.OWN);
    assertThat(only(placed(TOLD, has, with(shown("b", false, 60), 1, "90", "90"))).blame())
        .isEqualTo(Anomaly.Blame.OWN);
    assertThat(
            only(placed(TOLD, with(has, 2, "90", "95"), with(lacks("b"), 1, "90", "90"))).blame())
        .isEqualTo(Anomaly.Blame.INHERITED);
    assertThat(
            only(placed(
                    TOLD,
                    with(over(RECEIPT, RECEIPT), 1, "95", "90"),
                    with(lacks("c"), 1, "7", "7")))
                .blame())
        .isEqualTo(Anomaly.Blame.OWN);
  }

  @Test
  void theRightBalanceIsWithTheTransferOnlyWhereItIsOwed() {
    Shown has = with(at("a", 50), 1, "100", "95");
    Shown slipped = with(shown("b", true, 59, write(49)), 1, "80", "75");
    Change astray = new Change(50, SLOT + 1, null, RECEIPT);

    assertThat(accounts(only(placed(TOLD, with(lacks("b"), 1, "100", "100"), has))))
        .isEqualTo("1=95 {b=100, a=95}; 2=null {}");
    assertThat(accounts(only(placed(transfer(ABORTED, 0), has)))).startsWith("1=100 {a=95}");
    assertThat(accounts(only(placed(TOLD, has, slipped)))).startsWith("1=75 {a=95, b=75}");
    assertThat(accounts(only(placed(TOLD, has, shown("b", true, 59, write(49))))))
        .startsWith("1=95 {a=95}");
    assertThat(
            accounts(
                only(
                    FED,
                    placed(
                        TOLD,
                        with(shown("b", true, 60, new Write(50, 50, astray)), 1, "100", "95")))))
        .startsWith("1=95 {b=95}");
  }

  @Test
  void noBalanceIsGivenThatOnlyTheWrongWriteShows() {
    assertThat(accounts(only(placed(TOLD, with(at("a", 52), 1, "100", "95")))))
        .startsWith("1=null");
    assertThat(accounts(only(placed(TOLD, with(over(RECEIPT, RECEIPT), 1, "95", "95")))))
        .startsWith("1=null");
    assertThat(accounts(only(placed(TOLD, with(over(RECEIPT, RECEIPT), 1, "95", "90")))))
        .startsWith("1=95");
    assertThat(accounts(only(placed(transfer(ABORTED, 0), with(at("a", 50), 1, "x", "95")))))
        .startsWith("1=null");
  }

  private static Finding finding(Exhibit exhibit) {
    List<Filing> filings = List.of(Court.entry(exhibit).getValue());
    return Grouping.entries(new Judge(Court.PLAIN), filings, SearchExtent.through(COPIES, 60))
        .get(0)
        .finding();
  }

  private static Exhibit placed(Transfer logged, Shown... copies) {
    return new PlacementExhibit(new TransferId(STREAM, 70), logged, List.of(copies));
  }

  private static Change slot(long own) {
    return new Change(own, SLOT, null, RECEIPT);
  }

  private static Write write(long position) {
    return new Write(position, position, slot(position));
  }

  private static Shown shown(String copy, boolean numbered, long heartbeatAt, Write... writes) {
    return new Shown(copy, numbered, heartbeatAt, List.of(writes), List.of());
  }

  private static Shown at(String copy, long position) {
    return shown(copy, true, 60, write(position));
  }

  private static Shown lacks(String copy) {
    return shown(copy, true, 60);
  }

  private static Shown over(String before, String after) {
    return shown("b", true, 60, new Write(50, 50, new Change(50, SLOT, before, after)));
  }

  private static Shown with(Shown shown, long account, String before, String after) {
    List<Change> rows = new ArrayList<>(shown.rows());
    rows.add(new Change(50, account, before, after));
    return new Shown(shown.copy(), shown.numbered(), shown.heartbeatAt(), shown.receipts(), rows);
  }
}
