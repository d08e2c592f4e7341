package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.judge.Court.PLAIN;
import static io.ledgerwatch.audit.judge.Court.SLOT;
import static io.ledgerwatch.audit.judge.Court.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Shown;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Write;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** At version 50, copy a has a transfer that the others refused. */
class SkippedVersionTest {
  private static final Transfer REFUSED = Court.transfer(Outcome.ABORTED, 0);
  private static final Transfer NEXT =
      new Transfer(STREAM, 71, 3, 4, 5, Outcome.COMMITTED, 51, false);

  @Test
  void ifItSkippedWhatTheyHaveThereThatIsTheCause() {
    StepExhibit.Peer heartbeat =
        new StepExhibit.Peer("b", new Change(50, Heartbeat.KEY, null, "2 1 40"));
    Exhibit skipped =
        new StepExhibit(
            "a",
            StepExhibit.Grain.POSITION,
            50,
            50,
            List.of(Heartbeat.KEY),
            List.of(),
            List.of(heartbeat),
            List.of());

    assertThat(
            kinds(
                placed(REFUSED, has("a", 0, REFUSED, 50), lacks("b", 60)),
                skipped,
                placed(NEXT, lacks("a", 0), has("b", 60, NEXT, 51))))
        .containsExactly("missing-commit");
  }

  @Test
  void ifTheirsOnlyComesAVersionLaterTheRefusedTransferIs() {
    Transfer displaced = new Transfer(STREAM, 71, 3, 4, 5, Outcome.COMMITTED, 50, false);

    assertThat(
            kinds(
                placed(REFUSED, has("a", 61, REFUSED, 50), lacks("b", 60)),
                placed(displaced, has("a", 61, displaced, 51), has("b", 60, displaced, 50))))
        .containsExactly("aborted-commit");
  }

  @Test
  void soItIsIfTheirsWasDroppedForTheBalanceThatItLeft() {
    Transfer dropped = new Transfer(STREAM, 71, 1, 4, 5, Outcome.COMMITTED, 50, false);
    Shown refuses = new Shown("a", true, 60, List.of(), List.of(new Change(50, 1, "95", "95")));
    Shown applies =
        new Shown(
            "b",
            true,
            60,
            has("b", 60, dropped, 50).receipts(),
            List.of(new Change(50, 1, "100", "95")));

    assertThat(
            kinds(
                placed(REFUSED, has("a", 60, REFUSED, 50), lacks("b", 60)),
                placed(dropped, refuses, applies)))
        .containsExactly("aborted-commit");
  }

  private static List<String> kinds(Exhibit... exhibits) {
    List<Filing> filings = Stream.of(exhibits).map(one -> Court.entry(one).getValue()).toList();
    return Grouping.entries(new Judge(PLAIN), filings, SearchExtent.NONE).stream()
        .map(entry -> entry.finding().kind())
        .toList();
  }

  private static Exhibit placed(Transfer transfer, Shown... copies) {
    return new PlacementExhibit(TransferId.of(transfer), transfer, List.of(copies));
  }

  private static Shown has(String copy, long heartbeatAt, Transfer transfer, long at) {
    Change slot = new Change(at, SLOT + transfer.sequence() - 70, null, transfer.receipt().text());
    return new Shown(copy, true, heartbeatAt, List.of(new Write(at, at, slot)), List.of());
  }

  private static Shown lacks(String copy, long heartbeatAt) {
    return new Shown(copy, true, heartbeatAt, List.of(), List.of());
  }
}
