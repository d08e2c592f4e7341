package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.MemberRollback;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.exhibit.Retraction;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The member c seemed to have lost the transfer at 51. */
class RetractionTest {
  private static final Judge JUDGE = new Judge(Court.PLAIN);
  private static final Transfer FIRST = Court.transfer(Outcome.COMMITTED, 51);
  private static final Exhibit LAPSE =
      new MemberRollback(
          "c",
          90,
          FIRST,
          51,
          true,
          Map.of("a", 71L, "b", 71L, "c", 0L),
          95,
          null,
          true,
          new Finding.Lost(30, 150, true),
          true,
          false);
  static final Exhibit MISREAD =
      new ReadsExhibit(
          new WrongReads(
              "c",
              1,
              0,
              List.of(
                  new WrongReads.Row(WrongReads.How.HISTORY, Court.SLOT, 93, null, "70 1 2 5"))),
          92,
          93);

  @Test
  void theLossFallsWithItsReadInAnyOrder() {
    assertThat(ids(JUDGE, LAPSE, retraction("c", null))).containsExactly("wrong-read-99-c");
    assertThat(ids(JUDGE, retraction("c", null), LAPSE)).containsExactly("wrong-read-99-c");
  }

  @Test
  void itStandsIfOtherReadsWereWrong() {
    assertThat(ids(JUDGE, LAPSE, retraction("b", null), MISREAD)).contains("lost-history-51-c");
  }

  @Test
  void aRetractionSaysWhatContradictsTheRead() {
    assertThat(Court.only(retraction("c", null)).remark()).contains("own history");
    assertThat(Court.only(retraction("c", "70 1 2 5")).remark()).contains("\"70 1 2 5\"");
  }

  @Test
  void aWrongReadThatHasAPlaceSpeaksForIt() {
    assertThat(ids(JUDGE, retraction("c", null), MISREAD)).containsExactly("wrong-read-93-c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowIsDamagedOnceItHasOutlastedTheWrongReads(boolean listsCommits) {
    Judge judge = new Judge(new Setting(Court.BANK, Court.COPIES, false, listsCommits));
    assertThat(ids(judge, row(RowExhibit.Source.LATER_READ), MISREAD))
        .containsExactly("wrong-read-93-c");
    assertThat(ids(judge, row(RowExhibit.Source.RECOVERED_READ), MISREAD))
        .containsExactly("wrong-read-93-c", "damaged-row-95-c");
  }

  @Test
  void aHistoryThatWasWorkedOutFromWrongReadsShowsNoDamage() {
    BiPredicate<Exhibit, Anomaly> isVoid =
        ReadRule.misread(
            new Setting(Court.BANK, Court.COPIES, false, false), filed(retraction("c", null)));
    assertThat(
            Stream.of(
                    RowExhibit.Source.BEFORE,
                    RowExhibit.Source.READ,
                    RowExhibit.Source.RECOVERED_READ)
                .filter(source -> isVoid.test(row(source), Court.only(row(source)))))
        .containsExactly(RowExhibit.Source.BEFORE);
  }

  private static Exhibit row(RowExhibit.Source source) {
    return new RowExhibit(
        "c",
        7,
        List.of(
            new RowExhibit.Observation(RowExhibit.Source.CHECKED, "c", 80, true, "100"),
            new RowExhibit.Observation(source, "c", 95, true, "101")));
  }

  private static Exhibit retraction(String copy, String later) {
    return new Retraction(new Exhibit.Lack(copy, TransferId.of(FIRST)), later, 89, 99);
  }

  private static List<Filing> filed(Exhibit exhibit) {
    return List.of(Court.entry(exhibit).getValue());
  }

  private static List<String> ids(Judge judge, Exhibit... exhibits) {
    List<Filing> kept = List.of();
    for (Exhibit exhibit : exhibits) {
      kept = Filings.merge(judge, kept, filed(exhibit));
    }
    return Grouping.entries(judge, kept, SearchExtent.through(Court.COPIES, 99)).stream()
        .map(entry -> entry.finding().id())
        .toList();
  }
}
