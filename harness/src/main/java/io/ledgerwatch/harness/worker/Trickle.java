package io.ledgerwatch.harness.worker;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a node with no order sends a single transfer. A leader that does not reach the store
 * gives no orders, so without these an outage would be dated by the leader's return, and not by the
 * store's.
 */
final class Trickle {
  /** A lease that runs out sooner after a commit was not lost for the store's sake. */
  private static final long BARREN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** With more worker nodes than this, each tries less often than at every tick. */
  private static final int NODES_A_TICK = 8;

  private final int ticksATry;
  private boolean leased;
  private boolean flows;
  private boolean served;
  private long from;
  private long until;
  private long committedAt;
  private long ticks;

  Trickle(int workerNodes, long now) {
    ticksATry = 1 + (workerNodes - 1) / NODES_A_TICK;
    from = now;
    until = now;
    committedAt = now;
  }

  /** Any order ends it: the leader is back, and has its own reasons for what it orders. */
  void ordered(boolean toRun, long now) {
    until = flows ? now : until;
    flows = false;
    leased = toRun;
  }

  /** Whether to send one at this tick. It stops a lease after the first has committed. */
  boolean isDue(boolean hasLease, long now) {
    if (leased && !hasLease && now - committedAt > BARREN_NANOS) {
      flows = true;
      served = false;
      from = now;
    }
    leased = hasLease;
    flows &= !served || now - until < 0;
    return flows && ticks++ % ticksATry == 0;
  }

  /** Takes word of a commit, and says whether its transfer was one of these. */
  boolean committed(long sentAt, long now) {
    committedAt = sentAt - committedAt > 0 ? sentAt : committedAt;
    boolean ours = sentAt - from >= 0 && (flows || sentAt - until < 0);
    if (ours && flows && !served) {
      served = true;
      until = now + Load.LEASE.toNanos();
    }
    return ours;
  }

  /** When it last began. */
  long from() {
    return from;
  }
}
