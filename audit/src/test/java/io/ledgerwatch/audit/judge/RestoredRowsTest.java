package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The store went back from 90 to 60, and a row seems to have lost its commit at 50. */
class RestoredRowsTest {
  private static final Judge JUDGE =
      new Judge(new Setting(new Bank(1, 8, 800, 0, 5), List.of("a", "b"), false, true));

  private static List<String> kindsWithTheRowSeenAt(long position) {
    LossExhibit.Fork fork = new LossExhibit.Fork(new Heartbeat(9, 1, 85), new Heartbeat(5, 2, 60));
    Exhibit loss = new LossExhibit(fork, null, 0, 60, 90, new Finding.Lost(9, 9, true), List.of());
    Exhibit row =
        new RowExhibit(
            "a",
            3,
            List.of(
                new Observation(Source.BEFORE, "a", 50, true, "121"),
                new Observation(Source.AFTER, "a", 50, true, "119"),
                new Observation(Source.BEFORE, "a", position, true, "121"),
                new Observation(Source.AFTER, "a", position, true, "116")));
    List<Filing> filings =
        Stream.of(loss, row)
            .map(one -> new Filing(one, Check.TOTAL, Instant.EPOCH, Instant.EPOCH, List.of()))
            .toList();
    return Grouping.entries(JUDGE, filings, SearchExtent.NONE).stream()
        .map(entry -> entry.finding().kind())
        .toList();
  }

  @Test
  void aLostCommitMayHaveMovedItBack() {
    assertThat(kindsWithTheRowSeenAt(80)).containsExactly("lost-history");
  }

  @Test
  void beforeTheLossNoneCanHave() {
    assertThat(kindsWithTheRowSeenAt(55)).containsExactly("undone-commit", "lost-history");
  }
}
