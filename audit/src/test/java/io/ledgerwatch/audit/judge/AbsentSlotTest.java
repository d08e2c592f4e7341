package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.judge.Court.entry;
import static io.ledgerwatch.audit.judge.Court.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Copy b skips the commit that makes a slot, and then passes over every update of that row. */
class AbsentSlotTest {
  private static final Setting SETTING =
      new Setting(Court.BANK, List.of("a", "b"), false, true, List.of(), 64, List.of("b"));
  private static final Transfer SKIPPED = Court.transfer(Outcome.COMMITTED, 0);

  @Test
  void laterTransfersOfThatSlotAreNeitherAnEntryNorAStrike() {
    for (boolean placed : List.of(true, false)) {
      assertThat(
              entries(
                  lacked(SKIPPED, 50, null),
                  lacked(later(134), 80, "70 1 2 5"),
                  legs(later(134), placed)))
          .containsExactly("missing-commit x1");
    }
  }

  @Test
  void aReceiptThatAnotherSlotLacksHasItsOwnEntry() {
    assertThat(entries(lacked(SKIPPED, 50, null), legs(later(135), true)))
        .containsExactly("missing-commit x1", "missing-leg x1");
  }

  @Test
  void soHasOneInASlotThatWasThereAlready() {
    assertThat(entries(lacked(SKIPPED, 50, "6 1 2 5"), legs(later(134), true)))
        .containsExactly("missing-commit x1", "missing-leg x1");
  }

  private static Transfer later(long sequence) {
    return new Transfer(Court.STREAM, sequence, 3, 4, 5, Outcome.COMMITTED, 0, false);
  }

  private static Change receipt(Transfer transfer, long at, @Nullable String before) {
    return new Change(
        at,
        Streams.slotKey(Court.STREAM, transfer.sequence(), 64),
        before,
        transfer.receipt().text());
  }

  private static Exhibit lacked(Transfer transfer, long at, @Nullable String before) {
    List<PlacementExhibit.Write> written =
        List.of(new PlacementExhibit.Write(at, at, receipt(transfer, at, before)));
    return new PlacementExhibit(
        TransferId.of(transfer),
        transfer,
        List.of(
            new PlacementExhibit.Shown("a", true, 99, written, List.of()),
            new PlacementExhibit.Shown("b", false, 999, List.of(), List.of())));
  }

  /** It is not matched with the members' commit if one of its accounts was wrong already. */
  private static Exhibit legs(Transfer transfer, boolean placed) {
    Change slot = receipt(transfer, 80, "70 1 2 5");
    return new StepExhibit(
        "b",
        StepExhibit.Grain.POSITION,
        80,
        placed ? 80 : 900,
        placed ? List.of(3L, 4L, slot.key()) : List.of(3L, 4L),
        List.of(new Change(900, 3, placed ? "100" : "102", "95"), new Change(900, 4, "100", "105")),
        placed ? List.of(new StepExhibit.Peer("a", slot)) : List.of(),
        List.of(transfer));
  }

  private static List<String> entries(Exhibit... exhibits) {
    List<Filing> filings = Stream.of(exhibits).map(one -> Court.entry(one).getValue()).toList();
    return Grouping.entries(new Judge(SETTING), filings, SearchExtent.NONE).stream()
        .map(entry -> entry.finding().kind() + " x" + entry.finding().count())
        .toList();
  }
}
