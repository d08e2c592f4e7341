package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.util.List;
import org.junit.jupiter.api.Test;

/** With no row history, reads of the copy b alone show a receipt at version 200. */
class ReceiptSeenAgainTest {
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 99, 9900, 0, 5), List.of("a", "b"), false, false));

  @Test
  void theOthersDoNotLackATransferThatWasAcknowledgedBeforeTheWindow() {
    assertThat(blamedIfTold(200)).containsExactly("a");
    assertThat(blamedIfTold(90)).isEmpty();
  }

  private static List<String> blamedIfTold(long version) {
    Transfer told = new Transfer(1, 64, 3, 4, 5, Outcome.COMMITTED, version, false);
    Exhibit.Change slot =
        new Exhibit.Change(200, Streams.slotKey(1, 64, 64), "0 1 2 3", "64 3 4 5");
    List<PlacementExhibit.Shown> copies =
        List.of(
            new PlacementExhibit.Shown("a", false, 200, List.of(), List.of()),
            new PlacementExhibit.Shown(
                "b", false, 200, List.of(new PlacementExhibit.Write(200, 200, slot)), List.of()));
    return JUDGE.anomalies(new PlacementExhibit(TransferId.of(told), told, copies)).stream()
        .flatMap(anomaly -> anomaly.copies().stream())
        .toList();
  }
}
