package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Shown;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlotEffectsTest {
  private static final Transfer SENT = new Transfer(1, 0, 3, 4, 5, Outcome.COMMITTED, 9, false);
  private static final List<Change> LEGS =
      List.of(new Change(9, 3, "100", "95"), new Change(9, 4, "100", "105"));

  @Test
  void aCommitWithNoReceiptLacksALegAndIsNotLost() {
    assertLacksOnlyItsReceipt(SENT, LEGS);
  }

  @Test
  void aFeeThatNoCopyCreditsIsToldByItsAccount() {
    Change receipt = new Change(9, Streams.slotKey(1, 0, 64), null, "0 3 4 5 1 2");
    Exhibit step =
        new StepExhibit(
            "a",
            StepExhibit.Grain.POSITION,
            9,
            9,
            List.of(1L),
            List.of(receipt),
            List.of(),
            List.of());

    assertThat(Explanation.of(findings(step).get(0))).contains("Account 1 was not written.");
  }

  @Test
  void aCommitWithAFeeAndNoReceiptLacksALegToo() {
    assertLacksOnlyItsReceipt(
        Transfer.of(1, new Receipt(0, 3, 4, 5, 0, 2, 0), Outcome.COMMITTED, 9, false),
        List.of(new Change(9, 3, "100", "93"), LEGS.get(1), new Change(9, 0, "100", "102")));
  }

  private static void assertLacksOnlyItsReceipt(Transfer sent, List<Change> legs) {
    List<Long> keys = sent.accounts();
    Exhibit step =
        new StepExhibit("a", StepExhibit.Grain.POSITION, 9, 9, keys, legs, List.of(), List.of());
    Exhibit loss =
        new LossExhibit(
            null,
            sent,
            9,
            5,
            20,
            new Finding.Lost(1, 5, true),
            List.of(new Exhibit.Slot("a", true, null)));

    assertThat(findings(step, loss))
        .singleElement()
        .returns("missing-leg", Finding::kind)
        .returns(List.of(sent), Finding::transfers)
        .returns(null, Finding::lost);
  }

  @Test
  void aSkipOnTwoFollowersIsOneEntryThoughOneOfThemIsRolledBackWrongly() {
    Change slot = new Change(9, Streams.slotKey(1, 0, 64), null, SENT.receipt().text());
    Exhibit skip =
        new PlacementExhibit(
            TransferId.of(SENT),
            SENT,
            List.of(
                new Shown("a", true, 10, List.of(new PlacementExhibit.Write(9, 9, slot)), LEGS),
                new Shown("own", false, 10, List.of(), List.of()),
                new Shown("borrower", false, 10, List.of(), List.of())));
    Exhibit row =
        new RowExhibit(
            "borrower",
            4,
            List.of(
                new Observation(Source.CHECKED, "borrower", 2, true, "100"),
                new Observation(Source.BEFORE, "borrower", 15, true, "105")));

    assertThat(findings(row)).hasSize(1);
    assertThat(findings(skip, row)).singleElement().returns("missing-commit", Finding::kind);
  }

  private static List<Finding> findings(Exhibit... exhibits) {
    Setting setting =
        new Setting(
            new Bank(1, 8, 800, 0, 5),
            List.of("a", "own", "borrower"),
            false,
            true,
            List.of("borrower"));
    List<Filing> filings =
        Stream.of(exhibits)
            .map(one -> new Filing(one, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    return Grouping.entries(new Judge(setting), filings, SearchExtent.NONE).stream()
        .map(Grouping.Entry::finding)
        .toList();
  }
}
