package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.evidence.Evidence;
import io.ledgerwatch.audit.evidence.Replay;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnlistedRuleTest {
  private static final Judge JUDGE = new Judge(Court.PLAIN);
  private static final Transfer FIVE =
      new Transfer(Court.STREAM, 70, 1, 2, 5, Outcome.UNKNOWN, 0, false);

  @Test
  void rowsThatMovedByTheLegsOfATransferThatIsNotListedAreThatCommitAndNoDamage() throws Exception {
    Finding found =
        finding(
            row(1, Source.BEFORE, "95").changedBy(FIVE),
            row(2, Source.BEFORE, "105").changedBy(FIVE));

    assertThat(found.kind()).isEqualTo("unlisted-commit");
    assertThat(found.transfers()).containsExactly(FIVE);
    assertThat(found.accounts()).isEmpty();
    assertThat(found.firstBadCommit()).isNull();
    assertThat(List.of(found.goodThrough(), found.badAt(), found.count()))
        .containsExactly(10L, 29L, 1L);
  }

  @Test
  void aRowThatMovedByAnotherAmountStaysDamaged() throws Exception {
    assertThat(finding(row(1, Source.BEFORE, "105").changedBy(FIVE)).kind())
        .isEqualTo("damaged-row");
  }

  @Test
  void aTransferExplainsOnlyItsOwnAccountsAndOnlyWhatIsStored() {
    assertThat(UnlistedRule.explains(JUDGE, FIVE, row(1, Source.BEFORE, "95"))).isTrue();
    assertThat(UnlistedRule.explains(JUDGE, FIVE, row(3, Source.BEFORE, "95"))).isFalse();
    assertThat(UnlistedRule.explains(JUDGE, FIVE, row(1, Source.READ, "95"))).isFalse();
  }

  @Test
  void aTransferDoesNotExplainARowThatShouldNotExist() {
    RowExhibit added =
        new RowExhibit(
            "b",
            2,
            List.of(
                new Observation(Source.CHECKED, "b", 10, true, null),
                new Observation(Source.BEFORE, "b", 29, true, "5")));

    assertThat(UnlistedRule.explains(JUDGE, FIVE, added)).isFalse();
  }

  private static RowExhibit row(long account, Source source, String value) {
    return new RowExhibit(
        "b",
        account,
        List.of(
            new Observation(Source.CHECKED, "b", 10, true, "100"),
            new Observation(source, "b", 29, true, value)));
  }

  /** It must replay from its own evidence. */
  private static Finding finding(RowExhibit... rows) throws Exception {
    SearchExtent extent = SearchExtent.through(Set.copyOf(Court.COPIES), 1000);
    List<Grouping.Entry> entries =
        Grouping.entries(
            JUDGE,
            Stream.of(rows)
                .map(row -> new Filing(row, Check.TOTAL, Instant.EPOCH, Instant.EPOCH, List.of()))
                .toList(),
            extent);
    assertThat(entries).hasSize(1);
    Evidence saved = Evidence.parse(Evidence.of(Court.PLAIN, extent, entries.get(0)).toJson());
    assertThat(Replay.of(saved).findings()).containsExactly(entries.get(0).finding());
    return entries.get(0).finding();
  }
}
