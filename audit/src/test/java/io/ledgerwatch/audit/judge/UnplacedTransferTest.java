package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.judge.Court.entry;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnplacedTransferTest {
  /** Member a has heartbeats at 40 and 60, and lacks what b has between them at its own 700. */
  @Test
  void whatTheFirstMemberSkippedMayLieAnywhereInItsWindow() {
    Transfer skipped = Court.transfer(Outcome.COMMITTED, 0);
    PlacementExhibit.Write write =
        new PlacementExhibit.Write(41, 700, new Change(700, Court.SLOT, null, "70 1 2 5"));
    Exhibit exhibit =
        new PlacementExhibit(
            TransferId.of(skipped),
            skipped,
            List.of(
                new PlacementExhibit.Shown("a", false, 60, List.of(), List.of()),
                new PlacementExhibit.Shown("b", false, 800, List.of(write), List.of())));

    Finding entry =
        Grouping.entries(
                new Judge(Court.PLAIN), List.of(Court.entry(exhibit).getValue()), SearchExtent.NONE)
            .get(0)
            .finding();

    assertThat(List.of(entry.firstBadCommit(), entry.goodThrough(), entry.badAt()))
        .containsExactly(700L, 40L, 60L);
  }
}
