package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.NumberingExhibit;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadRuleTest {
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 8, 800, 0, 5), List.of("a", "b"), true, true, List.of()));

  private static Exhibit reads(String copy, long millis, long account, String got) {
    Row row = new Row(How.HISTORY, account, 50, got, "100");
    return new ReadsExhibit(new WrongReads(copy, 1 + millis, millis, List.of(row)), 49, 50);
  }

  private static List<Finding> findings(Exhibit... exhibits) {
    return findings(JUDGE, exhibits);
  }

  private static List<Finding> findings(Judge judge, Exhibit... exhibits) {
    List<Filing> filings =
        Stream.of(exhibits)
            .map(one -> new Filing(one, Check.PROBE, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    return Grouping.entries(judge, Filings.merge(judge, filings, List.of()), SearchExtent.NONE)
        .stream()
        .map(Grouping.Entry::finding)
        .toList();
  }

  @Test
  void anEntrySaysForHowLongReadsWereWrongAndNothingOfWhatIsStored() {
    List<Finding> findings =
        findings(reads("b", 0, 1, "7"), reads("b", 990, 1, "7"), reads("b", 40, 2, null));
    assertThat(findings).singleElement().matches(one -> one.firstBadCommit() == null);
    assertThat(String.join(" ", Explanation.of(findings.get(0))))
        .contains("Reads of b were wrong for at least 990 ms", "It was read with 7 on b")
        .doesNotContain("stored");
  }

  @Test
  void theCommitThatAReadLackedOutranksBoundsHoweverManyReadsThoseHave() {
    Row row = new Row(How.ACKNOWLEDGEMENT, 1, 0, "7", "100");
    Exhibit named = new ReadsExhibit(new WrongReads("b", 1, 0, List.of(row)), 232, 233, 233L);
    Exhibit rough = new ReadsExhibit(new WrongReads("b", 90, 500, List.of(row)), 48, 49);
    assertThat(findings(rough, named)).extracting(Finding::firstBadCommit).containsExactly(233L);
  }

  @ParameterizedTest
  @CsvSource({"120, 120", "300, 232"})
  void aCopyThatLackedACommitIsRightOnlyAsFarAsItWasExamined(long examined, long goodThrough) {
    Row row = new Row(How.ACKNOWLEDGEMENT, 1, 0, "7", "100");
    Exhibit stale = new ReadsExhibit(new WrongReads("b", 1, 0, List.of(row)), 232, 233, 233L);
    Filing filing = new Filing(stale, Check.PROBE, Instant.EPOCH, Instant.EPOCH, List.of());
    SearchExtent extent = new SearchExtent(Map.of("a", 100L, "b", examined), List.of());

    assertThat(Grouping.entries(JUDGE, List.of(filing), extent))
        .extracting(entry -> entry.finding().goodThrough())
        .containsExactly(goodThrough);
  }

  @Test
  void withNoHistoryAHeartbeatThatWasMisreadIsNotRenumbered() {
    Judge byReads =
        new Judge(new Setting(new Bank(1, 8, 800, 0, 5), List.of("a", "b", "c"), false, false));
    Exhibit late =
        new NumberingExhibit(new Heartbeat(3, 1, 20), 30, Map.of("a", 40L, "b", 45L, "c", 40L));

    assertThat(findings(byReads, late, reads("b", 10, 1, null)))
        .extracting(Finding::kind)
        .containsExactly("wrong-read");
    assertThat(findings(byReads, late, reads("c", 10, 1, null)))
        .extracting(Finding::kind)
        .contains("renumbered");
  }

  @Test
  void aStaleSlotOnACopyThatIsDamagedAtRestIsNoEntryOfItsOwn() {
    Row slot = new Row(How.ACKNOWLEDGEMENT, Streams.slotKey(1, 0, 64), 0, "0 3 4 5", "64 1 2 5");
    Exhibit damaged =
        new RowExhibit(
            "b",
            1,
            List.of(
                new RowExhibit.Observation(RowExhibit.Source.CHECKED, "b", 40, true, "100"),
                new RowExhibit.Observation(RowExhibit.Source.BEFORE, "b", 70, true, "90")));
    Function<String, Exhibit> stale =
        copy -> new ReadsExhibit(new WrongReads(copy, 1, 0, List.of(slot)), 49, 50, 50L);

    assertThat(findings(damaged, stale.apply("b")))
        .extracting(Finding::kind)
        .containsExactly("damaged-row");
    assertThat(findings(damaged, stale.apply("a"))).hasSize(2);
  }

  @Test
  void twoAnswersThatAgreeProveNothing() {
    assertThat(findings(reads("b", 10, 1, "100"))).isEmpty();
  }

  @Test
  void aReadFromAnUnknownMemberBlamesNone() {
    assertThat(findings(reads(null, 10, 1, null)))
        .singleElement()
        .matches(one -> one.copies().isEmpty() && !one.summary().contains("change stream"));
  }

  @Test
  void textFromTheStoreCannotControlATerminal() {
    assertThat(findings(reads("b", 0, 1, "\u001b[2J%s")).get(0).summary()).contains("\"?[2J%s\"");
  }

  @Test
  void changesThatWereWorkedOutFromWrongReadsNameNoCommit() {
    List<Exhibit.Change> changes = List.of(new Exhibit.Change(30, 3, "100", "90"));
    Exhibit step =
        new StepExhibit(
            "b", StepExhibit.Grain.READS, 30, 30, List.of(3L), changes, List.of(), List.of());
    assertThat(findings(step)).extracting(Finding::kind).containsExactly("wrong-balance");
    assertThat(findings(step, reads("b", 10, 1, "7")))
        .extracting(Finding::kind)
        .containsExactly("wrong-read");
  }
}
