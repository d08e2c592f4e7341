package io.ledgerwatch.harness.check;

/**
 * How far one stage of the audit has got. Times are the leader's.
 *
 * @param name such as {@code history of primary}
 * @param reachedAt when the last heartbeat that it has dealt with was acknowledged
 * @param lagNanos the age of its oldest work, beyond the plan's delay; 0 if it has none
 * @param excusedAt when it last waited for something other than the audit
 * @param ofOneCopy if so, standing still may only mean that the copy does not answer
 * @param linkNanos how much of its lag a slow link to that copy explains
 * @param overlappedNanos how long its last work took, if that began before the work before it had
 *     ended; or 0
 */
public record Stage(
    String name,
    boolean snapshots,
    long reachedAt,
    long lagNanos,
    long excusedAt,
    boolean ofOneCopy,
    long linkNanos,
    long overlappedNanos) {
  public Stage(
      String name,
      boolean snapshots,
      long reachedAt,
      long lagNanos,
      long excusedAt,
      boolean ofOneCopy) {
    this(name, snapshots, reachedAt, lagNanos, excusedAt, ofOneCopy, 0, 0);
  }

  Stage behindALink(long nanos) {
    return new Stage(
        name, snapshots, reachedAt, lagNanos, excusedAt, ofOneCopy, nanos, overlappedNanos);
  }

  Stage overlapped(long nanos) {
    return new Stage(name, snapshots, reachedAt, lagNanos, excusedAt, ofOneCopy, linkNanos, nanos);
  }
}
