package io.ledgerwatch.audit.evidence;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.judge.Casebook;
import java.nio.file.Path;
import java.util.List;

/**
 * A violation worked out again from one file, by the judge that found it.
 *
 * @param findings what the raw data shows; empty if it shows no violation. Evidence keeps only the
 *     first few repeats, so a count may be lower than the run's
 * @param reported what the run concluded
 */
public record Replay(List<Finding> findings, Finding reported) {
  public static Replay of(Path zip) throws UnreadableEvidenceException {
    return of(EvidenceFile.read(zip));
  }

  public static Replay of(Evidence evidence) throws UnreadableEvidenceException {
    Finding reported = evidence.reported();
    try {
      Casebook casebook = new Casebook(evidence.setting());
      casebook.adopt(new Casebook.Entry(reported, evidence.exhibits()));
      return new Replay(
          casebook.entries().stream().map(Casebook.Entry::finding).toList(), reported);
    } catch (RuntimeException e) {
      // The judge takes a search's exhibits as well formed; a file may have been edited.
      throw new UnreadableEvidenceException("its evidence is incomplete or out of range", e);
    }
  }
}
