package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.search.CapturedHistory;
import io.ledgerwatch.audit.search.WindowSearch;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LentStepTest {
  /** The commit adds a row, and shares version 50 with a heartbeat. */
  @Test
  void aBorrowerDoesNotBlurTheCommitThatItWasLent() {
    Setting setting = new Setting(Court.BANK, List.of("a", "f"), false, true, List.of("f"));
    WindowSearch search =
        new WindowSearch(Court.BANK, List.of(side("a"), side("f")), 40, List.of(), Set.of());
    List<Filing> filings =
        search.exhibits(List.of(), new CapturedHistory(new Capture())).stream()
            .map(one -> Court.entry(one).getValue())
            .toList();

    assertThat(Grouping.entries(new Judge(setting), filings, SearchExtent.NONE))
        .extracting(entry -> entry.finding().firstBadCommit())
        .containsExactly(50L);
  }

  private static WindowSearch.Side side(String copy) {
    Changes changes = new Changes(2);
    changes.add(50, Court.BANK.accounts(), null, Decimal.bytes(0));
    changes.add(50, Heartbeat.KEY, null, new Heartbeat(5, 1, 40).bytes());
    CapturedHistory history = new CapturedHistory(new Capture(List.of(), List.of(changes)));
    return new WindowSearch.Side(
        copy, history, StepExhibit.Grain.POSITION, true, true, copy.equals("f"), 50, List.of());
  }
}
