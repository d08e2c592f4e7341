package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.Outcome.ABORTED;
import static io.ledgerwatch.audit.Outcome.COMMITTED;
import static io.ledgerwatch.audit.Outcome.UNKNOWN;
import static io.ledgerwatch.audit.judge.Court.STREAM;
import static io.ledgerwatch.audit.judge.Court.accounts;
import static io.ledgerwatch.audit.judge.Court.entry;
import static io.ledgerwatch.audit.judge.Court.line;
import static io.ledgerwatch.audit.judge.Court.only;
import static io.ledgerwatch.audit.judge.Court.ruling;
import static io.ledgerwatch.audit.judge.Court.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch.Balance;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Slot;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit.Grain;
import io.ledgerwatch.audit.exhibit.SurvivorExhibit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Copy a as it is now, with no heartbeat to place it, and what survives a loss on it. */
class CopyStateRuleTest {
  private static final Balance RIGHT = new Balance(1, "100", -5, "95");
  private static final Balance WRONG = new Balance(1, "100", -5, "94");
  private static final Exhibit LOSS = loss(2);
  private static final Exhibit TORN = new SurvivorExhibit("a", 1, 2, List.of(WRONG), null);
  private static final String UNCHANGED = "LOST_HISTORY [a] OWN 50 (49,50]";
  private static final String WIDENED = "LOST_HISTORY [a] UNPROVEN - (0,50]";

  @Test
  void balancesMustFollowFromTheCopysOwnSlots() {
    assertThat(ruling(remains("", null, null, RIGHT))).isEmpty();
    assertThat(ruling(remains("", null, null, new Balance(1, null, 0, "7")))).isEmpty();
    assertThat(ruling(remains("", null, null, WRONG)))
        .isEqualTo("STRAY_WRITE [a] UNPROVEN - (40,60]");
    assertThat(ruling(remains("", null, null, new Balance(1, null, 0, "x"))))
        .startsWith("MALFORMED_ROW");
    assertThat(only(remains("", null, null, WRONG)).remark()).endsWith("another row.");
  }

  @Test
  void withNoEarlierRowsTheirWeightMustFollowFromItsSlots() {
    assertThat(ruling(weighed(7, 7))).isEmpty();
    assertThat(ruling(weighed(7, 8))).isEqualTo("STRAY_WRITE [a] UNPROVEN - (40,60]");
  }

  private static Exhibit weighed(long expected, long weight) {
    return new CopyStateMismatch(
        "a",
        40,
        60,
        Mishaps.NONE,
        null,
        List.of(),
        List.of(),
        new CopyStateMismatch.Weighing(expected, weight));
  }

  @Test
  void aTransferThatItSkippedIsNamedIfItTouchesEveryWrongBalance() {
    assertThat(ruling(skipped(WRONG))).isEqualTo("MISSING_COMMIT [a] UNPROVEN 50 (40,50]");
    assertThat(only(skipped(WRONG)).remark()).doesNotContain("earlier");
    Exhibit more = skipped(WRONG, new Balance(9, "100", 0, "94"));
    assertThat(ruling(more)).isEqualTo("MISSING_COMMIT [a] UNPROVEN - (40,50]");
    assertThat(only(more).remark()).contains("earlier");
    assertThat(ruling(skipped(new Balance(1, "100", 0, "x")))).startsWith("MALFORMED_ROW");
  }

  private static Exhibit skipped(Balance... balances) {
    return new CopyStateMismatch(
        "a",
        40,
        60,
        new Mishaps("halted", null),
        null,
        List.of(balances),
        List.of(transfer(COMMITTED, 50)),
        null);
  }

  @Test
  void aCommitThatItMadeByItselfIsWrongWhateverItWrote() {
    Exhibit local = remains("", new Mishaps.LocalCommit("0-2-1", 45), null);

    assertThat(ruling(local)).isEqualTo("STRAY_WRITE [a] UNPROVEN - (45,46]");
    assertThat(CopyStateRule.label(List.of(entry(LOSS).getValue(), entry(local).getValue())))
        .isEqualTo("0-2-1");
  }

  @Test
  void aLookThatPlacesTheKeptTransfersIsFullerThanOneThatGotNoHistory() {
    CopyStateMismatch.Kept named = new CopyStateMismatch.Kept(transfer(ABORTED, 0), 44, 2);
    CopyStateMismatch.Kept unplaced = new CopyStateMismatch.Kept(transfer(ABORTED, 0), 0, 2);

    assertThat(remains("voted out", null, named).fullness())
        .isGreaterThan(remains("voted out", null, unplaced).fullness());
  }

  @Test
  void anAbortedTransferConvictsOnlyACopyThatHasHalted() {
    CopyStateMismatch.Kept named = new CopyStateMismatch.Kept(transfer(ABORTED, 0), 44, 2);
    CopyStateMismatch.Kept unplaced = new CopyStateMismatch.Kept(transfer(ABORTED, 0), 0, 2);

    assertThat(ruling(remains("", null, named))).isEmpty();
    assertThat(
            ruling(
                remains(
                    "voted out", null, new CopyStateMismatch.Kept(transfer(UNKNOWN, 0), 44, 2))))
        .isEmpty();
    assertThat(ruling(remains("voted out", null, named)))
        .isEqualTo("ABORTED_COMMIT [a] OWN 44 (40,60]");
    assertThat(ruling(remains("voted out", null, unplaced)))
        .isEqualTo("ABORTED_COMMIT [a] UNPROVEN - (40,60]");
    assertThat(only(remains("voted out", null, named)).remark())
        .contains("a's own. It keeps 2 ", "voted out");
    assertThat(only(remains("voted out", null, unplaced)).remark())
        .startsWith("It keeps at least 2 ");
  }

  @Test
  void survivingBalancesThatDoNotAddUpWidenTheLossOfTheirCopy() {
    assertThat(ruling(new SurvivorExhibit("a", 1, 1, List.of(), null))).isEmpty();
    assertThat(after(entry(LOSS))).containsExactly(UNCHANGED);
    assertThat(after(entry(LOSS), entry(TORN))).containsExactly(WIDENED, WIDENED);
    assertThat(after(entry(loss(1)), entry(TORN)))
        .containsExactly("MISSING_COMMIT [a] OWN 50 (49,50]");
    assertThat(after(entry(LOSS), entry(new SurvivorExhibit("b", 1, 2, List.of(), null))))
        .containsExactly(UNCHANGED);
  }

  @Test
  void anEarlierTransferThatLacksALegIsWhereItBegins() {
    Transfer earlier = transfer(COMMITTED, 45);
    List<Map.Entry<Anomaly, Filing>> all =
        new ArrayList<>(
            List.of(entry(LOSS), entry(new SurvivorExhibit("a", 1, 2, List.of(), earlier))));
    SurvivorRule.apply(all);

    assertThat(line(all.get(0).getKey())).isEqualTo("LOST_HISTORY [a] UNPROVEN 45 (0,45]");
    assertThat(all.get(0).getKey().transfers()).containsExactly(earlier);
    assertThat(
            after(
                entry(LOSS),
                entry(new SurvivorExhibit("a", 1, 2, List.of(), transfer(COMMITTED, 55)))))
        .containsOnly(WIDENED);
  }

  @Test
  void soIsTheFirstLostOneIfOnlyLostLegsSurvived() {
    Exhibit ahead = new SurvivorExhibit("a", 1, 2, List.of(WRONG), transfer(COMMITTED, 50));

    assertThat(after(entry(LOSS), entry(ahead)))
        .containsOnly("LOST_HISTORY [a] UNPROVEN 50 (0,50]");
  }

  @Test
  void anotherFaultMayExplainThoseBalances() {
    Exhibit row = new RowExhibit("a", 1, List.of());

    assertThat(beside(Kind.DAMAGED_ROW, 45, row)).contains(UNCHANGED);
    assertThat(beside(Kind.DAMAGED_ROW, 55, row)).contains(WIDENED);
    assertThat(beside(Kind.UNDONE_COMMIT, 45, row)).contains(WIDENED);
    assertThat(beside(Kind.WRONG_READ, 45, row)).contains(WIDENED);
    assertThat(beside(Kind.STRAY_WRITE, 55, step(Grain.POSITION))).contains(UNCHANGED);
    assertThat(beside(Kind.STRAY_WRITE, 45, step(Grain.READS))).contains(WIDENED);
    assertThat(
            beside(
                Kind.SPLIT_BRAIN,
                55,
                new BranchExhibit(
                    "a",
                    3,
                    0,
                    0,
                    null,
                    null,
                    List.of(),
                    new Finding.Lost(0, 0, true),
                    0,
                    null,
                    null,
                    true,
                    null)))
        .contains(UNCHANGED);
  }

  @Test
  void soMayACommitThatWasSkippedOnThoseAccounts() {
    assertThat(
            beside(
                Kind.MISSING_COMMIT,
                55,
                new PlacementExhibit(new TransferId(STREAM, 71), null, List.of())))
        .contains(UNCHANGED);
  }

  private static List<String> beside(Kind kind, long at, Exhibit exhibit) {
    List<Finding.Account> accounts = List.of(new Finding.Account(1, null, Map.of()));
    return after(
        entry(LOSS),
        entry(TORN),
        entry(Anomaly.between(kind, "a", at - 1, at, accounts, ""), exhibit));
  }

  @SafeVarargs
  private static List<String> after(Map.Entry<Anomaly, Filing>... entries) {
    List<Map.Entry<Anomaly, Filing>> all = new ArrayList<>(List.of(entries));
    SurvivorRule.apply(all);
    return all.stream().map(entry -> line(entry.getKey())).toList();
  }

  private static Exhibit step(Grain grain) {
    return new StepExhibit("a", grain, 0, 0, List.of(), List.of(), List.of(), List.of());
  }

  private static Exhibit loss(long transfers) {
    return new LossExhibit(
        null,
        transfer(COMMITTED, 50),
        50,
        40,
        60,
        new Finding.Lost(transfers, 9, true),
        List.of(new Slot("a", true, null)));
  }

  private static Exhibit remains(
      String halt, Mishaps.LocalCommit local, CopyStateMismatch.Kept kept, Balance... balances) {
    return new CopyStateMismatch(
        "a", 40, 60, new Mishaps(halt, local, ""), kept, List.of(balances));
  }
}
