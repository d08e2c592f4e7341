package io.ledgerwatch.audit.evidence;

import io.ledgerwatch.audit.Finding;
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
  public static Replay of(Path zip) throws UnreadableEvidenceException {
    return of(EvidenceFile.read(zip));
  }

  public static Replay of(Evidence evidence) throws UnreadableEvidenceException {
    try {
      List<Grouping.Entry> entries =
          Grouping.entries(new Judge(evidence.setting()), evidence.filings(), evidence.coverage());
      return new Replay(
          entries.stream().map(Grouping.Entry::finding).toList(), evidence.reported());
    } catch (RuntimeException e) {
      // The judge takes a search's exhibits as well formed; a file may have been edited.
      throw new UnreadableEvidenceException("its evidence is incomplete or out of range", e);
    }
  }
}
