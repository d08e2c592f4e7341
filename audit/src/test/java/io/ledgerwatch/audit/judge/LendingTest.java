package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.NumberingExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The copy f borrows the history of a, the first of three members. */
class LendingTest {
  private static final List<String> ALL = List.of("a", "b", "c", "f");
  private static final Setting SETTING =
      new Setting(Court.BANK, ALL, false, true, List.of("f"), 64, List.of("f"));

  @Test
  void whatTheLenderAloneGetsWrongLeavesItsBorrowerUnexamined() {
    assertThat(entries(stray("a"), stray("f"), wrongRow(3, 40)))
        .containsExactly("stray-write [a] unexamined [f]");
  }

  @Test
  void whatEveryMemberGetsWrongIsTheBorrowersToo() {
    assertThat(entries(stray("a"), stray("b"), stray("c"), stray("f")))
        .containsExactly("stray-write [a, b, c, f] unexamined []");
  }

  @Test
  void aRowThatWasReadThroughAWrongLenderCountsAtNoPosition() {
    assertThat(entries(stray("a"), wrongRow(9, 40), wrongRow(8, 60)))
        .containsExactly("stray-write [a] unexamined [f]");
  }

  @Test
  void aRowThatWasReadThroughASoundMemberCountsHoweverManyFaultsTheLenderHas() {
    assertThat(
            entries(
                stray("a"),
                stray("a", 51),
                stray("a", 52),
                stray("a", 53),
                wrongRow(9, 60).lentBy("b")))
        .containsExactly("damaged-row [f] unexamined []", "stray-write [a] unexamined [f]");
  }

  @Test
  void aRowInWhichTheLenderIsWrongTooGetsNoEntryOfItsOwn() {
    assertThat(entries(stray("a"), wrongRow(3, 60).lentBy("b")))
        .containsExactly("stray-write [a] unexamined [f]");
  }

  @Test
  void aRowDoesNotCountIfTheSecondLenderIsWrongToo() {
    assertThat(entries(stray("a"), stray("b", 55), wrongRow(9, 60).lentBy("b")))
        .noneMatch(entry -> entry.startsWith("damaged-row"));
  }

  @Test
  void aCommitThatEveryCopyLacksHidesNoWrongRow() {
    List<Exhibit.Slot> slots = ALL.stream().map(one -> new Exhibit.Slot(one, true, null)).toList();
    Exhibit loss =
        new LossExhibit(
            null,
            Court.transfer(Outcome.COMMITTED, 37),
            37,
            10,
            99,
            new Finding.Lost(1, 5, true),
            slots);

    assertThat(entries(loss, wrongRow(9, 60)))
        .containsExactly(
            "damaged-row [f] unexamined []", "missing-commit [a, b, c, f] unexamined []");
  }

  @Test
  void aWrongRowThatHealedIsNoOtherFaultThanOneThatLasted() {
    List<Observation> once = wrongRow(5, 40).observations().subList(0, 2);
    Exhibit lasted =
        wrongRow(9, 60).with(List.of(new Observation(Source.RECOVERED_READ, "f", 70, true, "7")));
    Exhibit healed =
        new RowExhibit(
            "f", 5, List.of(new Observation(Source.CHECKED, "f", 5, true, "100"), once.get(1)));

    assertThat(entries(healed, lasted)).hasSize(1);
  }

  @Test
  void whatItSeemsToWriteAfterALossIsNoSecondFault() {
    List<Exhibit.Slot> slots = ALL.stream().map(one -> new Exhibit.Slot(one, true, null)).toList();
    Exhibit loss =
        new LossExhibit(
            null,
            Court.transfer(Outcome.COMMITTED, 50),
            50,
            10,
            99,
            new Finding.Lost(14, 46, true),
            slots);

    assertThat(entries(loss, stray("f", 51))).hasSize(1);
  }

  @Test
  void anotherMembersFaultExcusesNothing() {
    assertThat(entries(stray("b"), wrongRow(9, 60)))
        .containsExactly("damaged-row [f] unexamined []", "stray-write [b] unexamined []");
  }

  @Test
  void aMemberThatLendsWhileTheFirstIsAwaySpoilsRowsAsTheFirstDoes() {
    Setting same =
        new Setting(
            Court.BANK, ALL, false, true, List.of("f"), 64, List.of("f"), List.of("b", "c"));

    assertThat(entries(same, stray("b"), stray("f"), wrongRow(9, 60), wrongRow(8, 60).lentBy("b")))
        .containsExactly("stray-write [b] unexamined [f]");
    assertThat(entries(same, stray("b"), wrongRow(9, 60).lentBy("a")))
        .containsExactly("damaged-row [f] unexamined []", "stray-write [b] unexamined [f]");
  }

  @Test
  void itHasNoVoteOnPositions() {
    Map<String, Long> positions = Map.of("a", 51L, "b", 50L, "c", 50L, "f", 51L);
    assertThat(Court.ruling(SETTING, new NumberingExhibit(new Heartbeat(5, 1, 1), 40, positions)))
        .isEqualTo("RENUMBERED [a] UNPROVEN - (40,50]");
  }

  @Test
  void onlyRowsThatItsFirstAnswerLackedAreTheLenders() {
    List<Change> row = List.of(new Change(50, 3, "100", "95"));
    assertThat(Court.only(SETTING, new ListingExhibit("f", 40, 60, List.of(), row)).copies())
        .containsExactly("a");
    assertThat(Court.only(SETTING, new ListingExhibit("f", 40, 60, row, List.of())).copies())
        .containsExactly("f");
  }

  /** Account 3 is written at version 50, with no transfer. */
  private static Exhibit stray(String copy) {
    return stray(copy, 50);
  }

  private static Exhibit stray(String copy, long at) {
    List<Change> changes = List.of(new Change(at, 3, "100", "900"));
    return new StepExhibit(
        copy, StepExhibit.Grain.POSITION, at, at, List.of(3L), changes, List.of(), List.of());
  }

  private static RowExhibit wrongRow(long key, long seenAt) {
    return new RowExhibit(
        "f",
        key,
        List.of(
            new Observation(Source.CHECKED, "f", 10, true, "100"),
            new Observation(Source.READ, "f", seenAt, true, "7"),
            new Observation(Source.LATER_READ, "f", seenAt + 1, true, "7")));
  }

  private static List<String> entries(Exhibit... exhibits) {
    return entries(SETTING, exhibits);
  }

  private static List<String> entries(Setting setting, Exhibit... exhibits) {
    List<Filing> filings =
        Stream.of(exhibits)
            .map(one -> new Filing(one, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    return Grouping.entries(new Judge(setting), filings, SearchExtent.through(ALL, 100)).stream()
        .map(Grouping.Entry::finding)
        .map(one -> one.kind() + " " + one.copies() + " unexamined " + one.unexamined())
        .sorted()
        .toList();
  }
}
