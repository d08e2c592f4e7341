package io.ledgerwatch.cli.trial;

import io.ledgerwatch.report.Words;

/** How a trial came out. A later constant outranks an earlier one. */
enum Grade {
  /** A pass with no bug, or each bug named exactly, on its copies, in time, and replayed. */
  RIGHT,
  /** No verdict, for a reason that the run gave. */
  INCONCLUSIVE,
  /** The planted bug found no chance to strike, and the run said inconclusive. */
  NEVER_STRUCK,
  LATE,
  NOT_REPLAYED,
  /** One bug made several entries. */
  EXTRA_ENTRY,
  /** The entry is of the wrong kind, or miscounts what was lost. */
  MISDESCRIBED,
  WRONG_COPIES,
  MISNAMED,
  /** The run crashed, hung, or ended with a status that its report does not bear out. */
  BROKEN,
  /** A bug struck, and the checks passed over it. */
  MISSED,
  FALSE_PASS,
  FALSE_ALARM;

  boolean wrong() {
    return compareTo(LATE) >= 0;
  }

  String label() {
    return Words.name(this).replace('_', '-');
  }
}
