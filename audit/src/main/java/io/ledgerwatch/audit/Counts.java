package io.ledgerwatch.audit;

/**
 * The recorded transfers of a run, by outcome.
 *
 * @param unknown those with no definite outcome yet, in flight or in doubt
 * @param wereUnknown those among the committed and aborted that were settled after being in doubt
 */
public record Counts(long committed, long aborted, long unknown, long wereUnknown) {
  public static final Counts ZERO = new Counts(0, 0, 0, 0);

  public long recorded() {
    return committed + aborted + unknown;
  }

  /** The log's count may be older than the audit's, or lack what its nodes have lost. */
  Counts withAtLeast(long verified) {
    long more = Math.max(0, verified - committed);
    return new Counts(committed + more, aborted, Math.max(0, unknown - more), wereUnknown);
  }

  public Counts plus(Counts other) {
    return new Counts(
        committed + other.committed,
        aborted + other.aborted,
        unknown + other.unknown,
        wereUnknown + other.wereUnknown);
  }
}
