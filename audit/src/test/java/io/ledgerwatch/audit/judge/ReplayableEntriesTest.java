package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With no history, one swap damages the even accounts of b and r, and one the odd of f and r. */
class ReplayableEntriesTest {
  private static final Judge JUDGE =
      new Judge(new Setting(Court.BANK, List.of("a", "b", "r", "f"), false, false));

  /** The step of f at 35 is an entry of its own, and also all that ties its row to the others. */
  @Test
  void exhibitsThatOnlyAnotherEntryHoldsTogetherAreParted() {
    List<Filing> filings =
        Stream.of(
                step(
                    "b",
                    34,
                    List.of(0L),
                    List.of(peer("a", 0, 2, 0), peer("r", 0, 2, 12), peer("f", 0, 2, 0)),
                    receipt(1, "0 7 2"),
                    row(0, 2, 12)),
                new RowExhibit(
                    "f",
                    1,
                    List.of(
                        seen(Source.BEFORE, 33, "36"),
                        seen(Source.AFTER, 33, "40"),
                        seen(Source.BEFORE, 39, "31"),
                        seen(Source.AFTER, 36, "35"))),
                step(
                    "f",
                    35,
                    List.of(3L, 5L, 7L),
                    List.of(peer("a", 3, 10, 18), peer("b", 3, 10, 18), peer("r", 3, 10, 18)),
                    receipt(2, "7 6 2"),
                    receipt(3, "4 3 3"),
                    receipt(4, "2 5 4"),
                    row(3, 10, 12),
                    row(5, 28, 33),
                    row(7, 30, 20)),
                step(
                    "f",
                    37,
                    List.of(1L),
                    List.of(peer("a", 1, 40, 32), peer("b", 1, 40, 35), peer("r", 1, 31, 35)),
                    receipt(5, "4 0 3"),
                    receipt(6, "1 3 5"),
                    row(1, 31, 35)),
                step(
                    "r",
                    37,
                    List.of(0L, 1L),
                    List.of(
                        peer("a", 0, 0, 3),
                        peer("b", 0, 12, 3),
                        peer("b", 1, 40, 35),
                        peer("f", 1, 31, 35)),
                    receipt(5, "4 0 3"),
                    receipt(6, "1 3 5"),
                    row(0, 12, 3),
                    row(1, 31, 35)))
            .map(one -> Court.entry(one).getValue())
            .toList();

    assertThat(Grouping.entries(JUDGE, filings, SearchExtent.NONE))
        .isNotEmpty()
        .allSatisfy(
            entry ->
                assertThat(Grouping.entries(JUDGE, entry.filings(), SearchExtent.NONE))
                    .extracting(Grouping.Entry::finding)
                    .containsExactly(entry.finding()));
  }

  private static Exhibit step(
      String copy, long at, List<Long> keys, List<StepExhibit.Peer> peers, Change... changes) {
    return new StepExhibit(
        copy, StepExhibit.Grain.READS, at, at, keys, List.of(changes), peers, List.of());
  }

  private static Change receipt(int sequence, String legs) {
    return new Change(1, Streams.slotKey(Court.STREAM, sequence, 64), null, sequence + " " + legs);
  }

  private static Change row(long account, int before, int after) {
    return new Change(1, account, Integer.toString(before), Integer.toString(after));
  }

  private static StepExhibit.Peer peer(String copy, long account, int before, int after) {
    return new StepExhibit.Peer(copy, row(account, before, after));
  }

  private static Observation seen(Source source, long at, String value) {
    return new Observation(source, "f", at, false, value);
  }
}
