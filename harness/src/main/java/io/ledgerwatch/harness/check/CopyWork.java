package io.ledgerwatch.harness.check;

import io.ledgerwatch.harness.facts.WorkDone;

/** One copy's items on the close's list, in terms that mean the same to every leader. */
final class CopyWork {
  /** More pieces than one snapshot has, also if it is begun again a few times. */
  private static final long PIECES = 1 << 20;

  private final String copy;
  private final CopyAudit audit;
  private final CopyReader reader;
  private long checked;
  private long scannedBefore;

  CopyWork(String copy, CopyAudit audit, CopyReader reader) {
    this.copy = copy;
    this.audit = audit;
    this.reader = reader;
  }

  /** A snapshot can take minutes, so each piece of the next one counts. */
  void tell(WorkDone done) {
    if (checked != audit.checkedThrough()) {
      checked = audit.checkedThrough();
      scannedBefore = reader.scanned();
    }
    long pieces = Math.min(PIECES - 1, reader.scanned() - scannedBefore);
    done.through("history of " + copy, audit.historyThrough())
        .add("snapshots of " + copy, Math.min(checked * PIECES + pieces, done.window() * PIECES));
  }
}
