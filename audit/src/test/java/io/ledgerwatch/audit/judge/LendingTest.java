package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.judge.Exhibit.Change;
import io.ledgerwatch.audit.judge.Exhibit.Observation;
import io.ledgerwatch.audit.judge.Exhibit.Source;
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
    assertThat(entries(stray("a"), stray("f"), wrongRow(3, 40), wrongRow(9, 60)))
        .containsExactly("stray-write [a] unexamined [f]");
  }

  @Test
  void whatEveryMemberGetsWrongIsTheBorrowersToo() {
    assertThat(entries(stray("a"), stray("b"), stray("c"), stray("f")))
        .containsExactly("stray-write [a, b, c, f] unexamined []");
  }

  @Test
  void anEarlierFaultOfAnotherAccountIsItsOwn() {
    assertThat(entries(stray("a"), wrongRow(9, 40)))
        .containsExactly("damaged-row [f] unexamined []", "stray-write [a] unexamined [f]");
  }

  @Test
  void anotherMembersFaultExcusesNothing() {
    assertThat(entries(stray("b"), wrongRow(9, 60)))
        .containsExactly("damaged-row [f] unexamined []", "stray-write [b] unexamined []");
  }

  @Test
  void itHasNoVoteOnPositions() {
    Map<String, Long> positions = Map.of("a", 51L, "b", 50L, "c", 50L, "f", 51L);
    assertThat(Court.ruling(SETTING, new Exhibit.Numbering(new Heartbeat(5, 1, 1), 40, positions)))
        .isEqualTo("RENUMBERED [a] UNPROVEN - (40,50]");
  }

  @Test
  void onlyRowsThatItsFirstAnswerLackedAreTheLenders() {
    List<Change> row = List.of(new Change(50, 3, "100", "95"));
    assertThat(Court.only(SETTING, new Exhibit.Listing("f", 40, 60, List.of(), row)).copies())
        .containsExactly("a");
    assertThat(Court.only(SETTING, new Exhibit.Listing("f", 40, 60, row, List.of())).copies())
        .containsExactly("f");
  }

  /** Account 3 is written at version 50, with no transfer. */
  private static Exhibit stray(String copy) {
    List<Change> changes = List.of(new Change(50, 3, "100", "900"));
    return new Exhibit.Step(
        copy, Exhibit.Grain.POSITION, 50, 50, List.of(3L), changes, List.of(), List.of());
  }

  private static Exhibit wrongRow(long key, long seenAt) {
    return new Exhibit.Row(
        "f",
        key,
        List.of(
            new Observation(Source.CHECKED, "f", 10, true, "100"),
            new Observation(Source.READ, "f", seenAt, true, "7"),
            new Observation(Source.LATER_READ, "f", seenAt + 1, true, "7")));
  }

  private static List<String> entries(Exhibit... exhibits) {
    List<Filing> filings =
        Stream.of(exhibits)
            .map(one -> new Filing(one, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    return Grouping.entries(new Judge(SETTING), filings, SearchExtent.through(ALL, 100)).stream()
        .map(Grouping.Entry::finding)
        .map(one -> one.kind() + " " + one.copies() + " unexamined " + one.unexamined())
        .sorted()
        .toList();
  }
}
