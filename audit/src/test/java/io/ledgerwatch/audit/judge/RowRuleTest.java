package io.ledgerwatch.audit.judge;

import static io.ledgerwatch.audit.judge.Court.BANK;
import static io.ledgerwatch.audit.judge.Court.COPIES;
import static io.ledgerwatch.audit.judge.Court.accounts;
import static io.ledgerwatch.audit.judge.Court.only;
import static io.ledgerwatch.audit.judge.Court.ruling;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What copy b said of account 1 over time. */
class RowRuleTest {
  private static final Setting BORROWING = new Setting(BANK, COPIES, false, true, List.of("b"));
  private static final Observation CHECKED = seen(Source.CHECKED, 10, "100");
  private static final Observation BEFORE = seen(Source.BEFORE, 19, "100");
  private static final Observation AFTER = seen(Source.AFTER, 20, "95");

  @Test
  void onlyDamageAfterAGapSaysThatTheCopyMayHaveBeenRestored() {
    Observation replaced = seen(Source.BEFORE, 29, "7");
    Observation left = seen(Source.AFTER, 30, "2");

    assertThat(only(row(seen(Source.ACROSS_A_GAP, 10, "100"), replaced, left)).remark())
        .contains("last seen right at version 10");
    assertThat(only(row(seen(Source.CHECKED, 10, "100"), replaced, left)).remark()).isEmpty();
  }

  @Test
  void aRowThatChangesOnlyByCommitsIsSound() {
    assertThat(ruling(row(CHECKED, BEFORE, AFTER, seen(Source.READ, 25, "95")))).isEmpty();
    assertThat(ruling(row(CHECKED, seen(Source.CHECKED, 30, "7"), seen(Source.READ, 35, "7"))))
        .isEmpty();
  }

  @Test
  void aValueThatTheNextChangeReplacedWasStored() {
    Exhibit row =
        row(
            CHECKED,
            BEFORE,
            AFTER,
            seen(Source.READ, 25, "8"),
            seen(Source.BEFORE, 29, "7"),
            seen(Source.AFTER, 30, "2"));

    assertThat(ruling(row)).isEqualTo("DAMAGED_ROW [b] UNPROVEN - (20,29]");
    assertThat(accounts(only(row))).isEqualTo("1=95 {b=7}");
    assertThat(ruling(BORROWING, row)).isEqualTo("DAMAGED_ROW [b] UNPROVEN - (10,29]");
  }

  @Test
  void aValueThatLastsIsStoredIfReadsCanBeBelieved() {
    assertThat(ruling(row(CHECKED, seen(Source.READ, 25, "7"), seen(Source.LATER_READ, 40, "7"))))
        .isEqualTo("DAMAGED_ROW [b] BY_READS - (10,25]");
  }

  @Test
  void aReadThatWasRolledBackIsDatedByWhenItWasMade() {
    List<Observation> read = List.of(CHECKED, seen(Source.READ, 25, "7"));
    List<Observation> replaced =
        List.of(CHECKED, seen(Source.BEFORE, 29, "7"), seen(Source.AFTER, 29, "2"));

    assertThat(badAt(new RowExhibit("b", 1, read))).isEqualTo(25);
    assertThat(badAt(new RowExhibit("b", 1, read, 33L))).isEqualTo(33);
    assertThat(badAt(new RowExhibit("b", 1, replaced, 33L))).isEqualTo(29);
  }

  @Test
  void aRowThatIsWrongOnTwoCopiesIsDatedByTheEarlierReadWhateverTheirNames() {
    assertThat(badAt(readBy("a", 33), readBy("b", 34))).isEqualTo(33);
    assertThat(badAt(readBy("a", 34), readBy("b", 33))).isEqualTo(33);
  }

  private static Exhibit readBy(String copy, long position) {
    List<Observation> seen =
        List.of(
            new Observation(Source.CHECKED, copy, 10, true, "100"),
            new Observation(Source.READ, copy, 25, true, "7"),
            new Observation(Source.LATER_READ, copy, 40, true, "7"));
    return new RowExhibit(copy, 1, seen, position);
  }

  @Test
  void anyOtherWrongValueIsAWrongRead() {
    Exhibit once = row(CHECKED, seen(Source.READ, 25, "7"));
    Exhibit takenBack =
        row(CHECKED, seen(Source.READ, 25, "7"), seen(Source.LATER_READ, 40, "100"));

    assertThat(ruling(takenBack)).isEqualTo("WRONG_READ [b] UNPROVEN - (24,25]");
    assertThat(ruling(BORROWING, takenBack)).isEqualTo("WRONG_READ [b] UNPROVEN - (10,25]");
    assertThat(only(takenBack).remark()).isEmpty();
    assertThat(only(once).remark()).contains("not known yet");
  }

  @Test
  void aRowThatIsWrongAfterAGapHasNoLowerBoundEvenIfItIsRightLater() {
    Observation sound = new Observation(Source.ACROSS_A_GAP, "a", 10, true, "100");
    Observation wrong = seen(Source.READ, 25, "7");

    assertThat(ruling(row(sound, wrong))).isEqualTo("WRONG_READ [b] UNPROVEN - (10,25]");
    assertThat(ruling(row(sound, wrong, seen(Source.LATER_READ, 40, "100"))))
        .isEqualTo("WRONG_READ [b] UNPROVEN - (10,25]");
    assertThat(ruling(row(sound, seen(Source.BEFORE, 29, "7"), seen(Source.AFTER, 30, "2"))))
        .isEqualTo("DAMAGED_ROW [b] UNPROVEN - (0,29]");
    assertThat(only(row(sound, seen(Source.BEFORE, 29, "7"), seen(Source.AFTER, 30, "2"))).remark())
        .contains("last seen right at version 10");
  }

  @Test
  void theValueFromBeforeACommitUndoesThatCommit() {
    Observation back = seen(Source.BEFORE, 29, "100");
    Observation nearby = new Observation(Source.AFTER, "b", 20, false, "95");

    assertThat(ruling(row(CHECKED, BEFORE, AFTER, back)))
        .isEqualTo("UNDONE_COMMIT [b] UNPROVEN 20 (19,20]");
    assertThat(ruling(row(CHECKED, BEFORE, nearby, back))).startsWith("DAMAGED_ROW");
    assertThat(ruling(row(AFTER, back))).startsWith("DAMAGED_ROW");
    assertThat(ruling(row(CHECKED, seen(Source.CHECKED, 20, "95"), back)))
        .startsWith("DAMAGED_ROW");
  }

  @Test
  void anOpeningIsTheBankAndNoMore() {
    Observation wrong = seen(Source.OPENING, 5, "7");
    Exhibit beyond = new RowExhibit("b", 100, List.of(seen(Source.OPENING, 5, "100")));

    assertThat(ruling(row(seen(Source.OPENING, 5, "100")))).isEmpty();
    assertThat(ruling(row(wrong))).isEqualTo("BAD_OPENING [b] UNPROVEN - (0,5]");
    assertThat(ruling(row(wrong, seen(Source.LATER_READ, 6, "100")))).startsWith("WRONG_READ");
    assertThat(accounts(only(beyond))).isEqualTo("100=null {b=100}");
  }

  @Test
  void twoListsOfOneStretchMustAgree() {
    List<Change> some = List.of(new Change(20, 1, "100", "95"));

    assertThat(ruling(new ListingExhibit("b", 10, 30, some, some))).isEmpty();
    assertThat(ruling(new ListingExhibit("b", 10, 30, some, List.of())))
        .isEqualTo("WRONG_READ [b] UNPROVEN - (10,30]");
  }

  private static long badAt(Exhibit... rows) {
    List<Filing> filed = Stream.of(rows).map(row -> Court.entry(row).getValue()).toList();
    return Grouping.entries(new Judge(Court.PLAIN), filed, SearchExtent.through(COPIES, 90))
        .get(0)
        .finding()
        .badAt();
  }

  private static Observation seen(Source source, long position, String value) {
    return new Observation(source, "b", position, true, value);
  }

  private static Exhibit row(Observation... observations) {
    return new RowExhibit("b", 1, List.of(observations));
  }
}
