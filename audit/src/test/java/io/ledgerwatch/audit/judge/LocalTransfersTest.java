package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The member b made a commit by itself after version 50, and a transfer is on one member only. */
class LocalTransfersTest {
  private static final List<String> ALL = List.of("a", "b", "c");
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 99, 9900, 0, 5), ALL, false, true));
  private static final Transfer TOLD = new Transfer(1, 0, 3, 4, 5, Outcome.COMMITTED, 0, false);
  private static final SearchExtent READ = SearchExtent.through(ALL, 70);
  private static final Exhibit LOCAL =
      new CopyStateMismatch(
          "b", 40, 41, new Mishaps("", new Mishaps.LocalCommit("102-1-1", 50)), null, List.of());

  @Test
  void theMemberThatKeptItToItselfIsBlamedAlone() {
    assertThat(findings(keptBy("b"), LOCAL))
        .singleElement()
        .satisfies(
            split -> {
              assertThat(split.kind()).isEqualTo("split-brain");
              assertThat(split.copies()).containsExactly("b");
              assertThat(split.transfers()).containsExactly(TOLD);
              assertThat(split.goodThrough()).isEqualTo(50);
            });
  }

  @Test
  void aLossThatAnotherMemberKeepsStands() {
    assertThat(findings(keptBy("c"), LOCAL)).extracting(Finding::kind).contains("lost-history");
  }

  private static Exhibit keptBy(String copy) {
    List<Exhibit.Slot> slots =
        ALL.stream()
            .map(one -> new Exhibit.Slot(one, true, one.equals(copy) ? "0 3 4 5" : null))
            .toList();
    return new LossExhibit(null, TOLD, 0, 45, 70, new Finding.Lost(1, 5, true), slots);
  }

  private static List<Finding> findings(Exhibit... exhibits) {
    List<Filing> filings =
        Stream.of(exhibits)
            .map(one -> new Filing(one, Check.LEDGER, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    return Grouping.entries(JUDGE, filings, READ).stream().map(Grouping.Entry::finding).toList();
  }
}
