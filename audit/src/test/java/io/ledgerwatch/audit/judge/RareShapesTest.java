package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit.Shown;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit.Grain;
import io.ledgerwatch.audit.exhibit.StepExhibit.Peer;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Exhibits that the simulation meets once in thousands of seeds. Every balance begins at 100. */
class RareShapesTest {
  private static final List<String> ALL = List.of("a", "b", "c");
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 99, 9900, 0, 5), ALL, false, true));
  private static final long SLOT = Streams.slotKey(1, 0, 256);
  private static final Transfer LOGGED = new Transfer(1, 0, 3, 4, 5, Outcome.COMMITTED, 0, false);

  @Test
  void stepsThatHaveNoPlaceYetPushNoPlacedOneOut() {
    Stream<Exhibit> unplaced =
        LongStream.range(701, 720).mapToObj(own -> stray("b", 10, own, own, own - 700));
    Exhibit first = stray("b", 20, 20, 700, 0);

    assertThat(merged(Stream.concat(unplaced, Stream.of(first))))
        .extracting(Filing::exhibit)
        .contains(first);
  }

  @Test
  void aTransferThatWasFoundAfterTheHeartbeatIsNeverDroppedAndSoNeverMissingAgain() {
    Stream<Exhibit> late =
        LongStream.range(0, 20)
            .mapToObj(
                stream ->
                    new PlacementExhibit(
                        new TransferId(stream, 0),
                        LOGGED,
                        List.of(
                            having("a", 9, null), having("b", 9, null), having("c", 12, null))));

    assertThat(merged(late)).hasSize(20);
  }

  @Test
  void aStepThatNoMemberShowsTakesItsTightestBound() {
    Exhibit tighter = stray("b", 47, 248, 248, 7);

    assertThat(merged(Stream.of(stray("b", 44, 248, 248, 7), tighter)))
        .extracting(Filing::exhibit)
        .containsExactly(tighter);
  }

  @Test
  void otherRowsOnOtherCopiesAreAnotherEntryAtTheSameVersion() {
    assertThat(entries(stray("a", 9, 9, 9, 1), stray("b", 9, 9, 9, 2)))
        .containsExactly("stray-write [a] 9", "stray-write [b] 9");
    assertThat(entries(stray("a", 9, 9, 9, 1), stray("b", 9, 9, 9, 1)))
        .containsExactly("stray-write [a, b] 9");
  }

  @Test
  void aRowThatATornTransferGotRightExcusesNoLaterWrite() {
    StepExhibit torn = step("b", 9, 4, List.of(), change(9, 3, 100, 95), receipt(9, null));

    assertThat(entries(torn, stray("b", 12, 12, 12, 3)))
        .containsExactly("missing-leg [b] 9", "stray-write [b] 12");
  }

  @Test
  void aStepThatOvertookAnotherIsNamedAndExplainsItsRowAcrossAGap() {
    List<Peer> later = List.of(new Peer("a", change(12, 4, 95, 100)));
    StepExhibit overtaking = step("c", 9, 4, later, change(70, 4, 100, 100), receipt(70, null));
    Exhibit row =
        new RowExhibit(
            "c",
            4,
            List.of(
                new Observation(Source.CHECKED, "a", 2, true, "100"),
                new Observation(Source.BEFORE, "c", 20, false, "95")));

    assertThat(entries(overtaking, row)).containsExactly("wrong-amount [c] 9");
  }

  @Test
  void aCopyThatWasReadOnlyToTheHeartbeatDoesNotLackWhatComesAfterIt() {
    List<String> four = List.of("a", "b", "c", "d");
    Judge judge = new Judge(new Setting(JUDGE.setting().bank(), four, false, true));
    Shown unread = new Shown("d", true, 10, List.of(), List.of());
    List<Shown> shown =
        List.of(having("a", 12, null), having("b", 12, null), having("c", 9, null), unread);

    assertThat(judge.anomalies(new PlacementExhibit(TransferId.of(LOGGED), LOGGED, shown)))
        .extracting(one -> one.kind().label() + " " + one.copies())
        .containsExactly("misplaced-commit [c]");
  }

  @Test
  void aRepeatIsItsCopysOwnFaultWhateverTheOthersHeld() {
    Shown other = new Shown("a", true, 10, List.of(), List.of(receipt(8, null)));
    List<Shown> shown = List.of(other, having("b", 9, "256 1 2 3"));

    assertThat(JUDGE.anomalies(new PlacementExhibit(TransferId.of(LOGGED), LOGGED, shown)))
        .extracting(one -> one.kind().label() + " " + one.blame())
        .containsExactly("repeated-commit OWN");
  }

  private static Shown having(String copy, long own, String slotBefore) {
    return new Shown(
        copy,
        true,
        10,
        List.of(new PlacementExhibit.Write(own, own, receipt(own, slotBefore))),
        List.of());
  }

  private static Change receipt(long own, String before) {
    return new Change(own, SLOT, before, "0 3 4 5");
  }

  private static Change change(long own, long account, long before, long after) {
    return new Change(own, account, Long.toString(before), Long.toString(after));
  }

  private static StepExhibit step(
      String copy, long position, long key, List<Peer> peers, Change... changes) {
    return new StepExhibit(
        copy,
        Grain.POSITION,
        position,
        position,
        List.of(key),
        List.of(changes),
        peers,
        List.of(LOGGED));
  }

  private static Exhibit stray(String copy, long position, long commit, long own, long account) {
    List<Change> changes = List.of(change(own, account, 100, 1100));
    return new StepExhibit(
        copy, Grain.POSITION, position, commit, List.of(account), changes, List.of(), List.of());
  }

  /** Each is filed a second after the one before. */
  private static List<Filing> merged(Stream<Exhibit> exhibits) {
    List<Filing> filings = new ArrayList<>();
    exhibits.forEachOrdered(
        one -> {
          Instant at = Instant.ofEpochSecond(filings.size());
          filings.add(new Filing(one, Check.COMMITS, at, at, List.of()));
        });
    return Filings.merge(JUDGE, filings, List.of());
  }

  /** No snapshot of the last copy has been examined, as after a gap. */
  private static List<String> entries(Exhibit... exhibits) {
    SearchExtent extent = new SearchExtent(Map.of("a", 99L, "b", 99L), List.of(), 99L);
    return Grouping.entries(JUDGE, merged(Stream.of(exhibits)), extent).stream()
        .map(Grouping.Entry::finding)
        .map(one -> one.kind() + " " + one.copies() + " " + one.firstBadCommit())
        .toList();
  }
}
