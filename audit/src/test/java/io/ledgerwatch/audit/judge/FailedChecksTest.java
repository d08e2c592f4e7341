package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.evidence.Evidence;
import io.ledgerwatch.audit.evidence.Replay;
import io.ledgerwatch.audit.exhibit.CheckExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailedChecksTest {
  private static final CheckRows ROWS =
      new CheckRows(List.of("tx", "sum"), List.of(Arrays.asList("w1-1-70\033", null)), false);

  /** A credit that is one too large, at version 50 of copy b. */
  private static final Exhibit WRONG_AMOUNT =
      new StepExhibit(
          "b",
          StepExhibit.Grain.POSITION,
          50,
          50,
          List.of(2L),
          List.of(new Change(50, Court.SLOT, null, "70 1 2 5"), new Change(50, 2, "1", "7")),
          List.of(),
          List.of());

  private static CheckExhibit failed(String check, String copy, long after, long through) {
    return new CheckExhibit(
        check, "select", copy, ROWS, after, through, through, List.of(), List.of());
  }

  /** Each must replay from its own evidence. */
  private static List<Finding> findings(Exhibit... exhibits) throws Exception {
    SearchExtent extent = SearchExtent.through(Set.copyOf(Court.COPIES), 1000);
    List<Filing> filings =
        Stream.of(exhibits)
            .map(one -> new Filing(one, Check.QUERY, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    List<Grouping.Entry> entries = Grouping.entries(new Judge(Court.PLAIN), filings, extent);
    for (Grouping.Entry entry : entries) {
      String json = Evidence.of(Court.PLAIN, extent, entry).toJson();
      assertThat(Replay.of(Evidence.parse(json)).findings()).containsExactly(entry.finding());
    }
    return entries.stream().map(Grouping.Entry::finding).toList();
  }

  @Test
  void checksThatFailTogetherAreOneEntryWithTheirRows() throws Exception {
    List<Finding> all =
        findings(failed("x", "a", 40, 60), failed("y", "b", 30, 70), failed("x", "b", 45, 55));

    assertThat(all).hasSize(1);
    assertThat(all.get(0).firstBadCommit()).isNull();
    assertThat(List.of(all.get(0).goodThrough(), all.get(0).badAt())).containsExactly(30L, 55L);
    assertThat(all.get(0).copies()).containsExactly("a", "b");
    assertThat(all.get(0).unexamined()).containsExactly("c");
    assertThat(Explanation.of(all.get(0)))
        .contains("On b, the check \"y\" gave 1 row:", "tx = \"w1-1-70?\", sum = null");
  }

  @Test
  void otherChecksAtOtherTimesOrPlacesAreOtherEntries() throws Exception {
    assertThat(findings(failed("x", "a", 40, 60), failed("y", "a", 60, 70))).hasSize(2);
    assertThat(findings(failed("x", "a", 40, 60), failed("y", "b", 40, 60)))
        .extracting(Finding::id)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void aCheckThatFailsWhereAndWhenABalanceGoesWrongIsItsEffect() throws Exception {
    assertThat(findings(failed("x", "b", 40, 60), WRONG_AMOUNT))
        .singleElement()
        .satisfies(
            one -> assertThat(one.firstBadCommit()).isEqualTo(50),
            one -> assertThat(one.checks()).hasSize(1));
    assertThat(findings(failed("x", "b", 40, 49), WRONG_AMOUNT)).hasSize(2);
    assertThat(findings(failed("x", "b", 50, 60), WRONG_AMOUNT)).hasSize(2);
    assertThat(findings(failed("x", "a", 40, 60), WRONG_AMOUNT)).hasSize(2);
  }

  @Test
  void withItsRowsTakenOutEvidenceShowsNothing() throws Exception {
    CheckRows none = new CheckRows(ROWS.columns(), List.of(), false);

    assertThat(Court.ruling(failed("x", "a", 40, 60)))
        .isEqualTo("FAILED_CHECK [a] UNPROVEN - (40,60]");

    assertThat(findings(new CheckExhibit("x", "select", "a", none, 1, 2, 3, List.of(), List.of())))
        .isEmpty();
  }
}
