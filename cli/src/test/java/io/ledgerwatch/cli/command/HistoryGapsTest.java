package io.ledgerwatch.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.log.disk.LogHistory;
import io.ledgerwatch.report.Report;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HistoryGapsTest {
  private static final Counts ALL = new Counts(90, 10, 0, 0);

  private static List<String> gaps(Counts given, Optional<Verdict> verdict) {
    return gaps(given, 0, verdict);
  }

  /** One node is damaged. */
  private static List<String> gaps(Counts given, long doubtful, Optional<Verdict> verdict) {
    return HistoryGaps.of(
        new LogHistory.Summary(given, false, Set.of(Path.of("log-1")), 0, doubtful),
        true,
        Optional.of(new Report.Transfers(100, 90, 10, 0, 0, 0L, 0, 0, 0, 0)),
        verdict);
  }

  @Test
  void aWholeHistoryOfAPassedRunNeedsNoWord() {
    assertThat(gaps(ALL, Optional.of(Verdict.PASS))).isEmpty();
  }

  @Test
  void saysWhenTransfersOrOutcomesAreMissing() {
    for (Counts given :
        List.of(new Counts(20, 3, 0, 0), new Counts(89, 10, 1, 0), new Counts(90, 9, 1, 0))) {
      assertThat(gaps(given, Optional.of(Verdict.PASS)))
          .anyMatch(line -> line.contains("90 committed and 10 aborted of 100"))
          .anyMatch(line -> line.contains("log-1 is damaged"));
    }
  }

  @Test
  void withNoVerdictItNamesDamageAndDoubtfulAborts() {
    assertThat(gaps(new Counts(90, 8, 2, 0), 2, Optional.empty()))
        .hasSize(2)
        .anyMatch(line -> line.contains("log-1 is damaged"))
        .anyMatch(
            line -> line.startsWith("2 transfers that the store lacks are listed as unknown"));
  }
}
