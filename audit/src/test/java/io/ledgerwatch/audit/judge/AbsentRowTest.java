package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Copy b loses the row of account 7, so no later transfer can write its leg there. */
class AbsentRowTest {
  private static final Exhibit DELETED = setTo(null);

  private static Exhibit setTo(@Nullable String value) {
    return step("b", 50, List.of(7L), new Change(900, 7, "100", value));
  }

  private static Exhibit unpaid(String copy, long account, long position, long own) {
    return step(
        copy,
        position,
        List.of(1L, account, Court.SLOT),
        new Change(own, 1, "100", "95"),
        new Change(own, Court.SLOT, null, "70 1 %d 5".formatted(account)));
  }

  private static Exhibit step(String copy, long position, List<Long> keys, Change... changes) {
    return new StepExhibit(
        copy,
        StepExhibit.Grain.POSITION,
        position,
        changes[0].own(),
        keys,
        List.of(changes),
        List.of(),
        List.of());
  }

  private static List<String> entries(Exhibit... exhibits) {
    List<Filing> filings = Stream.of(exhibits).map(one -> Court.entry(one).getValue()).toList();
    return Grouping.entries(new Judge(Court.PLAIN), filings, SearchExtent.NONE).stream()
        .map(entry -> entry.finding().kind())
        .toList();
  }

  @Test
  void aDeletionExplainsALaterLeg() {
    assertThat(entries(DELETED, unpaid("b", 7, 60, 910))).containsExactly("malformed-row");
  }

  @Test
  void alsoToARowThatTheSearchDidNotKeepIfThatWasReadAsAbsent() {
    StepExhibit leg = (StepExhibit) unpaid("b", 8, 60, 910);

    assertThat(entries(DELETED, leg.holding(List.of(new Change(910, 8, null, null)))))
        .containsExactly("malformed-row");
    assertThat(entries(DELETED, leg.holding(List.of(new Change(910, 8, "3", "3"))))).hasSize(2);
  }

  @Test
  void theCopysOwnOrderDecidesWithinOnePosition() {
    assertThat(entries(DELETED, unpaid("b", 7, 50, 910))).containsExactly("malformed-row");
    assertThat(entries(DELETED, unpaid("b", 7, 50, 890))).hasSize(2);
  }

  @Test
  void aRowThatVanishedAtRestExplainsALegOnlyAfterItWasLastSeen() {
    Exhibit vanished =
        new RowExhibit(
            "b",
            7,
            List.of(
                new Observation(Source.CHECKED, "b", 40, true, "100"),
                new Observation(Source.LATER_READ, "b", 70, true, null)));

    assertThat(entries(vanished, unpaid("b", 7, 60, 910))).containsExactly("damaged-row");
    assertThat(entries(vanished, unpaid("b", 7, 30, 890))).startsWith("missing-leg");
  }

  @Test
  void anyOtherMissingLegHasItsOwnEntry() {
    assertThat(entries(DELETED, unpaid("b", 7, 40, 890))).hasSize(2);
    assertThat(entries(DELETED, unpaid("b", 8, 60, 910))).hasSize(2);
    assertThat(entries(DELETED, unpaid("c", 7, 60, 910))).hasSize(2);
    assertThat(entries(setTo("junk"), unpaid("b", 7, 60, 910))).hasSize(2);
  }
}
