package io.ledgerwatch.harness.worker;

/**
 * Decides whether it is the store that keeps this node waiting for its next commit. The wait is
 * counted in the node's own ticks, so it does not grow while the node gets no CPU.
 */
final class StoreWait {
  private static final int TICKS = 3;

  /** A process's first calls also load the client's code, and open its connections. */
  private static final int TICKS_AT_FIRST = 15;

  /** Nobody vouches for the time between ticks that are further apart. */
  private static final long APART_NANOS = 3 * Workers.TICK.toNanos();

  private int ticksLeft = TICKS_AT_FIRST;
  private boolean inVain;
  private boolean waiting;
  private boolean withheld;
  private long since;
  private long tickedAt;

  /** The store answered a round, and committed none of it. */
  void inVain() {
    inVain = true;
  }

  /** A call failed, which a lack of CPU does not bring about. */
  void refused() {
    inVain = true;
    ticksLeft = 0;
  }

  /** Takes whether the adapter has declined the latest read itself, and so asks nothing. */
  void withheld(boolean now) {
    withheld = now;
  }

  void committed() {
    ticksLeft = TICKS;
    inVain = false;
    waiting = false;
  }

  /**
   * Takes a tick, and says whether the store has been to blame from {@link #since} until now.
   *
   * @param asking whether a call has been under way since the last tick
   */
  boolean isTheStores(boolean asking, long now) {
    if (withheld || (!asking && !inVain)) {
      return false;
    }
    inVain = false;
    since = waiting && now - tickedAt <= APART_NANOS ? since : now - Workers.TICK.toNanos();
    waiting = true;
    tickedAt = now;
    ticksLeft = Math.max(0, ticksLeft - 1);
    return ticksLeft == 0;
  }

  long since() {
    return since;
  }
}
