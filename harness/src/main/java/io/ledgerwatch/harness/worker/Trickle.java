package io.ledgerwatch.harness.worker;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a node sends single transfers beside its load: while a round hangs, and while no
 * leader reaches the store to give orders. Without them an outage would end with the round's
 * timeout or the leader's return, and not with the store's.
 */
final class Trickle {
  /** A lease that runs out sooner after a commit was not lost for the store's sake. */
  private static final long BARREN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A round hangs after this long, if that is also some times as long as the last one took. */
  private static final long HANGING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int TIMES_THE_USUAL = 3;

  /** With more worker nodes than this, each tries less often than at every tick. */
  private static final int NODES_A_TICK = 8;

  /** Each transfer that has no outcome yet holds a slot, and may hold a connection. */
  private static final int FEW_OPEN = 8;

  /** At half the pace, so many last until the first has timed out after five seconds. */
  private static final int MOST_OPEN = 32;

  /** At full pace, so many last that long. */
  private static final int MOST_OPEN_ON_SHARDS = 56;

  private final int ticksATry;
  private final boolean sharded;
  private boolean leased;
  private boolean unled;
  private boolean served;
  private boolean flows;
  private long from;
  private long servedAt;
  private long committedAt;
  private long usualNanos = Load.LEASE.toNanos();
  private long ticks;

  Trickle(int workerNodes, boolean sharded, long now) {
    this.sharded = sharded;
    ticksATry = 1 + (workerNodes - 1) / NODES_A_TICK;
    committedAt = now;
  }

  /** The leader is back, and has its own reasons for what it orders. */
  void ordered(boolean toRun) {
    unled = false;
    leased = toRun;
  }

  /**
   * Whether to send one at this tick. With no leader it stops a lease after the first has
   * committed.
   *
   * @param waitedNanos for how long the oldest round of the load has been at the store
   */
  boolean isDue(boolean hasLease, long waitedNanos, long now) {
    if (leased && !hasLease && now - committedAt > BARREN_NANOS) {
      unled = true;
      served = false;
    }
    leased = hasLease;
    unled &= !served || now - servedAt < Load.LEASE.toNanos();
    long hanging = Math.max(HANGING_NANOS, TIMES_THE_USUAL * usualNanos);
    from = flows ? from : now;
    flows = unled || (hasLease && Math.min(waitedNanos, now - committedAt) > hanging);
    return flows && ticks++ % ticksATry == 0;
  }

  /**
   * Whether the one that is due may join so many that have no outcome yet. Tries that hang end when
   * their store is back. But those that hang on one shard say nothing of the others, so on shards
   * the pace stays.
   */
  boolean hasRoom(long open) {
    return sharded
        ? open < MOST_OPEN_ON_SHARDS
        : open < FEW_OPEN || (open < MOST_OPEN && ticks / ticksATry % 2 == 0);
  }

  /** Takes a round that had a commit, and that went to the store at that moment. */
  void committed(boolean ofTrickle, long readAt, long now) {
    if (!ofTrickle) {
      committedAt = readAt - committedAt > 0 ? readAt : committedAt;
      usualNanos = now - readAt;
    } else if (!served) {
      served = true;
      servedAt = now;
    }
  }

  /** When it last began. */
  long from() {
    return from;
  }
}
