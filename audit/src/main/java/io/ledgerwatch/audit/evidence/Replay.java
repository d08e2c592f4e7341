package io.ledgerwatch.audit.evidence;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.audit.judge.Judge;
import java.nio.file.Path;
import java.util.List;

/**
 * A violation worked out again from one file, by the judge that found it.
 *
 * @param findings what the raw data shows; empty if it shows no violation
 * @param reported what the run concluded
 */
public record Replay(List<Finding> findings, Finding reported) {
  /** Grouping compares anomalies with each other. A run keeps far fewer. */
  private static final int MAX_ANOMALIES = 4000;

  public static Replay of(Path zip) throws UnreadableEvidenceException {
    return of(EvidenceFile.read(zip));
  }

  public static Replay of(Evidence evidence) throws UnreadableEvidenceException {
    try {
      Judge judge = new Judge(evidence.setting());
      int anomalies = 0;
      for (Filing filing : evidence.filings()) {
        anomalies += judge.anomalies(filing.exhibit()).size();
        if (anomalies > MAX_ANOMALIES) {
          throw new UnreadableEvidenceException(
              "its evidence shows over " + MAX_ANOMALIES + " faults");
        }
      }
      List<Grouping.Entry> entries =
          Grouping.entries(judge, evidence.filings(), evidence.coverage());
      return new Replay(
          entries.stream().map(Grouping.Entry::finding).toList(), evidence.reported());
    } catch (RuntimeException e) {
      throw UnreadableEvidenceException.incomplete(e);
    }
  }
}
