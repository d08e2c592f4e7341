package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A borrower lacks the write at 60 that took account 3 from 95 back to 100. */
class LeftOutWriteTest {
  private static final Judge JUDGE =
      new Judge(
          new Setting(
              new Bank(1, 8, 800, 0, 5), List.of("a", "sink"), false, true, List.of("sink")));

  private static Finding firstWithTheNextChangeAt(long position) {
    long slot = Streams.slotKey(Streams.id(0, 0), 0, 8);
    return firstBeside(
        position,
        new StepExhibit(
            "sink",
            StepExhibit.Grain.POSITION,
            60,
            60,
            List.of(3L, 4L, slot),
            List.of(new Change(60, 4, "100", "95"), new Change(60, slot, null, "0 4 3 5")),
            List.of(new StepExhibit.Peer("a", new Change(60, 3, "95", "100"))),
            List.of()));
  }

  /** The row's listed changes are one at 50, and one that finds it as it was before that. */
  private static Finding firstBeside(long position, Exhibit... others) {
    Exhibit row =
        new RowExhibit(
            "sink",
            3,
            List.of(
                new Observation(Source.BEFORE, "sink", 50, true, "100"),
                new Observation(Source.AFTER, "sink", 50, true, "95"),
                new Observation(Source.BEFORE, "sink", position, true, "100"),
                new Observation(Source.AFTER, "sink", position, true, "102")));
    List<Filing> filings =
        Stream.concat(Stream.of(others), Stream.of(row))
            .map(one -> new Filing(one, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    return Grouping.entries(JUDGE, filings, SearchExtent.NONE).get(0).finding();
  }

  @Test
  void theCommitBeforeItOnlySeemsUndone() {
    assertThat(firstWithTheNextChangeAt(70).kind()).isEqualTo("missing-leg");
  }

  @Test
  void aRowThatWentBackEarlierIsTheCause() {
    assertThat(firstWithTheNextChangeAt(55).kind()).isEqualTo("undone-commit");
  }

  /** A search keeps only the first of many skipped commits, which may be of other accounts. */
  @Test
  void itAlsoOnlySeemsUndoneAfterManySkippedCommits() {
    Exhibit[] skips =
        LongStream.range(60, 64).mapToObj(at -> Court.skip("sink", at)).toArray(Exhibit[]::new);

    assertThat(firstBeside(70, skips).id()).isEqualTo("missing-commit-60-sink");
    assertThat(firstBeside(55, skips).id()).isEqualTo("undone-commit-50-sink");
  }

  @Test
  void oneSkippedCommitOfOtherAccountsExplainsNothing() {
    assertThat(firstBeside(70, Court.skip("sink", 60)).id()).isEqualTo("undone-commit-50-sink");
  }

  @Test
  void aSlotThatABorrowerLacksAtTheCloseMayHaveBeenLeftOutAtAnyTime() {
    long slot = Streams.slotKey(1, 0, 256);
    Exhibit lacked =
        new StepExhibit(
            "sink",
            StepExhibit.Grain.WINDOW,
            90,
            99,
            List.of(slot),
            List.of(new Exhibit.Change(99, slot, "0 3 4 5", null)),
            List.of(),
            List.of());

    assertThat(JUDGE.anomalies(lacked)).extracting(Anomaly::goodThrough).containsExactly(0L);
  }
}
