package io.ledgerwatch.audit;

/**
 * A time in which no transfer committed, or the part of one that had one cause.
 *
 * @param atMillis when it began, from the start of load
 */
public record Outage(long atMillis, long millis, Cause cause) {
  public long endMillis() {
    return atMillis + millis;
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
