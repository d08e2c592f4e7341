package io.ledgerwatch.audit;

/**
 * A time in which no transfer was acknowledged, or the part of one that had one cause.
 *
 * @param atMillis when it began, from the start of load
 */
public record Outage(long atMillis, long millis, Cause cause) {
  public long endMillis() {
    return atMillis + millis;
  }

  /**
   * Whether this is the next part of the same time. Two that touch and have one cause are parted by
   * an acknowledgement.
   */
  public boolean continues(Outage before) {
    return before.endMillis() >= atMillis && before.cause != cause;
  }

  /** Whose doing it was. */
  public enum Cause {
    /** It was being asked to commit. */
    STORE,
    /** It asked nothing of the store. */
    HARNESS,
    /** No node is left to tell. */
    UNKNOWN
  }
}
