package io.ledgerwatch.harness.worker;

/**
 * What a worker node's next round has waited for longest, other than the ordered rate.
 *
 * @param percent of its time under load
 * @param logMillis with the next two, the steps of its mean round
 * @param abortedPercent of its attempts that were answered while the store committed others
 */
public record Holdup(
    Cause cause,
    int percent,
    long logMillis,
    long readMillis,
    long commitMillis,
    int abortedPercent) {
  /** Why no further round starts. */
  public enum Cause {
    /** Load is paused, or has not begun. */
    PAUSE,
    /** The ordered rate is met. */
    RATE,
    READERS,
    /** As many attempts as are allowed are at the log or the store. */
    ANSWERS,
    /** No stream has a free receipt slot. */
    SLOTS,
    /** Its last round failed at the store or the log, or got no answer. */
    OUTAGE
  }

  /** A sentence for a run that was short of load. */
  public String describe() {
    String what =
        switch (cause) {
          case READERS -> "the auditors' reads of single rows to catch up";
          case SLOTS -> "a free receipt slot";
          case OUTAGE -> "the store or the intent log to serve them again";
          default ->
              logMillis > readMillis + commitMillis ? "the intent log" : "the store's answers";
        };
    return "Workers waited for %s for %d%% of the time. A round took %d ms in the intent log, %d ms to read and %d ms to commit, and %d%% of the attempts aborted while the store was up."
        .formatted(what, percent, logMillis, readMillis, commitMillis, abortedPercent);
  }
}
